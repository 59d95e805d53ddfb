package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.stream.LongStream;

/**
 * A code of each of a partition's latest suspects, which its passes share. Late checking may clear
 * them.
 */
public final class ShownSuspects {
  private static final int KEPT_MAX = 16_384;

  private final LongLinkedOpenHashSet codes = new LongLinkedOpenHashSet(0);

  public synchronized void add(long code) {
    codes.add(code);
    if (codes.size() > KEPT_MAX) {
      codes.removeFirstLong();
    }
  }

  /** Takes a suspect of which only its trigger's id in a report is known. */
  public void addTrigger(String eventId) {
    String[] parts = eventId.split("[-.]", -1);
    add(Stamp.record(Integer.parseInt(parts[0]), Long.parseLong(parts[1])));
  }

  /** Whether it may have been shown. A trigger's record stays, for its other clauses. */
  public synchronized boolean remove(long code, long trigger) {
    return codes.remove(code) || codes.contains(trigger);
  }

  public synchronized void write(ByteWriter out) {
    out.varint(codes.size()).words(codes.toLongArray(), 0, codes.size());
  }

  /** It keeps those that it has. */
  public void read(ByteReader in) {
    LongStream.of(Messages.words(in)).forEach(this::add);
  }
}

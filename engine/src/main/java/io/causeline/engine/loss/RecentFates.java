package io.causeline.engine.loss;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Fate;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The undecided records whose outcome may still come, and the outcomes of the last few seconds.
 * Whatever waits for an outcome looks here at least once a second.
 */
public final class RecentFates {
  private static final long OUTCOMES_KEPT = 5 * Timing.RETRY;

  /** A further record counts as one whose outcome is lost. */
  private static final int KEPT_MAX = 1 << 16;

  private final Long2ObjectMap<Fate> byRecord = new Long2ObjectLinkedOpenHashMap<>(0);

  /** Takes a slice's fates, in any order. */
  public void add(List<Fate> fates) {
    for (Fate fate : fates) {
      if (byRecord.containsKey(fate.record()) ? !fate.isOpen() : byRecord.size() < KEPT_MAX) {
        byRecord.put(fate.record(), fate);
      }
    }
  }

  /** Forgets the outcomes that every key has seen, and the open records that will get none. */
  public void tidy(long judgedThrough, Predicate<Fate> getsNoOutcome) {
    byRecord
        .values()
        .removeIf(
            fate ->
                fate.isOpen()
                    ? getsNoOutcome.test(fate)
                    : fate.clock() < judgedThrough - OUTCOMES_KEPT);
  }

  public boolean isEmpty() {
    return byRecord.isEmpty();
  }

  public @Nullable Fate of(long record) {
    return byRecord.get(record);
  }

  /** The doubt of a verdict that rests on a record which the caller has as undecided. */
  public Doubt doubtOf(long record) {
    return byRecord.containsKey(record) ? Doubt.UNDECIDED : Doubt.NO_OUTCOME;
  }

  void write(ByteWriter out) {
    Fate.writeAll(byRecord.values(), out);
  }

  void read(ByteReader in) {
    add(Fate.readAll(in));
  }
}

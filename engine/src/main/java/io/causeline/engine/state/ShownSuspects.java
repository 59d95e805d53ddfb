package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A code of each of a partition's latest suspects, which its passes share. Late checking may clear
 * them. Those that an earlier owner showed after its last checkpoint come from the ledger.
 */
public final class ShownSuspects {
  private static final int KEPT_MAX = 16_384;

  private final LongLinkedOpenHashSet codes = new LongLinkedOpenHashSet(0);
  private SuspectedTriggers stored = SuspectedTriggers.NONE;

  /** While the ledger is being read, the time through which an earlier owner may have judged. */
  private volatile long unreadThrough = Long.MIN_VALUE;

  private List<Held> heldWhileUnread = new ArrayList<>();

  /** The latest clock of a trigger whose suspect has a code. */
  private long latestShown;

  private volatile boolean hasHadAny;

  private record Held(long trigger, String suspect) {}

  public synchronized void add(long code, long triggersClock) {
    latestShown = Math.max(latestShown, triggersClock);
    hasHadAny = true;
    codes.add(code);
    if (codes.size() > KEPT_MAX) {
      codes.removeFirstLong();
    }
  }

  /** Whether {@link #remove} may say yes for some code of this trigger. */
  public boolean mayHave(long trigger, long clock) {
    if (!hasHadAny) {
      return false;
    }
    synchronized (this) {
      return clock <= latestShown || codes.contains(trigger) || stored.contains(trigger);
    }
  }

  public synchronized boolean has(long code) {
    return codes.contains(code);
  }

  /** Whether it may have been shown. A trigger's record stays, for its other clauses. */
  public synchronized boolean remove(long code, long trigger) {
    return codes.remove(code) || codes.contains(trigger) || stored.contains(trigger);
  }

  /** Says that {@link #takeStored} will follow. */
  public void awaitStored(long judgedThrough) {
    unreadThrough = judgedThrough;
  }

  /** Whether a trigger that is judged from this time on may have a suspect that is yet unknown. */
  public boolean isUnread(long time) {
    return time <= unreadThrough;
  }

  /** Notes the id that a held trigger's suspect would have. */
  public synchronized void heldWhileUnread(long trigger, String suspect) {
    heldWhileUnread.add(new Held(trigger, suspect));
  }

  /** Returns the ids to clear for the triggers that have been found to hold meanwhile. */
  public synchronized List<String> takeStored(SuspectedTriggers triggers) {
    List<Held> held = heldWhileUnread;
    heldWhileUnread = new ArrayList<>();
    unreadThrough = Long.MIN_VALUE;
    stored = triggers;
    if (triggers.newest(1).findAny().isPresent()) {
      hasHadAny = true;
    }
    return held.stream().filter(it -> triggers.contains(it.trigger)).map(Held::suspect).toList();
  }

  /** The ledger's are those of all partitions, so they get half of the room that is left. */
  public synchronized void write(ByteWriter out) {
    long[] all =
        LongStream.concat(stored.newest((KEPT_MAX - codes.size()) / 2), codes.longStream())
            .toArray();
    out.varint(latestShown).varint(all.length).words(all, 0, all.length);
  }

  /** For a checkpoint: the next owner must clear them, if this one never reads the ledger. */
  public synchronized void writeHeldWhileUnread(ByteWriter out) {
    out.varint(heldWhileUnread.size());
    heldWhileUnread.forEach(held -> out.int64(held.trigger).text(held.suspect));
  }

  public synchronized void readHeldWhileUnread(ByteReader in) {
    heldWhileUnread.addAll(in.list(each -> new Held(each.int64(), each.text())));
  }

  /** It keeps those that it has. */
  public void read(ByteReader in) {
    long latest = in.varint();
    LongStream.of(Messages.words(in))
        .filter(code -> !stored.contains(code))
        .forEach(code -> add(code, latest));
  }
}

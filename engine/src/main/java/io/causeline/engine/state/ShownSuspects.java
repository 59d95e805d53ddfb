package io.causeline.engine.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * A code of each of a partition's latest suspects, which its passes share. Late checking may clear
 * them. Those that an earlier owner showed after its last checkpoint come from the ledger.
 */
public final class ShownSuspects {
  private static final int KEPT_MAX = 16_384;

  /** With each, its trigger's clock, or 0 if it was restored and so the ledger is read for it. */
  private final Long2LongLinkedOpenHashMap codes = new Long2LongLinkedOpenHashMap(0);

  /** Any trigger up to this clock may have a suspect whose code had no room. */
  private long forgottenThrough;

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
    keep(code, triggersClock);
  }

  private void keep(long code, long triggersClock) {
    hasHadAny = true;
    codes.put(code, triggersClock);
    if (codes.size() > KEPT_MAX) {
      forgottenThrough = Math.max(forgottenThrough, codes.removeFirstLong());
    }
  }

  /** Whether {@link #remove} may say yes for some code of this trigger. */
  public boolean mayHave(long trigger, long clock) {
    if (!hasHadAny) {
      return false;
    }
    synchronized (this) {
      return clock <= latestShown || codes.containsKey(trigger) || stored.contains(trigger);
    }
  }

  public synchronized boolean has(long code) {
    return codes.containsKey(code);
  }

  /** Whether it may have been shown. A trigger's record stays, for its other clauses. */
  public synchronized boolean remove(long code, long trigger, long clock) {
    return codes.keySet().remove(code)
        || codes.containsKey(trigger)
        || stored.contains(trigger)
        || clock <= forgottenThrough;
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

  /**
   * What a reading of the ledger has settled.
   *
   * @param cleared the suspects of the triggers that have been found to hold meanwhile
   * @param nextFrom the time from which it must be read once more, if this did not go back enough
   */
  public record Taken(List<String> cleared, OptionalLong nextFrom) {}

  /** {@code checksLateFrom} is the earliest time that late checking may yet judge again. */
  public synchronized Taken takeStored(SuspectedTriggers triggers, long checksLateFrom) {
    Map<Boolean, List<Held>> byStored =
        heldWhileUnread.stream().collect(partitioningBy(it -> triggers.contains(it.trigger)));
    stored = triggers;
    if (triggers.newest(1).findAny().isPresent()) {
      hasHadAny = true;
    }
    // A verdict may have waited, so its suspect can be older than the time that judged it.
    long needed = Math.max(0, checksLateFrom - Timing.PROMISE);
    boolean isEnough = checksLateFrom == Long.MAX_VALUE || triggers.from <= needed;
    heldWhileUnread = new ArrayList<>(isEnough ? List.of() : requireNonNull(byStored.get(false)));
    unreadThrough =
        isEnough
            ? Long.MIN_VALUE
            : Math.min(unreadThrough - Timing.PROMISE, triggers.from) + Timing.PROMISE;
    return new Taken(
        requireNonNull(byStored.get(true)).stream().map(Held::suspect).toList(),
        isEnough ? OptionalLong.empty() : OptionalLong.of(needed));
  }

  /** The ledger's are those of all partitions, so they get half of the room that is left. */
  public synchronized void write(ByteWriter out) {
    long[] all =
        LongStream.concat(stored.newest((KEPT_MAX - codes.size()) / 2), codes.keySet().longStream())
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
  public synchronized void read(ByteReader in) {
    latestShown = Math.max(latestShown, in.varint());
    LongStream.of(Messages.words(in))
        .filter(code -> !stored.contains(code) && !codes.containsKey(code))
        .forEach(code -> keep(code, 0));
  }
}

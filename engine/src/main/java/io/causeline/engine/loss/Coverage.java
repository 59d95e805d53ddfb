package io.causeline.engine.loss;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Remark;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The losses that one partition has met. Each is widened by the clocks' error. */
public final class Coverage {
  public final ClockErrors clocks = new ClockErrors();

  /** Where an event that a rule names may be missing. */
  private final Intervals lostEvents = new Intervals();

  private final Intervals lostSteps = new Intervals();
  private final Intervals unknownCauses = new Intervals();
  private final Intervals abandonedEntities = new Intervals();
  private final Intervals entitiesWithoutId = new Intervals();

  /** The slices that this partition did not take, and of which it knows nothing at all. */
  private final Intervals skipped = new Intervals();

  /** Events that this partition had, and dropped for lack of room. */
  private final Intervals forgotten = new Intervals();

  private final Map<String, Intervals> forgottenBySlot = new TreeMap<>();
  private final Map<String, Intervals> stepsWithoutIdByKind = new TreeMap<>();
  private final Map<String, UnreadableKeys> unreadableBySlot = new TreeMap<>();

  /** The first and last time at which entities started or stopped, by the form of their ids. */
  private final Map<Long, long[]> idSchemes = new TreeMap<>();

  /** By version, the latest time at which an event may have been read under that plan. */
  private final NavigableMap<Integer, Long> planUsedThrough = new TreeMap<>();

  private long earliestNewLoss = Long.MAX_VALUE;
  private long latestLossStart;

  /** Takes what a slice's outline says. */
  public void add(Remark remark) {
    long from = remark.from();
    long to = remark.to();
    switch (remark.kind()) {
      case MISSING_PIECES, LOST_EVENTS, UNMONITORED_PEER -> addLoss(lostEvents, from, to);
      case LOST_STEPS -> addLoss(lostSteps, from, to);
      case UNKNOWN_CAUSE -> widen(unknownCauses, from, to);
      case HIDDEN_HAND_OFF ->
          widen(remark.node() == 0 ? entitiesWithoutId : abandonedEntities, from, to);
      case STEPS_WITHOUT_ID -> addLoss(of(stepsWithoutIdByKind, remark.subject()), from, to);
      case ID_SCHEME -> {
        long[] span = idSchemes.computeIfAbsent(remark.number(), unused -> new long[] {from, to});
        span[0] = Math.min(span[0], from);
        span[1] = Math.max(span[1], to);
      }
      case PLAN_USED -> planUsedThrough.merge((int) remark.number(), to, Math::max);
      case UNREADABLE_KEY -> {
        long skew = clocks.skewSince(from);
        unreadableBySlot
            .computeIfAbsent(remark.subject(), unused -> new UnreadableKeys())
            .add(remark.key(), Math.max(0, from - skew), to + skew);
        noteNewLoss(from);
      }
      case UNREADABLE_VALUE, MATCHED -> {}
    }
  }

  public void skip(long from, long to) {
    addLoss(skipped, from, to);
  }

  public void forget(long from, long to) {
    addLoss(forgotten, from, to);
  }

  public void forget(String slot, long from, long to) {
    addLoss(of(forgottenBySlot, slot), from, to);
  }

  /** Why an event of a slot could lie in this time unseen, or null if none can. */
  public @Nullable Doubt unseen(
      Check check, Slot slot, long from, long to, Supplier<@Nullable List<@Nullable Object>> key) {
    if (from <= blindThrough(check.installed.since())) {
      return Doubt.BEFORE_RULE;
    } else if (lostEvents.overlaps(from, to)) {
      return Doubt.LOSS;
    }
    UnreadableKeys unreadable = unreadableBySlot.isEmpty() ? null : unreadableBySlot.get(slot.name);
    if (unreadable != null && unreadable.mayMatch(from, to, key)) {
      return Doubt.UNREADABLE;
    }
    boolean dropped =
        skipped.overlaps(from, to)
            || forgotten.overlaps(from, to)
            || overlaps(forgottenBySlot, slot.name, from, to);
    return dropped ? Doubt.FORGOTTEN : null;
  }

  /** The last time at which some node ran a plan from before this version. */
  private long blindThrough(int since) {
    if (planUsedThrough.isEmpty() || planUsedThrough.firstKey() >= since) {
      return Long.MIN_VALUE;
    }
    return Collections.max(planUsedThrough.headMap(since).values());
  }

  public boolean wasSkipped(long from, long to) {
    return skipped.overlaps(from, to);
  }

  /** Whether the partition never took some of this time, or has forgotten it. */
  public boolean lacksState(long from, long to) {
    return skipped.overlaps(from, to) || forgotten.overlaps(from, to);
  }

  /** Whether a record of any kind may be missing. */
  public boolean lacksRecords(long from, long to) {
    return lostEvents.overlaps(from, to)
        || lostSteps.overlaps(from, to)
        || skipped.overlaps(from, to);
  }

  /** As {@link ClockErrors#fallSince}, but a loss can be declared after the slices it lies in. */
  public long fallSince(ClockErrors errors, long clock) {
    long skew = errors.skewSince(clock);
    return lacksLinks(clock - skew, Long.MAX_VALUE / 2) ? skew : errors.fallSince(clock);
  }

  /** Whether a path in this time may have a link that was not seen. */
  public boolean lacksLinks(long from, long to) {
    return lacksRecords(from, to)
        || unknownCauses.overlaps(from, to)
        || abandonedEntities.overlaps(from, to - 1)
        || idsHideHandOff(from, to);
  }

  /** Whether an entity may have moved in this time with no id, or under another form of it. */
  public boolean idsHideHandOff(long from, long to) {
    long skew = clocks.skewSince(Math.min(from, to));
    return entitiesWithoutId.overlaps(from - skew, to + skew)
        || (idSchemes.size() > 1
            && idSchemes.values().stream()
                    .filter(span -> span[0] <= to + skew && span[1] >= from - skew)
                    .count()
                > 1);
  }

  /** Why the steps of some actor of a kind cannot be counted in this time, or null if they can. */
  public @Nullable Doubt uncountable(String kind, long from, long to) {
    return lacksStepIds(kind, from, to) ? Doubt.ID : lacksRecords(from, to) ? Doubt.LOSS : null;
  }

  /** Whether an actor of a kind took a step in this time that no window can tell for its own. */
  public boolean lacksStepIds(String kind, long from, long to) {
    return overlaps(stepsWithoutIdByKind, kind, from, to);
  }

  /**
   * The start of the earliest loss since the last call, which open matches must be held against.
   */
  public long takeEarliestNewLoss() {
    long earliest = earliestNewLoss;
    earliestNewLoss = Long.MAX_VALUE;
    return earliest;
  }

  /** It may lie ahead of what has been judged. */
  public long latestLossStart() {
    return latestLossStart;
  }

  private void addLoss(Intervals losses, long from, long to) {
    if (widen(losses, from, to)) {
      noteNewLoss(from);
    }
  }

  private boolean widen(Intervals losses, long from, long to) {
    long skew = clocks.skewSince(from);
    return losses.add(Math.max(0, from - skew), Math.min(to, Long.MAX_VALUE - skew) + skew);
  }

  private void noteNewLoss(long from) {
    earliestNewLoss = Math.min(earliestNewLoss, from);
    latestLossStart = Math.max(latestLossStart, from);
  }

  private static Intervals of(Map<String, Intervals> losses, String name) {
    return losses.computeIfAbsent(name, unused -> new Intervals());
  }

  private static boolean overlaps(Map<String, Intervals> losses, String name, long from, long to) {
    Intervals own = losses.isEmpty() ? null : losses.get(name);
    return own != null && own.overlaps(from, to);
  }

  private List<Intervals> fleetWide() {
    return List.of(
        lostEvents,
        lostSteps,
        unknownCauses,
        abandonedEntities,
        entitiesWithoutId,
        skipped,
        forgotten);
  }

  public void write(ByteWriter out) {
    clocks.write(out.varint(latestLossStart));
    fleetWide().forEach(losses -> losses.write(out));
    for (Map<String, Intervals> named : List.of(forgottenBySlot, stepsWithoutIdByKind)) {
      out.varint(named.size());
      named.forEach((name, losses) -> losses.write(out.text(name)));
    }
    out.varint(unreadableBySlot.size());
    unreadableBySlot.forEach((slot, keys) -> keys.write(out.text(slot)));
    out.varint(idSchemes.size());
    idSchemes.forEach((scheme, span) -> out.int64(scheme).varint(span[0]).varint(span[1]));
    out.varint(planUsedThrough.size());
    planUsedThrough.forEach((version, through) -> out.varint(version).varint(through));
  }

  public static Coverage read(ByteReader in) {
    Coverage coverage = new Coverage();
    coverage.latestLossStart = in.varint();
    coverage.clocks.read(in);
    coverage.fleetWide().forEach(losses -> losses.read(in));
    for (var named : List.of(coverage.forgottenBySlot, coverage.stepsWithoutIdByKind)) {
      for (int left = in.count(); left > 0; left--) {
        of(named, in.text()).read(in);
      }
    }
    for (int left = in.count(); left > 0; left--) {
      coverage.unreadableBySlot.computeIfAbsent(in.text(), unused -> new UnreadableKeys()).read(in);
    }
    for (int left = in.count(); left > 0; left--) {
      coverage.idSchemes.put(in.int64(), new long[] {in.varint(), in.varint()});
    }
    for (int left = in.count(); left > 0; left--) {
      coverage.planUsedThrough.put(in.count(), in.varint());
    }
    return coverage;
  }
}

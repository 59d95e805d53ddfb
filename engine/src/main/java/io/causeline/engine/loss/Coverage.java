package io.causeline.engine.loss;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/** What the engine has seen of the run, and so what its silence about an event is worth. */
public final class Coverage {
  public final ClockErrors clocks = new ClockErrors();
  public final NodeGaps nodeGaps = new NodeGaps();
  public final IdChanges idChanges = new IdChanges();

  /** By kind, when an actor took a step that no step window can tell from its own actor's. */
  private final Map<String, Intervals> stepsWithoutId = new HashMap<>();

  /** Where an event that a rule names may be missing. */
  final Intervals lostEvents = new Intervals();

  private final Intervals lostLinks = new Intervals();
  private final Intervals closeHandOffs = new Intervals();
  private final Intervals abandonedEntities = new Intervals();

  /** The unread times of nodes that are no longer waited for. They may still arrive. */
  Intervals silences = new Intervals();

  long complete;
  long frontier;
  private long latestLossStart;
  private LongArrayList newLosses = new LongArrayList();

  /**
   * Everything that can have come before an event of this time has been read, or is known as a
   * loss. Across a close hand-off, that includes events whose clock is a little later.
   */
  public long complete() {
    return complete;
  }

  /** Events up to this time are judged. It passes {@link #complete} when a node lags. */
  public long frontier() {
    return frontier;
  }

  public Doubt events(long from, long to) {
    if (lostEvents.overlaps(from, to) || silences.overlaps(from, to)) {
      return Doubt.LOST;
    }
    return to > complete ? Doubt.PENDING : Doubt.NONE;
  }

  public Doubt links(long from, long to) {
    return lostLinks.overlaps(from, to) ? Doubt.LOST : events(from, to);
  }

  /**
   * Whether an entity may have moved on in this time with no record of its stop, or under another
   * id.
   */
  public boolean hidesHandOff(long from, long to) {
    return abandonedEntities.overlaps(from, to - 1) || idsHideHandOff(from, to);
  }

  public boolean idsHideHandOff(long from, long to) {
    long skew = clocks.skewSince(Math.min(from, to));
    return from - skew <= to && idChanges.hideHandOff(from - skew, to + skew);
  }

  public void noteStepsWithoutId(String kind, long from, long to) {
    add(stepsWithoutId.computeIfAbsent(kind, unused -> new Intervals()), from, to);
  }

  public boolean hasStepsWithoutId(String kind, long from, long to) {
    Intervals steps = stepsWithoutId.isEmpty() ? null : stepsWithoutId.get(kind);
    return steps != null && steps.overlaps(from, to);
  }

  public void noteCloseHandOff(long clock) {
    closeHandOffs.add(clock, clock);
  }

  /**
   * Whether a path between two clocks could run through a hand-off within the clocks' error. No
   * message carries the clock across one, so along such a path it can even fall.
   */
  public boolean mayCrossCloseHandOff(long from, long to) {
    long skew = clocks.skewSince(Math.min(from, to));
    return from - skew <= to && closeHandOffs.overlaps(from - skew, to + skew);
  }

  /** How far the clock can fall along a path through this time: 0 unless a hand-off was close. */
  public long fall(long clock, long skew) {
    return closeHandOffs.overlaps(clock - skew, clock + skew) ? skew : 0;
  }

  public boolean awaitsSilentNode(long from, long to) {
    return silences.overlaps(from, to);
  }

  /** The doubt that a search or a record which came to nothing leaves about this time. */
  public Doubt unknownAt(long clock) {
    return clock > complete ? Doubt.PENDING : Doubt.LOST;
  }

  public Intervals lostEvents() {
    return lostEvents;
  }

  public void loseEvents(long from, long to) {
    add(lostEvents, from, to);
  }

  public void loseLinks(long from, long to) {
    add(lostLinks, from, to);
  }

  public void abandonEntities(long clock) {
    abandonedEntities.add(clock, clock);
  }

  /** Adds a loss. Matches that were open and clean before it must then be judged again. */
  public void add(Intervals losses, long from, long to) {
    if (addWidened(losses, from, to)) {
      noteNewLoss(from);
    }
  }

  /** What was lost may hold a close hand-off, which would order it against the times around it. */
  boolean addWidened(Intervals losses, long from, long to) {
    long skew = clocks.skewSince(from);
    return losses.add(Math.max(0, from - skew), Math.min(to, Long.MAX_VALUE - skew) + skew);
  }

  public void noteNewLoss(long from) {
    newLosses.add(from);
    latestLossStart = Math.max(latestLossStart, from);
  }

  /** It may lie ahead of the frontier. */
  public long latestLossStart() {
    return latestLossStart;
  }

  /** The starts of the losses that are new since the last call. */
  public LongArrayList takeNewLosses() {
    LongArrayList starts = newLosses;
    newLosses = new LongArrayList();
    return starts;
  }
}

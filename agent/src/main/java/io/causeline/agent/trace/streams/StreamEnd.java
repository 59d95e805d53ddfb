package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.NONE;

import io.causeline.recorder.ElementCauses;
import org.jspecify.annotations.Nullable;

/**
 * The causes of one stage's end: the ends of its inputs, and the elements that it has taken and not
 * passed on. The others are left to the stage that takes them. So a stream's result is caused by
 * all that came before it, and a stage that only passes elements on keeps nothing.
 */
final class StreamEnd {
  private final StreamActor actor;

  /**
   * Whether many causes may be put into a record. That is worth it only where a stage gathers the
   * whole stream, or ends it early. An endless one would pay for each element, so there the later
   * ones are unknown.
   */
  private final boolean mayRecord;

  private ElementCauses kept = NONE;
  private @Nullable ElementCauses keptLast;
  private ElementCauses requests = NONE;

  /** The latest element, until it is passed on. */
  private @Nullable ElementCauses owed;

  private @Nullable ElementCauses latestEnd;

  /** What it had kept when it first gave an element out, and when it last did. */
  private @Nullable ElementCauses beforeFirst;

  private ElementCauses beforeLatest = NONE;
  private boolean hasReleasedLatest;

  /** Whether it may have dropped an element whose causes the others lack. */
  private boolean hasLeftOut;

  StreamEnd(StreamActor actor, boolean mayRecord) {
    this.actor = actor;
    this.mayRecord = mayRecord;
  }

  void take(ElementCauses element) {
    keepLatest();
    owed = element;
  }

  /** The stage's function may have waited for more causes while it had that element in hand. */
  void updateLatest(ElementCauses inHand) {
    if (owed != null) {
      owed = inHand;
    }
  }

  /** What is passed on from now on is not the latest element. */
  private void keepLatest() {
    keep(owed);
    owed = null;
  }

  /** The same for what a callback has brought to a source, which never was in the stream. */
  void keepLatestAsRequest() {
    if (owed != null && (mayRecord || requests.isComplete())) {
      requests = mayRecord ? actor.both(requests, owed) : requests.andIfFew(owed);
    }
    owed = null;
  }

  boolean owesLatest() {
    return owed != null;
  }

  void passOn() {
    owed = null;
  }

  /**
   * Notes that it gives out an element; see {@link EarlierElements}.
   *
   * @param forEnd whether its input's end has released that one
   */
  void giveOut(ElementCauses element, boolean forEnd) {
    ElementCauses before = forEnd ? causes() : kept;
    if (beforeFirst == null) {
      beforeFirst = before;
    }
    beforeLatest = before;
    hasReleasedLatest = forEnd;
    if (before != NONE && !hasLeftOut && !element.includes(before)) {
      leaveOut();
    }
  }

  void leaveOut() {
    if (!hasLeftOut) {
      hasLeftOut = true;
      actor.noteDropping();
    }
  }

  boolean hasLeftOut() {
    return hasLeftOut;
  }

  ElementCauses beforeFirst() {
    return beforeFirst == null ? NONE : beforeFirst;
  }

  /** Whether its input's end has released its latest element. */
  boolean hasReleasedLatest() {
    return hasReleasedLatest;
  }

  ElementCauses beforeLatest() {
    return beforeLatest;
  }

  ElementCauses kept() {
    return kept;
  }

  /** The elements that it has not passed on, with the latest. */
  ElementCauses dropped() {
    return owed == null ? kept : actor.both(kept, owed);
  }

  void addInputsEnd(ElementCauses end) {
    keep(latestEnd);
    latestEnd = end;
  }

  boolean hasInputEnded() {
    return latestEnd != null;
  }

  ElementCauses causes() {
    ElementCauses all = actor.both(dropped(), requests);
    return latestEnd == null ? all : actor.both(all, latestEnd);
  }

  /** For one of a few elements, such as an input's last. */
  void keepAlways(ElementCauses causes) {
    kept = actor.both(kept, causes);
  }

  void keep(@Nullable ElementCauses causes) {
    if (causes != null && causes != keptLast && (mayRecord || kept.isComplete())) {
      keptLast = causes;
      kept = mayRecord ? actor.both(kept, causes) : kept.andIfFew(causes);
    }
  }
}

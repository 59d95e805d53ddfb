package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Role;
import org.jspecify.annotations.Nullable;

/**
 * Under a {@code through}, a path may go along other threads than the two events' own only if it
 * takes a crossing on that stretch, or at either end of it. This keeps count for a side that goes
 * back.
 */
final class ThreadStretches {
  /** How the stretch stands at a record. From a later constant a path can go on in more ways. */
  enum State {
    NEEDS_CROSSING,
    FREE,
    HAS_CROSSING
  }

  private final Vertex from;
  private final Vertex to;
  private final @Nullable Through through;

  /** What a path may pass with no crossing; null if nothing else is passed. */
  private final @Nullable Passage strict;

  private boolean hasRefused;

  ThreadStretches(Graph graph, Vertex from, Vertex to, @Nullable Through through, OwnActors own) {
    this.from = from;
    this.to = to;
    this.through = through;
    strict =
        through == null || through.also() == Through.Also.NOTHING
            ? null
            : new Passage(graph, from, to, through.passing(Through.Also.NOTHING), own);
  }

  /**
   * The state after a step back to a record, or null if a path may not take that step.
   *
   * @param crosses whether the step leads from a read to its write
   */
  @Nullable State stepBack(State before, Vertex record, boolean crosses) {
    if (strict == null || through == null) {
      return State.FREE;
    }
    State state = crosses ? State.HAS_CROSSING : before;
    boolean ofThread = record.type.role.nature() == Role.Nature.THREAD;
    if (record.id == from.id
        || !(ofThread || ElementPaths.isStrangers(record, from, to, through))) {
      hasRefused |= state == State.NEEDS_CROSSING;
      return state == State.NEEDS_CROSSING ? null : State.FREE;
    }
    return state == State.FREE && ofThread && !strict.admits(record) ? State.NEEDS_CROSSING : state;
  }

  /** Whether a path may go on from the backward side along the forward one. */
  boolean allows(Reached.Visit forward, Reached.Visit backward) {
    State state = backward.stretch;
    if (forward.record.id != backward.record.id) {
      state = stepBack(state, forward.record, false);
    }
    for (var at = forward; strict != null && state != null && at.from != null; at = at.from) {
      state = stepBack(state, at.from.record, CrossingRecord.crosses(at.from.record, at.record));
    }
    return state != null;
  }

  /** Why a step was refused that may have been allowed, or null. */
  @Nullable Doubt doubt() {
    return hasRefused && strict != null ? strict.doubt : null;
  }
}

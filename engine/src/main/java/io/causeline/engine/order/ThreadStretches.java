package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Role;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Under a {@code through}, a path may go along other threads than the two events' own, and those of
 * their {@link OwnRequests}, only if it takes a crossing on that stretch, or at either end of it.
 * This keeps count for a side that goes back.
 */
final class ThreadStretches {
  /** How the stretch stands at a record. From a later constant a path can go on in more ways. */
  enum State {
    NEEDS_CROSSING,
    FREE,
    HAS_CROSSING
  }

  /** A record that may be of an own request, and what to do again if it is. */
  private record Unproven(Vertex record, Runnable retry) {}

  private final Graph graph;
  private final Vertex from;
  private final Vertex to;
  private final @Nullable Through through;

  /** What a path may pass with no crossing; null if nothing else is passed. */
  private final @Nullable Passage strict;

  private final List<Unproven> unproven = new ArrayList<>(0);
  private final LongSet ofOwnRequests = new LongOpenHashSet(0);
  private @Nullable Doubt ofRequests;
  private boolean hasRefused;

  ThreadStretches(Graph graph, Vertex from, Vertex to, @Nullable Through through, OwnActors own) {
    this.graph = graph;
    this.from = from;
    this.to = to;
    this.through = through;
    strict =
        through == null
                || through.also() == Through.Also.NOTHING
                || through.also() == Through.Also.ANY_THREAD
            ? null
            : new Passage(graph, from, to, through.passing(Through.Also.NOTHING), own);
  }

  /**
   * The state after a step back to a record, or null if a path may not take that step.
   *
   * @param crosses whether the step leads from a read to its write
   * @param retry takes the step again, should {@link #reconsider} find that it needs no crossing
   */
  @Nullable State stepBack(State before, Vertex record, boolean crosses, Runnable retry) {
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
    if (state != State.FREE
        || !ofThread
        || ofOwnRequests.contains(record.id)
        || strict.admits(record)) {
      return state;
    }
    unproven.add(new Unproven(record, retry));
    boolean mayCross = through.also() != Through.Also.OWN_REQUESTS;
    hasRefused |= !mayCross;
    return mayCross ? State.NEEDS_CROSSING : null;
  }

  /**
   * After a refusal, takes those steps again that led to an own request. Returns whether there were
   * any. It throws while it waits.
   */
  boolean reconsider() {
    if (!hasRefused) {
      return false;
    }
    List<Unproven> steps = List.copyOf(unproven);
    unproven.clear();
    List<Runnable> retries = new ArrayList<>();
    for (Unproven step : steps) {
      try {
        if (proves(step.record)) {
          retries.add(step.retry);
        }
      } catch (NotYet waiting) {
        // The others ask their questions in the same round.
        unproven.add(step);
      }
    }
    boolean waits = !unproven.isEmpty();
    retries.forEach(Runnable::run);
    if (waits) {
      throw NotYet.INSTANCE;
    }
    return !retries.isEmpty();
  }

  private boolean proves(Vertex record) {
    Answer own = OwnRequests.include(graph, record, from, to);
    if (own == Answer.YES) {
      ofOwnRequests.add(record.id);
    } else if (own == Answer.UNKNOWN) {
      ofRequests = Doubt.ORDER;
    }
    return own == Answer.YES;
  }

  /** Whether a path may go on from the backward side along the forward one. */
  boolean allows(Reached.Visit forward, Reached.Visit backward, Runnable retry) {
    State state = backward.stretch;
    if (forward.record.id != backward.record.id) {
      state = stepBack(state, forward.record, false, retry);
    }
    for (var at = forward; strict != null && state != null && at.from != null; at = at.from) {
      state =
          stepBack(state, at.from.record, CrossingRecord.crosses(at.from.record, at.record), retry);
    }
    return state != null;
  }

  /** Why a step was refused that may have been allowed, or null. */
  @Nullable Doubt doubt() {
    return hasRefused && strict != null ? Doubt.first(strict.doubt, ofRequests) : null;
  }
}

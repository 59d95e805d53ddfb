package io.causeline.verifier;

import io.causeline.truth.EventKind;
import io.causeline.truth.MessageType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Finds the paths that a {@code through} allows only because of crossings. Such a path may go along
 * any threads, if it takes a crossing on that stretch, or at either end of it. It needs none along
 * the request that one of its two events belongs to.
 */
final class CrossingPaths {
  /** {@code owes}: the stretch so far needs a crossing. {@code crossed}: it has had one. */
  private record State(int event, boolean owes, boolean crossed) {}

  private CrossingPaths() {}

  static boolean join(Run run, int first, int second, IntPredicate lanes, boolean causal) {
    if (run.schema.messages().stream().noneMatch(MessageType::isCrossing)) {
      return false;
    }
    List<Integer> own = causingThreads(run, first);
    own.addAll(causingThreads(run, second));
    Set<State> seen = new HashSet<>();
    var pending = new ArrayDeque<State>();
    pending.add(new State(second, false, false));
    while (!pending.isEmpty()) {
      State at = pending.remove();
      if (at.event == first && !at.owes) {
        return true;
      }
      IntConsumer goBack =
          earlier -> {
            int lane = run.lane(earlier);
            boolean crossed = at.crossed || crosses(run, earlier, at.event);
            boolean thread = run.laneOwner[lane] == Run.NONE;
            boolean owes =
                !crossed
                    && (at.owes
                        || (thread
                            && !lanes.test(lane)
                            && own.stream().noneMatch(it -> sharesRequest(run, earlier, it))));
            var next = new State(earlier, owes, crossed && thread);
            if (run.time(earlier) >= run.time(first)
                && (thread || (lanes.test(lane) && !owes))
                && seen.add(next)) {
              pending.add(next);
            }
          };
      if (causal) {
        run.forEachCause(at.event, goBack);
      } else {
        run.forEachPredecessor(at.event, goBack);
        if (at.event > run.laneFirst[run.lane(at.event)]) {
          goBack.accept(at.event - 1);
        }
      }
    }
    return false;
  }

  /** The threads' events that an event is, or that cause it by way of actors alone. */
  private static List<Integer> causingThreads(Run run, int event) {
    List<Integer> found = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    var pending = new ArrayDeque<>(List.of(event));
    while (!pending.isEmpty()) {
      int at = pending.remove();
      if (run.life(at) == Run.NONE && !run.isDeadLetters(run.lane(at))) {
        found.add(at);
      } else if (run.kind(at) != EventKind.WAIT) {
        run.forEachCause(
            at,
            cause -> {
              if (!crosses(run, cause, at) && seen.add(cause)) {
                pending.add(cause);
              }
            });
      }
    }
    return found;
  }

  /**
   * Whether both come from one strand that had read a crossing by then. A later read begins another
   * request, but an event may still wait for the continuations of its thread's earlier ones.
   */
  private static boolean sharesRequest(Run run, int other, int event) {
    List<Integer> others = lineage(run, other);
    List<Integer> own = lineage(run, event);
    Set<Integer> shared = new HashSet<>(own);
    shared.retainAll(new HashSet<>(others));
    others.removeAll(shared);
    own.removeAll(shared);
    others.removeIf(it -> isResponse(run, it));
    own.removeIf(it -> isResponse(run, it));
    return readsIn(run, shared)
        && !readsIn(run, others)
        && (!readsIn(run, own) || others.stream().anyMatch(it -> run.kind(it) == EventKind.STRAND));
  }

  /** A thread's event, those before it on its strand, and so on from that strand's set-up. */
  private static List<Integer> lineage(Run run, int event) {
    List<Integer> events = new ArrayList<>();
    for (int at = event; at != Run.NONE && run.life(at) == Run.NONE; ) {
      events.add(at);
      boolean begins = at == run.laneFirst[run.lane(at)];
      at = !begins ? at - 1 : run.kind(at) == EventKind.STRAND ? run.link[at] : Run.NONE;
    }
    return events;
  }

  private static boolean isResponse(Run run, int event) {
    int send = run.message(event);
    return send != Run.NONE
        && run.schema.messages().get(run.type(send)).className().equals(MessageType.RESPONSE);
  }

  private static boolean readsIn(Run run, Collection<Integer> events) {
    return events.stream()
        .anyMatch(it -> run.link[it] != Run.NONE && crosses(run, run.link[it], it));
  }

  private static boolean crosses(Run run, int earlier, int later) {
    return run.opens(later)
        && run.link[later] == earlier
        && run.isSend(earlier)
        && run.schema.messages().get(run.type(earlier)).isCrossing();
  }
}

package io.causeline.verifier;

import io.causeline.truth.MessageType;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Finds the paths that a {@code through} allows only because of crossings. Such a path may go along
 * any threads, if it takes a crossing on that stretch, or at either end of it.
 */
final class CrossingPaths {
  /** {@code owes}: the stretch so far needs a crossing. {@code crossed}: it has had one. */
  private record State(int event, boolean owes, boolean crossed) {}

  private CrossingPaths() {}

  static boolean join(Run run, int first, int second, IntPredicate lanes, boolean causal) {
    if (run.schema.messages().stream().noneMatch(MessageType::isCrossing)) {
      return false;
    }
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
            boolean owes = !crossed && (at.owes || (thread && !lanes.test(lane)));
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

  private static boolean crosses(Run run, int earlier, int later) {
    return run.opens(later)
        && run.link[later] == earlier
        && run.isSend(earlier)
        && run.schema.messages().get(run.type(earlier)).isCrossing();
  }
}

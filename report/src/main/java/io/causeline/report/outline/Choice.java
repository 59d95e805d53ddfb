package io.causeline.report.outline;

import static io.causeline.report.outline.ChainGraph.NONE;

import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Link;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses the events that get rows. A <em>hop</em> is an event that is worth one: any but a
 * callback, a completion and the like, or a receive that its send's row can stand for.
 */
final class Choice {
  /** With the heading of a report, they fill a terminal. Only marked events can make more. */
  private static final int ROWS_MAX = 24;

  /** The past that the verdict's events have in common fills no more than these. */
  private static final int ROWS_WITH_PAST_MAX = 16;

  private final ChainGraph chain;
  private final Marks marks;
  private final BitSet hops = new BitSet();

  Choice(ChainGraph chain, Marks marks) {
    this.chain = chain;
    this.marks = marks;
    chain.places().filter(place -> marks.kept.get(place) || isHop(place)).forEach(hops::set);
  }

  private boolean isHop(int place) {
    Event event = chain.get(place);
    if (BuiltIns.isNameless(event)) {
      // A delay is worth seeing, and so is a step with which the chain ends or an actor went on.
      return event.kind() == Event.Kind.SEND
          ? "(timer)".equals(event.message())
          : beginsStep(place) && !leadsOn(place);
    }
    int send = chain.before(place, Link.Kind.MESSAGE);
    return event.kind() != Event.Kind.RECEIVE
        || send == NONE
        || !BuiltIns.isOwnSend(chain.get(send))
        // A read shows its position, which its write does not know.
        || (BuiltIns.isCrossing(event) && !event.fields().equals(chain.get(send).fields()))
        || !leadsOn(place);
  }

  private boolean beginsStep(int receive) {
    Event event = chain.get(receive);
    int own = chain.before(receive, Link.Kind.SAME_ACTOR);
    return event.actor() != null
        && !event.continuation()
        && (own == NONE || beginsOtherStep(chain.get(own), event));
  }

  /** Whether the chain has something more of the step or the callback that a receive is in. */
  private boolean leadsOn(int receive) {
    Event event = chain.get(receive);
    return IntStream.of(chain.after(receive))
        .mapToObj(chain::get)
        .anyMatch(next -> !beginsOtherStep(event, next));
  }

  private static boolean beginsOtherStep(Event event, Event next) {
    return !event.continuation() && event.step() != null && !event.step().equals(next.step());
  }

  Folding ofEveryHop() {
    return new Folding(chain, marks, hops, hops, Map.of());
  }

  /** The hops that join the verdict's events come first, and of those the nearest to one. */
  Folding forOneScreen() {
    Folding folding = withAsides(new Asides(chain, marks, hops, true).byEvent());
    // Many short loops would fill the screen with their lines.
    return folding.rowCount() <= ROWS_MAX
        ? folding
        : withAsides(new Asides(chain, marks, hops, false).byEvent());
  }

  private Folding withAsides(Map<Integer, Asides.Aside> asides) {
    BitSet joining = joining();
    int[] distance = distances();
    List<Integer> wanted =
        hops.stream()
            .filter(hop -> !marks.kept.get(hop) && !asides.containsKey(hop))
            .boxed()
            .sorted(
                Comparator.comparing((Integer hop) -> !joining.get(hop) && distance[hop] > 1)
                    .thenComparing(hop -> chain.before(hop).length == 0 ? 1 : distance[hop]))
            .toList();
    for (int count = Math.min(wanted.size(), ROWS_MAX); ; count--) {
      BitSet shown = (BitSet) marks.kept.clone();
      wanted.subList(0, count).forEach(shown::set);
      Folding folding = new Folding(chain, marks, hops, shown, asides);
      if (count == 0) {
        return folding;
      }
      int last = wanted.get(count - 1);
      boolean isPast = !joining.get(last) && distance[last] > 1;
      if (folding.rowCount() <= (isPast ? ROWS_WITH_PAST_MAX : ROWS_MAX)) {
        return folding;
      }
    }
  }

  /** All that follows one of the verdict's events, and the roots at which it all began. */
  private BitSet joining() {
    BitSet joining = chain.futureOf(marks.ofVerdict);
    chain.places().filter(place -> chain.before(place).length == 0).forEach(joining::set);
    return joining;
  }

  /** For each event, the fewest hops on a way to or from a marked one, itself included. */
  private int[] distances() {
    int[] distance = new int[chain.size()];
    Arrays.fill(distance, chain.size());
    Deque<Integer> open = new ArrayDeque<>();
    marks.ofVerdict.stream().forEach(open::add);
    open.forEach(place -> distance[place] = 0);
    while (!open.isEmpty()) {
      int place = open.remove();
      IntStream.concat(IntStream.of(chain.before(place)), IntStream.of(chain.after(place)))
          .forEach(
              next -> {
                int further = distance[place] + (hops.get(next) ? 1 : 0);
                if (further < distance[next]) {
                  distance[next] = further;
                  open.add(next);
                }
              });
    }
    return distance;
  }
}

package io.causeline.report.outline;

import static io.causeline.report.outline.ChainGraph.NONE;

import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the parts of a chain that get one line each, however much room there is. */
final class Asides {
  private static final int EVENTS_LEAST = 6;
  private static final Duration LONG_BEFORE = Duration.ofSeconds(1);

  /**
   * One such part.
   *
   * @param first its first event
   * @param inCommon ends a phrase such as "12 events"
   */
  record Aside(int first, String inCommon) {}

  private final ChainGraph chain;
  private final Marks marks;
  private final BitSet hops;
  private final Map<Integer, Aside> byEvent = new HashMap<>();

  Asides(ChainGraph chain, Marks marks, BitSet hops, boolean withLoops) {
    this.chain = chain;
    this.marks = marks;
    this.hops = hops;
    add(awaitedLongBefore(), "that a thread had waited for long before");
    if (withLoops) {
      addLoops();
    }
    addOtherWork();
  }

  Map<Integer, Aside> byEvent() {
    return byEvent;
  }

  private void add(List<Integer> events, String inCommon) {
    if (events.size() >= EVENTS_LEAST && events.stream().filter(hops::get).count() > 1) {
      Aside aside = new Aside(events.get(0), inCommon);
      events.forEach(event -> byEvent.put(event, aside));
    }
  }

  /**
   * The first events, if they lead on only through threads' waits and a pause follows. A thread's
   * waits cause all that it sends later, so its start-up would open each of its chains.
   */
  private List<Integer> awaitedLongBefore() {
    int count = 0;
    int linksOnward = 0;
    for (int at = 0; at + 1 < chain.size() && !marks.kept.get(at); at++) {
      linksOnward += isWait(at) ? 0 : chain.after(at).length;
      linksOnward -= (int) IntStream.of(chain.before(at)).filter(it -> !isWait(it)).count();
      boolean pause = chain.get(at).time().plus(LONG_BEFORE).isBefore(chain.get(at + 1).time());
      if (isWait(at) && linksOnward == 0 && pause) {
        count = at + 1;
      }
    }
    return IntStream.range(0, count).boxed().toList();
  }

  private boolean isWait(int place) {
    return chain.get(place).thread() != null && chain.get(place).kind() == Event.Kind.RECEIVE;
  }

  /** An event is in a loop's middle if its actor does the same both earlier and later. */
  private void addLoops() {
    List<Integer> rest = chain.places().filter(it -> !byEvent.containsKey(it)).boxed().toList();
    Map<String, Long> left =
        rest.stream().collect(Collectors.groupingBy(this::deed, Collectors.counting()));
    Set<String> seen = new HashSet<>();
    List<Integer> run = new ArrayList<>();
    for (int place : rest) {
      boolean again = left.merge(deed(place), -1L, Long::sum) > 0;
      if (!seen.add(deed(place)) && again && !marks.kept.get(place)) {
        run.add(place);
      } else {
        add(run, "that repeat those above");
        run.clear();
      }
    }
  }

  private String deed(int place) {
    Event event = chain.get(place);
    return event.who() + " " + event.kind() + " " + event.message();
  }

  /** What began at other roots than the marked events did, as behind a cached future. */
  private void addOtherWork() {
    BitSet roots = new BitSet();
    marks.ofVerdict.stream().forEach(place -> roots.set(rootOf(place)));
    BitSet own = chain.futureOf(roots);
    List<Integer> other =
        chain.places().filter(it -> !own.get(it) && !marks.kept.get(it)).boxed().toList();
    List<String> messages =
        other.stream()
            .map(chain::get)
            .filter(event -> BuiltIns.isOwnSend(event) && !BuiltIns.isCrossing(event))
            .map(Event::message)
            .filter(Objects::nonNull)
            .toList();
    if (messages.size() >= EVENTS_LEAST / 2) {
      add(other, "of other work, which began with " + messages.get(0));
    }
  }

  /** Goes back by what set each step or callback up, and not by what it read on the way. */
  private int rootOf(int place) {
    int at = place;
    while (true) {
      int own = chain.before(at, Link.Kind.SAME_ACTOR);
      int send = chain.before(at, Link.Kind.MESSAGE);
      int next = send == NONE || (own != NONE && isInOneStep(own, at)) ? own : send;
      if (next == NONE) {
        return at;
      }
      at = next;
    }
  }

  private boolean isInOneStep(int earlier, int later) {
    Event event = chain.get(later);
    return event.actor() != null
        ? event.continuation() || Objects.equals(chain.get(earlier).step(), event.step())
        : event.continuation() && !BuiltIns.isCrossing(event);
  }
}

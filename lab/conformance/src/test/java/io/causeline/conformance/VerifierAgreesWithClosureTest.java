package io.causeline.conformance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.EventKind;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Verifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Counts violations straight from the definitions, over a full transitive closure of small runs.
 */
class VerifierAgreesWithClosureTest {
  private static final Claims NOTHING = new Claims(List.of(), List.of(), List.of(), false);
  private static final String WHEN = "when any sends A(k: x) ";
  private static final String B = " any receives B(k: x)";

  private final Map<String, ToLongFunction<Closure>> rules = new LinkedHashMap<>();

  VerifierAgreesWithClosureTest() {
    lacking("must be preceded by" + B, (c, t) -> c.b(t).filter(e -> c.before(e, t)));
    lacking("must be caused by" + B, (c, t) -> c.b(t).filter(e -> c.causes(e, t)));
    lacking(
        "must be followed by" + B + " within 40ms",
        (c, t) -> c.b(t).filter(e -> c.before(t, e) && c.millis(t, e) <= 40));
    lacking("must cause" + B + " within 10s", (c, t) -> c.b(t).filter(e -> c.causes(t, e)));
    lacking(
        "must be preceded by" + B + " through Hub",
        (c, t) -> c.b(t).filter(e -> c.beforeThroughHub(e, t)));
    lacking(
        "must be preceded by 2 distinct w of any receives B(k: x, v: w)",
        (c, t) -> c.b(t).filter(e -> c.before(e, t)).map(e -> c.field(e, 1)).distinct().skip(1));
    lacking(
        "must be preceded by" + B + " unless any sends C between",
        (c, t) ->
            c.b(t)
                .filter(e -> c.before(e, t))
                .filter(e -> c.sends("C").noneMatch(q -> c.before(e, q) && c.before(q, t))));
    lacking(
        "must be followed by E(x) receives B(k: x) within 2 steps or 10s",
        (c, t) ->
            c.b(t)
                .filter(e -> c.actor(e).equals("E/" + c.field(t, 0)) && c.before(t, e))
                .filter(e -> c.stepsBetween(t, e) <= 2));
    rules.put(
        WHEN + "must not be concurrent with any receives B within 10s",
        c ->
            c.sends("A")
                .flatMap(t -> c.receives("B").filter(e -> !c.before(e, t) && !c.before(t, e)))
                .count());
    rules.put(
        "when any sends C(v: y) then any sends A must be preceded by any sends Never",
        c ->
            c.sends("A")
                .flatMap(
                    t ->
                        c.sends("C").filter(e -> c.before(e, t)).map(e -> c.field(e, 1)).distinct())
                .count());
  }

  private interface Witnesses {
    IntStream of(Closure closure, int trigger);
  }

  private void lacking(String clause, Witnesses witnesses) {
    rules.put(
        WHEN + clause,
        c -> c.sends("A").filter(t -> witnesses.of(c, t).findAny().isEmpty()).count());
  }

  @Test
  void onEveryRelationAndModifier() throws RuleException {
    var text = new StringBuilder();
    rules.keySet().forEach(rule -> text.append("rule r" + text.length() + " { " + rule + " }\n"));
    var compiled = RuleCompiler.compile("closure", text.toString());
    long[] violations = new long[rules.size()];
    long[] triggers = new long[rules.size()];
    for (long seed = 0; seed < 400; seed++) {
      Set<Twist> twists =
          seed >= 300
              ? Set.of(Twist.WAITS, Twist.FOUND_GONE)
              : seed % 2 == 0 ? Set.of() : Set.of(Twist.WAITS);
      Truth truth = RandomRun.of(seed, twists, 1_000, 300);
      var closure = new Closure(truth);
      var outcomes = new Verifier(truth, Duration.ZERO).check(compiled, NOTHING).rules();
      int i = 0;
      for (var rule : rules.entrySet()) {
        assertThat(outcomes.get(i).violations())
            .as("seed %d: %s", seed, rule.getKey())
            .isEqualTo(rule.getValue().applyAsLong(closure));
        violations[i] += outcomes.get(i).violations();
        triggers[i] += outcomes.get(i).triggers();
        i++;
      }
    }
    assertThat(violations).doesNotContain(0);
    assertThat(IntStream.range(0, rules.size()).filter(i -> violations[i] < triggers[i]))
        .as("rules that sometimes hold")
        .hasSizeGreaterThanOrEqualTo(8);
  }

  @Test
  void onWhatAWriteCauses() throws RuleException {
    var compiled =
        RuleCompiler.compile(
            "closure", "rule r { when any receives B must be caused by any persists A within 1m }");
    long held = 0;
    for (long seed = 0; seed < 60; seed++) {
      Truth truth = RandomRun.of(seed, Set.of(Twist.NOTES, Twist.WAITS), 1_000, 300);
      var c = new Closure(truth);
      long violations =
          c.receives("B")
              .filter(t -> c.sends("A").filter(c::isPersists).noneMatch(e -> c.causes(e, t)))
              .count();
      var outcome = new Verifier(truth, Duration.ZERO).check(compiled, NOTHING).rules().get(0);
      assertThat(outcome.violations()).as("seed %d", seed).isEqualTo(violations);
      held += outcome.triggers() - violations;
    }
    assertThat(held).isPositive();
  }

  /** Events by their place in a causal order, each with the set of all that lead to it. */
  private static final class Closure {
    private final List<TruthEvent> events = new ArrayList<>();
    private final List<BitSet> edges;
    private final List<BitSet> pasts;
    private final List<BitSet> causes;

    Closure(Truth truth) {
      truth.forEachInCausalOrder(events::add);
      edges = relation((e, f) -> linked(e, f) || sameLane(e, f) || sameEntity(e, f));
      pasts = close(edges, e -> true);
      causes = close(relation((e, f) -> linked(e, f) || opens(e, f)), e -> true);
    }

    private List<BitSet> relation(BiPredicate<Integer, Integer> edge) {
      List<BitSet> sets = new ArrayList<>();
      for (int f = 0; f < events.size(); f++) {
        sets.add(new BitSet());
        for (int e = 0; e < f; e++) {
          sets.get(f).set(e, edge.test(e, f));
        }
      }
      return sets;
    }

    private static List<BitSet> close(List<BitSet> direct, IntPredicate passable) {
      List<BitSet> closed = new ArrayList<>();
      for (BitSet earlier : direct) {
        var all = new BitSet();
        for (int e : earlier.stream().filter(passable).toArray()) {
          all.set(e);
          all.or(closed.get(e));
        }
        closed.add(all);
      }
      return closed;
    }

    private boolean linked(int e, int f) {
      return events.get(f).cause() == events.get(e).id();
    }

    private boolean sameLane(int e, int f) {
      TruthEvent one = events.get(e);
      TruthEvent other = events.get(f);
      return one.lane() >= 0 && one.lane() == other.lane() && one.node().equals(other.node());
    }

    private boolean sameEntity(int e, int f) {
      return events.get(e).kind() == EventKind.STOP
          && events.get(f).kind() == EventKind.START
          && actor(e).startsWith("E/")
          && actor(e).equals(actor(f));
    }

    private boolean opens(int e, int f) {
      return sameLane(e, f)
          && (isHead(e) || isPersists(e))
          && !isHead(f)
          && events.get(e).kind() != EventKind.WAIT
          && IntStream.range(e + 1, f).noneMatch(g -> sameLane(g, f) && isHead(g) && !isRead(g));
    }

    boolean isPersists(int e) {
      TruthEvent event = events.get(e);
      return event.kind() == EventKind.SEND && requireNonNull(event.message()).isPersisted();
    }

    private boolean isRead(int e) {
      return Set.of(EventKind.JOIN, EventKind.WAIT).contains(events.get(e).kind());
    }

    private boolean isHead(int e) {
      return !Set.of(EventKind.SEND, EventKind.FAIL, EventKind.STOP).contains(events.get(e).kind());
    }

    String actor(int e) {
      TruthEvent.Incarnation actor = events.get(e).actor();
      return actor == null ? "" : actor.kind().name() + "/" + actor.id();
    }

    boolean before(int e, int f) {
      return pasts.get(f).get(e);
    }

    boolean causes(int e, int f) {
      return causes.get(f).get(e);
    }

    boolean beforeThroughHub(int e, int f) {
      List<String> allowed = List.of("Hub/0", actor(e), actor(f));
      List<Integer> deadLetters =
          IntStream.range(0, events.size())
              .filter(g -> events.get(g).kind() == EventKind.DEAD_LETTER)
              .boxed()
              .toList();
      IntPredicate passable =
          g ->
              g == e
                  || sameLane(g, e)
                  || sameLane(g, f)
                  || deadLetters.stream().anyMatch(letter -> sameLane(g, letter))
                  || (!actor(g).isEmpty() && allowed.contains(actor(g)));
      return before(e, f) && close(edges, passable).get(f).get(e);
    }

    /** The steps that the event's actor began after the trigger, up to the event. */
    long stepsBetween(int trigger, int event) {
      return IntStream.rangeClosed(0, event)
          .filter(e -> events.get(e).kind() == EventKind.RECEIVE && actor(e).equals(actor(event)))
          .filter(e -> before(trigger, e))
          .count();
    }

    long millis(int e, int f) {
      return (events.get(f).micros() - events.get(e).micros()) / 1_000;
    }

    int field(int e, int field) {
      return Integer.parseInt(events.get(e).values().get(field).toString());
    }

    IntStream sends(String type) {
      return of(type, Set.of(EventKind.SEND, EventKind.ROOT));
    }

    IntStream receives(String type) {
      return of(type, Set.of(EventKind.RECEIVE, EventKind.JOIN, EventKind.WAIT));
    }

    /** The receives of B with the trigger's key. */
    IntStream b(int trigger) {
      return receives("B").filter(e -> field(e, 0) == field(trigger, 0));
    }

    private IntStream of(String type, Set<EventKind> kinds) {
      return IntStream.range(0, events.size())
          .filter(
              e -> {
                var message = events.get(e).message();
                return kinds.contains(events.get(e).kind())
                    && message != null
                    && message.simpleName().equals(type);
              });
    }
  }
}

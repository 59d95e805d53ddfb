package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random runs under rules whose verdicts hang on senders' names and on receives' first effects.
 * Wholly random rules seldom do. {@code -Dwitnesses.cases=N} runs more.
 */
class WitnessesAgreeWithVerifierTest {
  /** It makes events of most records on a path. */
  private static final String MORE_EVENTS =
      "rule r1 { when any receives Base(k: x) must be caused by any sends Base(k: x) within 9s }\n";

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("witnesses.cases", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onARandomRun(long seed) {
    var dice = new Dice(seed, "witnesses");
    List<String> rules = seed % 3 == 0 ? List.of(rule(dice), MORE_EVENTS) : List.of(rule(dice));

    Case.Result result = new Case(seed, Set.of(), dice.pick(1_000, 10_000), 200, rules).run();

    assertThat(result.faults()).as("%s", rules).isEmpty();
  }

  /** Its clauses share their patterns, so that most records on a path are no events. */
  private static String rule(Dice dice) {
    boolean forward = dice.percent(50);
    String order = forward ? "be followed by" : "be preceded by";
    String cause = forward ? "cause" : "be caused by";
    String target = pattern(dice);
    var text = new StringBuilder("rule r0 {\n when " + pattern(dice) + "\n");
    text.append(" must %s %s within 20s\n".formatted(order, target));
    for (String through : List.of("E", "Hub", "W(0)", "Hub(0), E(x)", "Named(1)")) {
      text.append(
          " must %s %s through %s within 20s\n"
              .formatted(dice.pick(order, cause), target, through));
    }
    return text + "}\n";
  }

  private static String pattern(Dice dice) {
    return "any %s %s(k: x)".formatted(dice.pick("sends", "receives"), dice.pick("A", "B", "C"));
  }
}

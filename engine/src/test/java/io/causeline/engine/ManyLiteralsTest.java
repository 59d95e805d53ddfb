package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.rules.RuleException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules that each compare one field with 60 texts, as block lists do. */
class ManyLiteralsTest {
  record Charge(String customer) {}

  private static String blockList(int rule) {
    return IntStream.range(60 * rule, 60 * rule + 60)
        .mapToObj("c == \"C%d\""::formatted)
        .collect(
            joining(
                " or ",
                "rule r%d { never any receives Charge(customer: c) where ".formatted(rule),
                " }\n"));
  }

  private static long megabytesOfFirstCharges(int rules, int kinds) throws RuleException {
    Scene scene =
        new Scene(
            IntStream.range(0, rules).mapToObj(ManyLiteralsTest::blockList).collect(joining()));
    scene.pass(ofSeconds(1));
    for (int kind = 0; kind < kinds; kind++) {
      scene.east.start("Dock" + kind, 1).receives(scene.fromOutside(new Charge("C425")));
      scene.east.start("Dock" + kind, 2).receives(scene.fromOutside(new Charge("D425")));
    }
    long megabytes = Allocation.megabytesOf(() -> scene.pass(ofSeconds(2)));
    assertThat(scene.reports()).hasSize(kinds).allMatch(it -> it.rule().equals("r7"));
    return megabytes;
  }

  @Test
  void theWorkGrowsNoFasterThanTheRules() throws RuleException {
    long few = megabytesOfFirstCharges(10, 1);

    assertThat(megabytesOfFirstCharges(60, 1)).isLessThan(10 * (1 + few));
  }

  @Test
  void itIsNotRepeatedForEachKindOfActor() throws RuleException {
    long one = megabytesOfFirstCharges(30, 1);

    assertThat(megabytesOfFirstCharges(30, 10)).isLessThan(4 * one);
  }
}

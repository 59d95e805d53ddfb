package io.causeline.engine.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessMissesTest {
  private static final long SECOND = 1_000_000;

  private final WitnessMisses misses = new WitnessMisses(20);
  private final Check check;

  WitnessMissesTest() throws RuleException {
    var rule = RuleCompiler.compile("", "rule r { never A fails }").rules().get(0);
    Plan plan = new Plan();
    plan.install(new RuleEdition(1, List.of(new InstalledRule(rule, 1, 1, 0)), List.of()));
    check = plan.checks().get(0);
  }

  @Test
  void rareMissesGiveNoHint() {
    for (int miss = 0; miss < 1_000; miss++) {
      misses.addVisits(500);
      misses.missedPath(check, SECOND);
    }

    assertThat(misses.needsLongPaths(check, SECOND)).isFalse();
  }

  @Test
  void aHintEndsSoonUnlessItIsMissedAgain() {
    missOften(1);
    assertThat(misses.needsLongPaths(check, 10 * SECOND)).isTrue();
    assertThat(misses.needsLongPaths(check, 12 * SECOND)).isFalse();

    missOften(12);
    assertThat(misses.needsLongPaths(check, 90 * SECOND)).isTrue();

    missOften(1_000);
    assertThat(misses.needsLongPaths(check, 1_012 * SECOND)).isFalse();
  }

  private void missOften(long second) {
    for (int miss = 0; miss < 30; miss++) {
      misses.missedPath(check, second * SECOND);
    }
  }
}

package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.PlainJudgeTest.A;
import io.causeline.engine.PlainJudgeTest.C;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** With poor clocks, each event comes while it still lies past the frontier. */
class PutOffVisitTest {
  private final Scene scene =
      new Scene(
          """
          rule r { when any sends A(k: x) must be followed by any sends B(k: x) within 1s }
          rule s { when any sends C(k: x) must be followed by any sends B(k: x) within 1h }""");
  private final Entity dock = scene.east.start("Dock", 1);

  PutOffVisitTest() throws RuleException {}

  @Test
  void aTriggerIsJudgedThoughItsKeyGetsNoMoreNews() {
    passWithPoorClocks(10);
    dock.wakes().sends(new A(7, 1));
    passWithPoorClocks(30);

    assertThat(scene.reports()).hasSize(1);
  }

  @Test
  void aDeadlineIsKeptThoughItsKeyHasNewsInEverySlice() {
    passWithPoorClocks(10);
    dock.wakes().sends(new A(7, 1));
    Instant deadline = scene.now().plus(ofSeconds(1));
    while (!scene.checkedThrough().isAfter(deadline)) {
      dock.wakes().sends(new C(7, 1));
      passWithPoorClocks(1);
    }

    assertThat(scene.reports()).hasSize(1);
  }

  private void passWithPoorClocks(int rounds) {
    for (int round = 0; round < rounds; round++) {
      scene.west.statesClockError(ofMillis(100));
      scene.pass(ofMillis(100));
    }
  }
}

package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import io.causeline.truth.WitnessedLoss;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Machines are lost at seconds 10 and 30, and their witnesses speak at 20 and 40. */
class LostMachinesTest {
  private final Schema schema = new Schema();
  private final MessageType ping = schema.message("Ping", Field.number("flow"));
  private long now = second(0);
  private final TruthLog west = TruthLog.inMemory(0, "west", schema, () -> now);

  @Test
  void onlyFlowsBetweenAWitnessAndTheNextLossAreLater() throws Exception {
    long[][] secondsAndFlows = {{5, 1}, {15, 2}, {21, 2}, {22, 3}, {25, 3}, {26, 4}, {41, 4}};
    for (long[] send : secondsAndFlows) {
      now = second(send[0]);
      west.rootSend(ping, send[1]);
    }
    Outcome outcome = check();

    assertThat(outcome.laterTriggers()).isEqualTo(2);
    assertThat(outcome.laterNeverCheckedShare()).isEqualTo(0.5);
    assertThat(outcome.arrivedToldShare()).isZero();
  }

  @Test
  void aViolationInAMachinesLastMomentIsNotOwed() throws Exception {
    now = second(10) - 1_000;
    west.rootSend(ping, 1);
    Outcome outcome = check();

    assertThat(outcome.violations()).isEqualTo(1);
    assertThat(outcome.arrivedToldShare()).isEqualTo(1);
  }

  @Test
  void eachTenSecondsAreCountedApart() throws Exception {
    for (long at : new long[] {5, 6, 41}) {
      now = second(at);
      west.rootSend(ping, at);
    }

    assertThat(check().periods())
        .containsExactly(
            new Outcome.Period(0, 2, 2, 2, 0, 0, 0), new Outcome.Period(30, 1, 0, 1, 0, 0, 0));
  }

  /** With no report, and a gap up to second 23. */
  private Outcome check() throws Exception {
    west.close();
    var losses =
        List.of(
            new WitnessedLoss("west", second(10), second(20)),
            new WitnessedLoss("east", second(30), second(40)));
    var gap =
        new Gap(
            "g",
            List.of("r"),
            Times.instant(second(0)),
            Times.instant(second(23)),
            "test",
            null,
            null,
            null,
            List.of());
    return new Verifier(new Truth(Truth.of(List.of(west)).nodes(), losses), Duration.ofMillis(1))
        .check(
            RuleCompiler.compile("rules", "show flow rule r { never any sends Ping }"),
            new Claims(List.of(), List.of(gap), List.of(), false));
  }

  private static long second(long number) {
    return 1_800_000_000_000_000L + number * 1_000_000;
  }
}

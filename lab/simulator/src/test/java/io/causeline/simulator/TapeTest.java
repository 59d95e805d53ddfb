package io.causeline.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.recorder.RecorderConfig;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthClock;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Verifier;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TapeTest {
  private static final int NODES = 5;

  private final RuleSet rules = RuleCompiler.compile("rules", RuleFile.REFERENCE.text());
  @TempDir Path folder;

  TapeTest() throws RuleException {}

  @Test
  void threadsRecordTheSameBurstEveryTime() throws IOException {
    Tape one = record("one", 3);
    Tape other = record("other", 3);

    assertThat(one.messagesBySecond().get(1)).isBetween(1_500L, 2_500L);
    assertThat(one.messagesBySecond().get(2)).isBetween(17_000L, 23_000L);
    for (int node = 0; node < NODES; node++) {
      assertThat(one.track(node)).isEqualTo(other.track(node));
    }
  }

  @Test
  void aTapeIsUsedAgainOnlyForTheSameRun() throws IOException {
    assertThat(record("tape", 3)).isEqualTo(record("tape", 3));
    assertThatThrownBy(() -> record("tape", 4)).hasMessageContaining("other options or rules");
  }

  @Test
  void thePlayerGivesVerifyTheWholeTruthAndAClockThatShowsItsTime() throws Exception {
    Tape tape = record("tape", 3);
    Path truth = folder.resolve("truth");
    try (var monitor = new IntakeStub(tape.plan());
        var player = new TapePlayer(tape, 2)) {
      long before = System.nanoTime();
      player.start(name -> RecorderConfig.of(name, monitor.addresses()), truth);

      long sinceStart = TruthClock.local(truth).micros() - Tape.START_MICROS;
      assertThat(sinceStart).isBetween(-1_100_000L, (System.nanoTime() - before) / 1_000 - 900_000);
    }
    Outcome outcome =
        new Verifier(Truth.open(truth), Verifier.DEFAULT_TOLERANCE)
            .check(rules, new Claims(List.of(), List.of(), List.of(), false));
    assertThat(outcome.triggers()).isGreaterThan(tape.messages() / 10);
    // A message that was lost between two threads would break a rule.
    assertThat(outcome.violations()).isZero();
  }

  private Tape record(String name, long seed) throws IOException {
    Load load = new Load(2_000, 2, 0, List.of(), new Load.Burst(10, 1, 1), 1);
    return TapeRecorder.record(
        folder.resolve(name),
        Settings.faultless(seed, NODES, 3_000, load, 2),
        RuleFile.REFERENCE.text(),
        rules.capturePlan(1));
  }
}

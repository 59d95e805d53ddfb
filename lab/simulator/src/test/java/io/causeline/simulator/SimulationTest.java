package io.causeline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.RecorderConfig;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleSet;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthClock;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Verifier;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import io.causeline.workload.Script;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulationTest {
  @TempDir Path truth;

  @Test
  void workersOverSocketsLogExactlyThePlantedBugsEvenWithANodePaused() throws Exception {
    RuleSet rules = RuleCompiler.compile("rules", RuleFile.PAID_RELEASE.text());
    try (IntakeStub monitor = new IntakeStub(rules.capturePlan(1))) {
      Figures figures = run(monitor, new Settings.Fault(4, 0.5, 1));

      Outcome outcome =
          new Verifier(Truth.open(truth), Verifier.DEFAULT_TOLERANCE)
              .check(rules, new Claims(List.of(), List.of(), List.of(), false));
      assertThat(outcome.violations())
          .isPositive()
          .isEqualTo(figures.planted(Script.CONFIRM_AT_STEP_6));
      assertThat(monitor.exited).hasSize(6);
    }
  }

  @Test
  void aKilledNodeSaysNoGoodbyeAndTheRestFinish() throws Exception {
    try (IntakeStub monitor =
        new IntakeStub(RuleCompiler.compile("rules", RuleFile.REFERENCE.text()).capturePlan(1))) {
      run(monitor, Settings.Fault.kill(4, 0.5));

      assertThat(monitor.exited)
          .containsExactlyInAnyOrder("sim-0", "sim-1", "sim-2", "sim-3", "sim-5");
    }
  }

  @Test
  void successorsJoinAfterADeployAndAfterAKilledContainer() throws Exception {
    try (IntakeStub monitor =
        new IntakeStub(RuleCompiler.compile("rules", RuleFile.REFERENCE.text()).capturePlan(1))) {
      run(
          monitor,
          Settings.Fault.kill(4, 0.5),
          new Deaths(true, 0.2),
          List.of(new Settings.Deploy(1, 0.3)));

      assertThat(monitor.exited).contains("sim-1", "sim-6", "sim-7");
    }
  }

  private Figures run(IntakeStub monitor, Settings.Fault fault) throws Exception {
    return run(monitor, fault, Deaths.UNWITNESSED, List.of());
  }

  private Figures run(
      IntakeStub monitor, Settings.Fault fault, Deaths deaths, List<Settings.Deploy> deploys)
      throws Exception {
    Load load = new Load(10_000, 2, 0.05, List.of(Script.CONFIRM_AT_STEP_6), Load.Burst.NONE);
    Settings settings =
        new Settings(
            1,
            6,
            10_000,
            load,
            Loopback.freeAddresses(4),
            List.of(fault),
            0.2,
            deaths,
            deploys,
            false);
    var other = new FutureTask<>(() -> runProcess(settings, 1, monitor));
    new Thread(other).start();
    Figures figures = runProcess(settings, 0, monitor);
    assertThat(other.get().messages()).isEqualTo(figures.messages());
    return figures;
  }

  /** With two workers in each of two processes, messages take every kind of route. */
  private Figures runProcess(Settings settings, int process, IntakeStub monitor) throws Exception {
    return Simulation.run(
        settings,
        new Simulation.Host(
            2 * process,
            2,
            truth,
            name -> RecorderConfig.of(name, monitor.addresses()),
            TruthClock.of(truth),
            Fleet.NONE));
  }
}

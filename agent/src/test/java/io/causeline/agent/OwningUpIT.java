package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.RecordKind;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the agent cannot record exactly, it says, on standard error and to the monitors. */
class OwningUpIT {
  @TempDir Path patches;

  @Test
  void theProbeFindsAHookThatNeverFires() throws Exception {
    Sabotage.inlineHookedMethod(App.classPath(), patches);
    assertUnchecked("hooks that do not fire: [Unbuffer]");
  }

  @Test
  void anUnknownVersion() throws Exception {
    Sabotage.changeVersion(patches);
    assertUnchecked(
        "9.0.0 is not a version", "pekko.version = \"9.0.0\", akka.version = \"9.0.0\"");
  }

  @Test
  void classicRemoting() throws Exception {
    assertUnchecked(
        "classic remoting is not covered",
        "pekko { actor.provider = remote, remote.artery.enabled = off }",
        "akka { actor.provider = remote, remote.artery.enabled = off }",
        // With no transport the system gives up before it opens a socket.
        "pekko.remote.classic.enabled-transports = [], akka.remote.classic.enabled-transports = []");
  }

  @Test
  void stepsDuringTheApplicationsShutdownHookAreRecorded() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "node")), "StartingApp");
      Records records = monitor.records();
      assertThat(records.of(RecordKind.STEP)).anyMatch(s -> Records.idOf(s).contains("lastWords"));
      assertThat(records.losses()).isEmpty();
      assertThat(monitor.transcript("node").headers()).last().matches(BatchHeader::last);
    }
  }

  @Test
  void aBadOptionIsAGapAtTheMonitorsThatTheOtherOptionsName() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "node") + ",spol=x"), "StartingApp");
      assertThat(result.errors()).contains("unknown agent option 'spol=x'");
      assertThat(monitor.records().losses()).anyMatch(loss -> loss.contains("spol=x"));
    }
  }

  @Test
  void aJvmWithNoActorSystemIsNoNode() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      assertThat(App.run(List.of(App.agent(monitor, "tool")), "ToolApp").errors()).isEmpty();
      assertThat(monitor.nodeCount()).isZero();
    }
  }

  private void assertUnchecked(String reason, String... settings) throws Exception {
    String classPath = patches + File.pathSeparator + App.classPath();
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS);
        App app =
            new App(List.of(App.agent(monitor, "node")), classPath, "StartingApp", settings)) {
      assertThat(app.finish().errors()).contains(reason);
      assertThat(monitor.records().losses()).anyMatch(loss -> loss.contains(reason));
      assertThat(monitor.transcript("node").headers())
          .last()
          .matches(batch -> batch.notices().toString().contains(reason), "is still a loss");
    }
  }
}

package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.RecordKind;
import java.io.DataInputStream;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The application behaves the same whatever becomes of the agent or the monitors. */
class HarmlessIT {
  /** Enough, from each of eight senders, to overflow the ring while no monitor takes anything. */
  private static final String MESSAGES = "50000";

  private static final List<String> FACTS = List.of("deliveries", "bytes", "closing");
  private static List<String> unmonitored = List.of();

  @BeforeAll
  static void runWithoutTheAgent() throws Exception {
    App.Result result = App.run(List.of(), "PlainApp", MESSAGES);
    assertThat(result.value("closing")).isEqualTo("[marked]");
    unmonitored = FACTS.stream().map(result::value).toList();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISCARDS", "STALLS"})
  void sameWithAMonitorThat(FakeMonitor.Manner manner) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, manner)) {
      assertSameWith(App.agent(monitor, "plain"));
    }
  }

  @Test
  void sameWithAMonitorThatAcceptsAndNeverReads() throws Exception {
    try (ServerSocket mute = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      assertSameWith(App.agent(App.AGENT, "127.0.0.1:" + mute.getLocalPort(), "plain"));
    }
  }

  @Test
  void sameWithNoMonitor() throws Exception {
    // Bound, so that it stays ours, but not listening.
    try (Socket closed = new Socket()) {
      closed.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String agent = App.agent(App.AGENT, "127.0.0.1:" + closed.getLocalPort(), "plain");
      assertThat(assertSameWith(agent).errors()).contains("no monitor has answered");
    }
  }

  @Test
  void badOptionsAreNamedAndLeaveTheApplicationAlone() throws Exception {
    App.Result result = App.run(List.of("-javaagent:" + App.AGENT + "=monitor=x"), "StartingApp");
    assertThat(result.errors()).contains("not monitored", "unknown agent option 'monitor=x'");
  }

  @Test
  void aPluginWhoseLoaderHidesTheAgentCanSend() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "plugin")), "PluginApp");
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(monitor.records().of(RecordKind.ROOT))
          .anyMatch(it -> it.message().equals("String"));
    }
  }

  @Test
  void java8CanLoadTheEntryClass() throws Exception {
    try (JarFile jar = new JarFile(App.AGENT.toFile())) {
      String entry = jar.getManifest().getMainAttributes().getValue("Premain-Class");
      var in =
          new DataInputStream(jar.getInputStream(jar.getEntry(entry.replace('.', '/') + ".class")));
      in.skipNBytes(6);
      assertThat(in.readUnsignedShort()).as("its major version").isEqualTo(52);
    }
  }

  @Test
  void onAnOldJdkItPrintsOneLineAndLoadsNoOtherClass() throws Exception {
    String classPath = App.AGENT + File.pathSeparator + App.TEST_CLASSES;
    try (App app = new App(List.of("-verbose:class"), classPath, "OldJdkApp")) {
      App.Result result = app.finish();
      assertThat(result.errors().lines().filter(line -> line.contains("causeline")))
          .singleElement()
          .asString()
          .contains("not monitored", "needs JDK 17");
      assertThat(result.output()).filteredOn(line -> line.contains(" io.causeline.")).hasSize(1);
    }
  }

  @Test
  void theProbeWritesNothingToTheApplicationsLog() throws Exception {
    String verbose = "-Dorg.slf4j.simpleLogger.defaultLogLevel=trace";
    String classPath =
        String.join(
            File.pathSeparator,
            App.buildJar("slf4j-api"),
            App.buildJar("slf4j-simple"),
            App.classPath());
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.DISCARDS);
        App app = new App(List.of(verbose, App.agent(monitor, "node")), classPath, "StartingApp")) {
      assertThat(app.finish().errors()).contains("Slf4jLogger started").doesNotContain("causeline");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LocalApp", "ClusterApp"})
  void anErrorInEveryHookIsOnlyALoss(String main, @TempDir Path folder) throws Exception {
    App.assumePlayed(main);
    Path broken = Sabotage.agentWhoseHooksThrow(folder);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      // The application exits cleanly only if each of its scenarios gets all of its messages.
      App.Result result = App.run(List.of(App.agent(broken, monitor.address(), "broken")), main);
      assertThat(result.log()).isNotEmpty();
      assertThat(monitor.records().losses()).anyMatch(loss -> loss.contains("NoSuchMethodError"));
    }
  }

  private static App.Result assertSameWith(String agent) throws Exception {
    App.Result result = App.run(List.of(agent), "PlainApp", MESSAGES);
    assertThat(FACTS.stream().map(result::value)).isEqualTo(unmonitored);
    return result;
  }
}

package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.ApiClient;
import io.causeline.api.Status;
import io.causeline.api.Switch;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.Sender;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.wire.DatedPlan;
import io.causeline.wire.Deploy;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.batch.BatchWriter;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends WithMonitors {
  private static final int VOTERS = 5;

  /** Even ids are acknowledged before their release, and odd ones break the rule. */
  private final AtomicLong lastId = new AtomicLong();

  @Test
  void aMonitorThatARecoveryWentWithoutBringsBackItsReportsAndRules() throws IOException {
    ApiClient client = start(3);
    client.applyRules("test.rules", RULES.replace("1h", "1s"));
    monitors.get(0).close();
    copy(ledgerOf(0), folder.resolve("backup"));
    monitors.set(0, Monitor.start(config(0)));
    eventually().until(client::allReady);
    try (Sender sender = Sender.start()) {
      awaitReportOf(open(sender, "dock"), client);
    }
    client.applyRules("test.rules", "rule later { never any sends Other }");
    client.setSwitch(new Switch(Switch.Scope.RULE, "later"), false);
    List<Long> reported = reportedIds(client).toList();
    monitors.forEach(Monitor::close);
    for (int at = 0; at < 2; at++) {
      Files.move(config(at).dir(), folder.resolve("lost-" + at));
    }
    copy(folder.resolve("backup"), ledgerOf(0));
    for (int at = 0; at < 2; at++) {
      monitors.set(at, Monitor.start(config(at)));
    }
    List<String> away = List.of(addresses.get(2).toString());
    eventually().until(() -> !client.recoverWithout(away).isEmpty());
    eventually().until(() -> client.readyMonitors().size() == 2);
    assertThat(client.reports()).isEmpty();
    eventually()
        .until(
            () -> client.audit(null, Long.MAX_VALUE, 1).get(0).action().equals("monitors recover"));
    assertThat(client.audit(null, Long.MAX_VALUE, 9))
        .map(it -> it.action() + " " + it.detail())
        .containsOnlyOnce("monitors recover without " + away.get(0));

    monitors.set(2, Monitor.start(config(2)));

    eventually().untilAsserted(() -> assertThat(reportedIds(client)).containsAll(reported));
    assertThat(client.rules().text()).contains("later");
    eventually()
        .until(
            () ->
                client.gaps().stream()
                    .anyMatch(it -> it.cause() == Cause.RULE_OFF && it.to() != null));
  }

  @Test
  void agentsAndAMonitorThatRanOnTakeTheRestoredState() throws IOException {
    ApiClient client = start(VOTERS + 1);
    client.applyRules("test.rules", RULES.replace("1h", "1s"));
    try (Sender sender = Sender.start()) {
      Recorder older = open(sender, "older");

      monitors.get(0).close();
      copy(ledgerOf(0), folder.resolve("backup"));
      monitors.set(0, Monitor.start(config(0)));
      eventually().until(client::allReady);
      client.applyRules("test.rules", "rule lost { never any sends Other }");
      Recorder newer = open(sender, "newer");
      Instant lost = Instant.now();

      for (int at = 0; at < VOTERS; at++) {
        monitors.get(at).close();
      }
      for (int at = 0; at < VOTERS; at++) {
        Files.move(config(at).dir(), folder.resolve("lost-" + at));
      }
      copy(folder.resolve("backup"), ledgerOf(0));
      for (int at = 0; at < VOTERS; at++) {
        monitors.set(at, Monitor.start(config(at)));
      }
      eventually().until(() -> !client.recoverWithout(List.of()).isEmpty());
      eventually().until(client::allReady);

      awaitReportOf(older, client);
      awaitReportOf(newer, client);
      eventually()
          .until(
              () ->
                  client.status().monitors().stream()
                      .allMatch(it -> it.state().equals("checking")));
      assertThat(reportedIds(client)).allMatch(id -> id % 2 == 1);
      eventually()
          .untilAsserted(
              () ->
                  assertThat(client.status().nodes())
                      .extracting(node -> node.name() + " " + node.state())
                      .containsExactlyInAnyOrder("older gone", "older live", "newer live"));
      List<Status.Node> runs =
          client.status().nodes().stream().filter(node -> node.name().equals("older")).toList();
      assertThat(runs.get(0).since())
          .as("the old node's end, which must leave no time in which neither is waited for")
          .isAfterOrEqualTo(runs.get(1).since());
      assertThat(client.gaps())
          .anyMatch(
              gap ->
                  gap.reason().contains("recovered")
                      && gap.nodes() == null
                      && gap.from().isBefore(lost)
                      && gap.to() != null
                      && gap.to().isAfter(lost));
      assertThat(client.gaps())
          .filteredOn(gap -> gap.reason().contains("before it reached a monitor"))
          .as("the gaps of the nodes that joined anew")
          .isNotEmpty()
          .allMatch(gap -> gap.from().isAfter(lost));

      assertThat(client.status().warning()).contains("nodes all-back");
      client.allNodesAreBack();
      eventually().until(() -> !String.valueOf(client.status().warning()).contains("all-back"));
    }
  }

  @ParameterizedTest(name = "it joined after the backup: {0}")
  @ValueSource(booleans = {false, true})
  void whatANodeHasSpooledIsChecked(boolean isNewer) throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", RULES.replace("1h", "1s"));
    if (isNewer) {
      monitors.get(0).close();
      copy(ledgerOf(0), folder.resolve("backup"));
      monitors.set(0, Monitor.start(config(0)));
    }
    try (Sender sender = Sender.start()) {
      Recorder recorder = open(sender, "app");
      recorder.watchesPeers();
      // By then a batch has listed its peers.
      Instant aWindowLater = Instant.now().plusSeconds(7);
      awaitReportOf(recorder, client);
      eventually().until(() -> Instant.now().isAfter(aWindowLater));
      monitors.get(0).close();
      if (!isNewer) {
        copy(ledgerOf(0), folder.resolve("backup"));
      }
      Files.move(config(0).dir(), folder.resolve("lost"));
      long beforeTheLoss = lastId.get();
      runTwoFlows(recorder);

      copy(folder.resolve("backup"), ledgerOf(0));
      monitors.set(0, Monitor.start(config(0)));
      eventually().until(() -> !client.recoverWithout(List.of()).isEmpty());

      eventually().until(() -> reportedIds(client).anyMatch(id -> id > beforeTheLoss));
      awaitReportOf(recorder, client);
      assertThat(reportedIds(client)).contains(beforeTheLoss + 1).allMatch(id -> id % 2 == 1);
      assertThat(client.gaps())
          .filteredOn(gap -> gap.reason().contains("recovered"))
          .isNotEmpty()
          .allMatch(gap -> gap.checkedLate().isEmpty());
    }
  }

  record Banned(long id) {}

  @Test
  void soIsItBesideANewerPeerThatHasEndedAndSoIsThatOnesSpoolOnceItIsFound() throws IOException {
    ApiClient client = start(1);
    String banned = "rule banned { never any sends Banned(id: s) }";
    client.applyRules(
        "test.rules", RULES.replace("1h", "1s").replace("receives", "sends") + banned);
    monitors.get(0).close();
    copy(ledgerOf(0), folder.resolve("backup"));
    monitors.set(0, Monitor.start(config(0)));
    try (Sender sender = Sender.start()) {
      Recorder running = open(sender, "running");
      Recorder ended = open(sender, configOf("ended").withFiles(null, folder.resolve("spool")));
      List.of(running, ended).forEach(Recorder::watchesPeers);
      running.associated(ended.nodeId());
      ended.associated(running.nodeId());
      awaitReportOf(running, client);
      monitors.get(0).close();
      Files.move(config(0).dir(), folder.resolve("lost"));
      // By then both spools reach a window back from a list of peers.
      Instant later = Instant.now().plusSeconds(7);
      eventually().until(() -> Instant.now().isAfter(later));
      long beforeTheLoss = lastId.get();
      runTwoFlows(ended, running);
      running.root(new Context(), "main", new Banned(-1));
      ended.close();

      copy(folder.resolve("backup"), ledgerOf(0));
      monitors.set(0, Monitor.start(config(0)));
      eventually().until(() -> !client.recoverWithout(List.of()).isEmpty());
      eventually().until(() -> reportedIds(client).anyMatch(id -> id == -1));
      assertThat(reportedIds(client)).containsExactly(-1L);

      open(sender, configOf("finder").withFiles(null, folder.resolve("spool")));
      eventually().until(() -> reportedIds(client).anyMatch(id -> id > beforeTheLoss));
      awaitReportOf(running, client);
      assertThat(reportedIds(client)).contains(beforeTheLoss + 1).allMatch(id -> id % 2 != 0);
      assertThat(client.status().nodes()).noneMatch(node -> node.name().startsWith("unknown"));
    }
  }

  @Test
  void anAgentDropsItsPlanIfEveryDiskWasSetBackTogether() throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", RULES.replace("1h", "1s"));
    try (Sender sender = Sender.start()) {
      Recorder recorder = open(sender, "app");
      monitors.get(0).close();
      copy(config(0).dir(), folder.resolve("backup"));
      monitors.set(0, Monitor.start(config(0)));
      eventually()
          .until(
              () -> client.applyRules("test.rules", "rule lost { never any sends Ack }") != null);
      eventually()
          .until(
              () -> {
                runTwoFlows(recorder);
                return !client.reports().isEmpty();
              });

      monitors.get(0).close();
      Files.move(config(0).dir(), folder.resolve("lost"));
      copy(folder.resolve("backup"), config(0).dir());
      monitors.set(0, Monitor.start(config(0)));

      awaitReportOf(recorder, client);
      assertThat(reportedIds(client)).allMatch(id -> id % 2 == 1);
    }
  }

  @Test
  void aBackupOfAnEarlierReleaseIsKnownByItsEmptyDataFolder() throws IOException {
    ApiClient client = start(1);
    monitors.get(0).close();
    copy(ledgerOf(0), folder.resolve("backup"));
    Files.delete(folder.resolve("backup/paired"));
    Files.move(config(0).dir(), folder.resolve("lost"));
    copy(folder.resolve("backup"), ledgerOf(0));

    monitors.set(0, Monitor.start(config(0)));

    eventually()
        .until(() -> String.valueOf(client.status().problem()).contains("may have been lost"));
  }

  @Test
  void aFolderOfAnEarlierReleaseIsNoBackupForLackOfItsLock() throws IOException {
    ApiClient client = start(1);
    monitors.get(0).close();
    Files.delete(ledgerOf(0).resolve("paired"));
    try (var added = Files.newDirectoryStream(config(0).dir(), "{lock,applied-by-*}")) {
      for (Path file : added) {
        Files.delete(file);
      }
    }

    monitors.set(0, Monitor.start(config(0)));

    eventually().until(client::allReady);
  }

  @Test
  void aNodeThatTheRosterLacksIsToldToJoinAnew() throws IOException {
    start(1);
    int port = addresses.get(0).agentPort();
    var welcome =
        (AgentMessage.Welcome)
            ask(
                port,
                Access.AGENT,
                AgentMessages.encode(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0)));
    var forgotten =
        new AgentMessage.Hello("other", 2, welcome.cluster(), welcome.node() + 1, 0, 0, 0, 0, 0);

    assertThat(ask(port, Access.AGENT, AgentMessages.encode(forgotten)))
        .isInstanceOfSatisfying(
            AgentMessage.Refused.class,
            it -> assertThat(it.reason()).isEqualTo(AgentMessage.Reason.UNKNOWN_NODE));
  }

  @Test
  void aDeadNodeThatARollbackHasLostIsAGapSinceThen() throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", RULES);
    monitors.get(0).close();
    copy(config(0).dir(), folder.resolve("backup"));
    Instant longEnoughForAnOutage = Instant.now().plusSeconds(3);
    monitors.set(0, Monitor.start(config(0)));
    var welcome =
        (AgentMessage.Welcome) answerTo(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0));
    eventually().until(() -> Instant.now().isAfter(longEnoughForAnOutage));
    monitors.get(0).close();
    Files.move(config(0).dir(), folder.resolve("lost"));
    copy(folder.resolve("backup"), config(0).dir());
    Instant rolledBack = Instant.now();
    monitors.set(0, Monitor.start(config(0)));

    var found = new AgentMessage.Hello("app", 1, welcome.cluster(), welcome.node(), 0, 0, 0, 0, 0);
    assertThat(answerTo(found)).isInstanceOf(AgentMessage.Refused.class);

    eventually()
        .untilAsserted(
            () ->
                assertThat(client.gaps())
                    .anyMatch(
                        gap ->
                            List.of("app").equals(gap.nodes()) && gap.from().isBefore(rolledBack)));
  }

  @Test
  void aNodeThatWasDeclaredGoneGetsAGapOnlyIfItsRemainsShowThatItRanOn() throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", RULES);
    var welcome =
        (AgentMessage.Welcome) answerTo(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0));
    long end = welcome.joinedAt() + 10;
    bring(welcome, new AgentMessage.Goodbye(-1, false, end));
    for (long lastEvent : new long[] {end - 1, end + 1}) {
      BatchWriter left = new BatchWriter(welcome.node());
      left.notice(new Notice.Loss(lastEvent, lastEvent, Notice.Scope.ALL, LossCause.RING_FULL));
      var batch = new AgentMessage.Batch(left.finish(end + 1000, 0, 1, false));
      bring(welcome, batch, new AgentMessage.Goodbye(0, false, end + 1000));

      assertThat(client.gaps())
          .filteredOn(gap -> gap.reason().contains("declared gone"))
          .hasSize(lastEvent > end ? 1 : 0);
    }

    var again =
        (AgentMessage.Welcome) answerTo(new AgentMessage.Hello("app", 2, 0, 0, 0, 0, 0, 0, 1));
    assertThat(client.gaps())
        .filteredOn(gap -> gap.reason().contains("declared gone") && gap.nodes() == null)
        .as("once the JVM itself is back")
        .map(Gap::to)
        .containsExactly(Times.instant(again.joinedAt()));
  }

  /** Speaks as a finder, until the monitor hangs up. */
  private void bring(AgentMessage.Welcome node, AgentMessage... messages) throws IOException {
    try (Socket finder = connect(addresses.get(0).agentPort(), Access.AGENT)) {
      var hello =
          new AgentMessage.Hello(
              "app", 1, node.cluster(), node.node(), 0, 0, 0, 0, 0, "", 0, true, Deploy.UNKNOWN);
      assertThat(ask(finder, AgentMessages.encode(hello))).isInstanceOf(AgentMessage.Welcome.class);
      for (AgentMessage message : messages) {
        finder.getOutputStream().write(AgentMessages.encode(message));
      }
      finder.getInputStream().readAllBytes();
    }
  }

  private AgentMessage answerTo(AgentMessage.Hello hello) {
    return eventually()
        .until(
            () -> ask(addresses.get(0).agentPort(), Access.AGENT, AgentMessages.encode(hello)),
            answer ->
                !(answer instanceof AgentMessage.Refused refused)
                    || refused.reason() != AgentMessage.Reason.UNAVAILABLE);
  }

  @Test
  void aNodeWithALostPlanOfThePresentNumberIsToldToJoinAnew() throws IOException {
    start(1).applyRules("test.rules", RULES);
    int port = addresses.get(0).agentPort();
    AgentMessage.Welcome welcome;
    DatedPlan present = null;
    try (Socket agent = connect(port, Access.AGENT)) {
      var hello = new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0);
      welcome = (AgentMessage.Welcome) ask(agent, AgentMessages.encode(hello));
      while (present == null || present.plan().version() == 0) {
        if (ask(agent, new byte[0]) instanceof AgentMessage.Plan plan) {
          present = DatedPlan.decode(plan.plan());
        }
      }
    }

    for (long earlier : new long[] {0, 1}) {
      var hello =
          new AgentMessage.Hello(
              "app",
              1,
              welcome.cluster(),
              welcome.node(),
              0,
              0,
              0,
              1,
              0,
              "",
              present.appliedAt() - earlier,
              false,
              Deploy.UNKNOWN);
      assertThat(ask(port, Access.AGENT, AgentMessages.encode(hello)))
          .isInstanceOf(earlier == 0 ? AgentMessage.Welcome.class : AgentMessage.Refused.class);
    }
  }

  private Recorder open(Sender sender, String name) {
    return open(sender, configOf(name));
  }

  private RecorderConfig configOf(String name) {
    return RecorderConfig.of(name, addresses.stream().map(MonitorAddress::toString).toList())
        .withCredentials(credentials(Access.AGENT));
  }

  private Recorder open(Sender sender, RecorderConfig config) {
    Recorder recorder = sender.open(config);
    eventually().until(() -> recorder.nodeId() != 0);
    return recorder;
  }

  private void awaitReportOf(Recorder recorder, ApiClient client) {
    long first = lastId.get();
    eventually()
        .until(
            () -> {
              runTwoFlows(recorder);
              return reportedIds(client).anyMatch(id -> id > first);
            });
  }

  private void runTwoFlows(Recorder recorder) {
    runTwoFlows(recorder, recorder);
  }

  private void runTwoFlows(Recorder payment, Recorder recorder) {
    for (int flow = 0; flow < 2; flow++) {
      long id = lastId.incrementAndGet();
      Object message = id % 2 == 0 ? new Ack(id) : "go";
      Context sent = new Context();
      payment.root(sent, "main", message);
      Context context = new Context();
      recorder.step(context, dock(recorder), message, sent.stampId(), sent.stampBits());
      recorder.send(context, new Release(id));
    }
  }

  private static Stream<Long> reportedIds(ApiClient client) {
    return client.reports().stream().map(report -> (Long) report.bindings().get("s"));
  }

  private Path ledgerOf(int index) {
    return config(index).dir().resolve("ledger");
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to.resolve("..").normalize());
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}

package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.Status;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.Sender;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.RuleCost;
import io.causeline.wire.Origin;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;

class MonitorTest extends WithMonitors {
  @Test
  void reportsAcrossTheLossOfTheLeaderWithNoGap() throws IOException {
    ApiClient client = start(3);
    client.applyRules("test.rules", RULES);
    var config =
        RecorderConfig.of("app", addresses.stream().map(MonitorAddress::toString).toList())
            .withCredentials(credentials(Access.AGENT));
    try (Sender sender = Sender.start()) {
      Recorder recorder = sender.open(config);
      assertThat(recorder.awaitPlan(Duration.ofSeconds(30))).isTrue();
      Context context = new Context();
      ActorState dock = new ActorState("Dock", "1", Object.class, () -> "");
      recorder.start(context, dock, 0, 0);
      for (int id = 1; id <= 100; id++) {
        recorder.root(context, "main", new Ack(id));
        recorder.step(context, dock, new Ack(id), context.stampId(), context.stampBits());
      }
      recorder.send(context, new Release(1001));
      eventually().until(() -> client.reports().size() == 1);

      List<Status.Monitor> members = client.status().monitors();
      IntStream.range(0, 3)
          .filter(at -> members.stream().anyMatch(it -> it.leader() && isAt(it, at)))
          .forEach(at -> monitors.get(at).close());
      IntStream.rangeClosed(1, 100).forEach(id -> recorder.send(context, new Release(id)));
      recorder.send(context, new Release(1002));
      eventually().until(() -> client.reports().size() >= 2);
      recorder.close();
    }

    eventually().until(() -> client.status().nodes().get(0).state().equals("exited"));
    assertThat(client.reports())
        .extracting(Report::bindings)
        .extracting(bindings -> bindings.get("s"))
        .containsExactlyInAnyOrder(1001L, 1002L);
    assertThat(client.gaps()).isEmpty();
  }

  @Test
  void addsUpWhatEachRuleCostsTheMonitors() throws IOException {
    ApiClient client = start(3);
    client.applyRules("test.rules", RULES + "rule unused { never any sends Refund }");
    var config =
        RecorderConfig.of("app", addresses.stream().map(MonitorAddress::toString).toList())
            .withCredentials(credentials(Access.AGENT));
    try (Sender sender = Sender.start()) {
      Recorder recorder = sender.open(config);
      assertThat(recorder.awaitPlan(Duration.ofSeconds(30))).isTrue();
      Context context = new Context();
      ActorState dock = dock(recorder);
      for (int id = 1; id <= 100; id++) {
        recorder.root(context, "main", new Ack(id));
        recorder.step(context, dock, new Ack(id), context.stampId(), context.stampBits());
      }
      recorder.send(context, new Release(1001));

      eventually()
          .untilAsserted(
              () -> {
                Status.Rule paid = client.status().rules().get(0);
                assertThat(paid.cost().questions()).isPositive();
                assertThat(paid.costHere().cpuMicros())
                    .isPositive()
                    .isLessThan(paid.cost().cpuMicros());
                assertThat(paid.costHere().stateBytes())
                    .isPositive()
                    .isLessThan(paid.cost().stateBytes());
              });
    }
    assertThat(client.status().rules().get(1).cost()).isEqualTo(RuleCost.NONE);
  }

  @Test
  void aNodeWithAnotherHashKeyIsAGapAndNeverAReport() throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", "hash field id\n" + RULES);
    try (Sender sender = Sender.start()) {
      Recorder first = openWithKey(sender, "first", "the key of the cluster");
      Recorder same = openWithKey(sender, "same", "the key of the cluster");
      Recorder other = openWithKey(sender, "other", "a key from somewhere else");
      Context acked = new Context();
      first.root(acked, "main", new Ack(1));
      first.step(acked, dock(first), new Ack(1), acked.stampId(), acked.stampBits());
      release(first, acked, other, 1);
      release(first, acked, same, 1);
      release(first, acked, same, 2);
      eventually().until(() -> !client.reports().isEmpty() && !client.gaps().isEmpty());
    }

    assertThat(client.reports()).as("for 2, which was never acknowledged").hasSize(1);
    assertThat(client.gaps())
        .extracting(Gap::reason)
        .containsExactly("Release has no readable field id");
  }

  @Test
  void anErrorEndsWithItsPatternThoughAnotherClauseIsKept() throws IOException {
    ApiClient client = start(1);
    String rule =
        """
        rule paid {
          when Dock sends Release(id: s)
          must be preceded by Dock receives Ack(%s: s) within 2s
          must not be preceded by Dock sends Release(kept: s) within 2s
        }
        """;
    client.applyRules("test.rules", rule.formatted("misspelt"));
    try (Sender sender = Sender.start()) {
      Recorder recorder = openWithKey(sender, "app", "the key of the cluster");
      Context context = new Context();
      recorder.root(context, "main", new Ack(1));
      recorder.step(context, dock(recorder), new Ack(1), context.stampId(), context.stampBits());
      recorder.send(context, new Release(1));
      eventually().until(() -> client.status().rules().get(0).counts().errors().size() == 2);
    }

    client.applyRules("test.rules", rule.formatted("id"));

    eventually()
        .untilAsserted(
            () ->
                assertThat(client.status().rules().get(0).counts().errors())
                    .singleElement()
                    .asString()
                    .startsWith("Release has no readable field kept"));
  }

  private Recorder openWithKey(Sender sender, String name, String key) throws IOException {
    Path file = Files.writeString(folder.resolve(name + ".key"), key);
    String options = "name=%s,monitors=%s,credentials=%s,hash-key=%s";
    Recorder recorder =
        sender.open(
            RecorderConfig.parse(
                options.formatted(name, addresses.get(0), credentials(Access.AGENT), file)));
    assertThat(recorder.awaitPlan(Duration.ofSeconds(30))).isTrue();
    return recorder;
  }

  private static void release(Recorder from, Context cause, Recorder recorder, int id) {
    from.send(cause, "go");
    Context context = new Context();
    recorder.step(context, dock(recorder), "go", cause.stampId(), cause.stampBits());
    recorder.send(context, new Release(id));
  }

  @Test
  void aSessionFromBeforeTheAuthorityWasReplacedAdmitsNoOne() throws Exception {
    ApiClient oldAdmin = start(1);
    oldAdmin.applyRules("test.rules", RULES);
    MonitorAddress address = addresses.get(0);
    SSLSocketFactory oldAgent =
        Credentials.load(credentials(Access.AGENT)).context().getSocketFactory();
    byte[] ack = AgentMessages.encode(new AgentMessage.Ack(1));
    try (Socket first = oldAgent.createSocket(address.host(), address.agentPort())) {
      assertThat(ask(first, ack)).isInstanceOf(AgentMessage.Refused.class);
    }

    TestCredentials.issue(folder);

    assertThatThrownBy(oldAdmin::clearRules).isInstanceOf(Refusal.class);
    try (Socket resumed = oldAgent.createSocket(address.host(), address.agentPort())) {
      assertThatIOException().isThrownBy(() -> ask(resumed, ack));
    }
  }

  @Test
  void openConnectionsEndWhenTheAuthorityIsReplaced() throws Exception {
    start(1);
    String api = addresses.get(0).member().httpAddress();
    try (Socket agent = connect(addresses.get(0).agentPort(), Access.AGENT);
        Socket stream = connect(Integer.parseInt(api.replaceAll(".*:", "")), Access.READER)) {
      ask(agent, AgentMessages.encode(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0)));
      String request =
          "GET /api/v1/stream HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      stream.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      assertThat(stream.getInputStream().readNBytes(12)).asString().endsWith("200");

      TestCredentials.issue(folder);

      byte[] ping = AgentMessages.encode(new AgentMessage.Ping(1));
      eventually().until(() -> catchIOException(() -> ask(agent, ping)) != null);
      eventually().until(() -> stream.getInputStream().read(new byte[1024]) < 0);
    }
  }

  @Test
  void anAgentOfANewAuthorityGetsInWithNoRestart() throws Exception {
    start(1);

    TestCredentials.issue(folder);

    try (Socket agent = connect(addresses.get(0).agentPort(), Access.AGENT)) {
      assertThat(ask(agent, AgentMessages.encode(new AgentMessage.Ack(1))))
          .isInstanceOf(AgentMessage.Refused.class);
    }
  }

  @Test
  void aConnectedAgentHearsOfANewMonitor() throws IOException {
    ApiClient client = start(1);
    try (Socket agent = connect(addresses.get(0).agentPort(), Access.AGENT)) {
      AgentMessage message =
          ask(agent, AgentMessages.encode(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0)));
      client.addMonitor(unusedAddress().toString());
      while (!(message instanceof AgentMessage.Members)) {
        message = ask(agent, new byte[0]);
      }
      assertThat(((AgentMessage.Members) message).monitors()).hasSize(2);
    }
  }

  @Test
  void anAgentOfAnotherProtocolIsRefusedUnderAGap() throws IOException {
    ApiClient client = start(1);
    client.applyRules("test.rules", RULES);
    byte[] hello = AgentMessages.encode(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0));
    hello[10] = 3; // The protocol of 0.3.0 to 0.7.0.

    eventually()
        .until(
            () ->
                ask(addresses.get(0).agentPort(), Access.AGENT, hello)
                        instanceof AgentMessage.Refused
                    && !client.gaps().isEmpty());
    assertThat(client.gaps()).anyMatch(gap -> gap.reason().contains("speaks protocol 3"));
  }

  @Test
  void garbageAndWrongRolesAreCountedAndTurnedAway() throws Exception {
    ApiClient client = start(1);
    MonitorAddress address = addresses.get(0);
    byte[] garbage = "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8);
    byte[] hello = AgentMessages.encode(new AgentMessage.Hello("app", 1, 0, 0, 0, 0, 0, 0, 0));

    assertThatIOException().isThrownBy(() -> ask(address.agentPort(), Access.READER, hello));
    assertThatIOException().isThrownBy(() -> ask(address.peerPort(), Access.AGENT, hello));
    assertThatIOException().isThrownBy(() -> ask(address.agentPort(), Access.AGENT, garbage));
    assertThatIOException().isThrownBy(() -> ask(address.peerPort(), Access.MONITOR, hello));
    try (Socket plain = new Socket(address.host(), address.agentPort())) {
      assertThatIOException().isThrownBy(() -> ask(plain, hello));
    }
    try (SSLSocket older = connect(address.agentPort(), Access.AGENT)) {
      older.setEnabledProtocols(new String[] {"TLSv1.2"});
      assertThatIOException().isThrownBy(() -> ask(older, hello));
    }
    assertThat(
            ask(address.agentPort(), Access.AGENT, AgentMessages.encode(new AgentMessage.Ack(1))))
        .isEqualTo(new AgentMessage.Refused(AgentMessage.Reason.REJECTED, "did not expect Ack"));

    assertThat(ask(address.agentPort(), Access.AGENT, hello))
        .isInstanceOf(AgentMessage.Welcome.class);
    Status status = client.status();
    assertThat(status.nodes()).hasSize(1);
    assertThat(status.monitors().get(0).figures()).containsEntry("badConnectionsTotal", 7L);
    assertThat(status.monitors().get(0).figures())
        .containsKeys("diskFreeBytes", "certificateSecondsLeft");
    assertThat(status.monitors())
        .extracting(Status.Monitor::release)
        .containsOnly(io.causeline.wire.Release.NAME);

    // Nobody who trusts only the new authority would get an answer from the old certificate.
    TestCredentials.issue(folder);
    assertThat(ask(address.agentPort(), Access.AGENT, hello))
        .isInstanceOf(AgentMessage.Welcome.class);
    assertThat(
            new ApiClient(
                    List.of(address.member().httpAddress()),
                    Credentials.load(credentials(Access.READER)))
                .status()
                .nodes())
        .hasSize(1);
    assertThatIOException()
        .isThrownBy(() -> Monitor.start(config(0)))
        .withMessageContaining("another monitor is using");
    assertThatAWitnessCanOnlyEndNodes(address);
  }

  private void assertThatAWitnessCanOnlyEndNodes(MonitorAddress address) throws IOException {
    var witness =
        new ApiClient(
            List.of(address.member().httpAddress()), Credentials.load(credentials(Access.WITNESS)));
    assertThat(witness.status().nodes()).hasSize(1);
    witness.noteEnd(999, Origin.SeenEnd.CONTAINER);
    assertThatThrownBy(() -> witness.runGone(999)).hasMessageContaining("no node has the id");
    assertThatThrownBy(() -> witness.report("0")).hasMessageContaining("a witness's credential");
    assertThatThrownBy(() -> witness.deleteReports(List.of("0")))
        .hasMessageContaining("a witness's credential");
  }

  private boolean isAt(Status.Monitor monitor, int index) {
    return monitor.name().equals(addresses.get(index).toString());
  }
}

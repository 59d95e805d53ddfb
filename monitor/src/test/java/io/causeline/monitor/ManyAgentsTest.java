package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.ApiClient;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.Sender;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Monitors with enough agents to use their sockets in rounds. */
class ManyAgentsTest extends WithMonitors {
  @Test
  void aChainThroughEveryNodeIsReportedWhileTheThreadsSleepBetweenRounds() throws IOException {
    ApiClient client = start(2);
    client.applyRules("test.rules", RULES);
    List<String> names = addresses.stream().map(MonitorAddress::toString).toList();
    try (Sender sender = Sender.start()) {
      List<Recorder> nodes =
          IntStream.range(0, 20)
              .mapToObj(at -> RecorderConfig.of("app-" + at, names))
              .map(config -> sender.open(config.withCredentials(credentials(Access.AGENT))))
              .toList();
      assertThat(nodes).allMatch(node -> node.awaitPlan(Duration.ofSeconds(30)));
      eventually().until(ManyAgentsTest::aNetworkThreadSleeps);

      Context context = new Context();
      nodes.get(0).root(context, "main", new Ack(1));
      for (Recorder node : nodes) {
        Context next = new Context();
        node.step(next, dock(node), new Ack(1), context.stampId(), context.stampBits());
        node.send(next, node == nodes.get(19) ? new Release(2) : new Ack(1));
        context = next;
      }
      eventually().until(() -> !client.reports().isEmpty());
    }

    assertThat(client.reports())
        .singleElement()
        .satisfies(
            report ->
                assertThat(report.events().stream().map(event -> event.node()).distinct())
                    .hasSize(20));
  }

  /** One that watches its sockets counts as running. */
  private static boolean aNetworkThreadSleeps() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("causeline-network-in"))
        .anyMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING);
  }
}

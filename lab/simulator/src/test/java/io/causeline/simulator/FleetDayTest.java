package io.causeline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript;
import io.causeline.rules.RuleCompiler;
import io.causeline.wire.CapturePlan;
import io.causeline.workload.Hardships;
import io.causeline.workload.Kind;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import io.causeline.workload.World;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FleetDayTest {
  private static final Load LOAD =
      new Load(2_000, 1, 0, List.of(), Load.Burst.NONE).with(new Hardships(false, 0, true, true));

  @Test
  void tenMinutesHaveADaysFaults() {
    var day = new FleetDay(1, 1000, 600, FleetDay.LOST_MACHINES);

    assertThat(day.deploys()).map(Settings.Deploy::node).doesNotHaveDuplicates().hasSize(1000);
    assertThat(day.faults()).filteredOn(fault -> !fault.isKill()).hasSize(10);
    assertThat(day.faults()).filteredOn(it -> new Deaths(true, 2).equals(it.death())).hasSize(30);
    assertThat(day.faults()).filteredOn(it -> new Deaths(false, 30).equals(it.death())).hasSize(3);
  }

  @Test
  void agentsSeeIdsAsText() throws Exception {
    CapturePlan plan = RuleCompiler.compile("rules", RuleFile.TEAMS.text()).capturePlan(1);
    var transcript = new Transcript();
    new VirtualRun(1, 1, LOAD, plan, transcript::add).runTo(1);

    assertThat(transcript.entries())
        .filteredOn(it -> it.role().kind().equals("Payment") && it.fields().containsKey("shipment"))
        .isNotEmpty()
        .allMatch(it -> it.actorId().length() > 28)
        .allMatch(it -> it.actorId().equals(it.fields().get("shipment")));
  }

  @Test
  void hopsHaveAHeavyTail() {
    var world = new World(1, LOAD, 1000);
    long[] hops =
        LongStream.range(0, 10_000).map(id -> world.hopMs(3, Kind.TRUCK, id)).sorted().toArray();

    assertThat(hops[5_000]).isBetween(1L, 2L);
    assertThat(hops[9_900]).isBetween(70L, 130L);
    assertThat(hops[9_999]).isEqualTo(400);
  }

  @Test
  void aSlowLinkDelaysBothWays() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var link = new SlowLink(Duration.ofMillis(200));
        var client = new Socket()) {
      client.connect(link.entranceFor((InetSocketAddress) server.getLocalSocketAddress()));
      try (Socket served = server.accept()) {
        long began = System.nanoTime();
        client.getOutputStream().write(7);
        served.getOutputStream().write(served.getInputStream().read());

        assertThat(client.getInputStream().read()).isEqualTo(7);
        assertThat(System.nanoTime() - began).isGreaterThan(190_000_000);
      }
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }
}

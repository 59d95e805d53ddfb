package io.causeline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.truth.Cursor;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FleetTest {
  @TempDir Path machines;
  @TempDir Path collected;

  @Test
  void theFewestMachinesAreLeftOutThatMendEveryLink() {
    Map<String, Fitness> tested =
        Map.of(
            "a", new Fitness(100, 0, List.of("sick"), List.of()),
            "b", new Fitness(100, 0, List.of("sick", "slow"), List.of()),
            "sick", new Fitness(100, 0, List.of(), List.of()),
            "slow", new Fitness(20, 0, List.of(), List.of()),
            "walled", new Fitness(100, 0, List.of(), List.of("m1:7400")));

    assertThat(Fitness.unfit(tested)).containsOnlyKeys("sick", "slow", "walled");
  }

  @Test
  @Timeout(60)
  void logsArriveAsTheyGrowAndThatOfALostMachineIsMarked() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (var server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Future<?> collector =
          threads.submit(
              () -> {
                FleetCollector.collect(server, 2, collected, line -> {});
                return null;
              });
      List<Future<FleetMember>> joining =
          Loopback.freeAddresses(2).stream()
              .map(
                  address ->
                      threads.submit(
                          () ->
                              new FleetMember(
                                  "127.0.0.1:" + server.getLocalPort(),
                                  "127.0.0.1:" + address.getPort(),
                                  List.of(),
                                  1_000,
                                  machines)))
              .toList();
      try (FleetMember survivor = joining.get(0).get();
          TruthLog whole = log(0, survivor)) {
        try (FleetMember lost = joining.get(1).get();
            TruthLog cut = log(1, lost)) {
          Path copy = Truth.file(collected, 1);
          while (!Files.exists(copy) || Files.size(copy) < cut.size()) {
            Thread.sleep(10);
          }
          Thread.sleep(200);
        }
        while (survivor.lostProcesses().isEmpty()) {
          Thread.sleep(10);
        }
        FreightTruth.send(whole, TruthLog.NO_LANE, new Message.Book(7));
        survivor.finish();
      }
      collector.get();
    } finally {
      threads.shutdownNow();
    }

    List<NodeLog> logs = Truth.open(collected).nodes();
    assertThat(logs).extracting(NodeLog::isCut).containsExactly(false, true);
    assertThat(logs).extracting(FleetTest::events).containsExactly(200_001, 200_000);
  }

  private TruthLog log(int node, Fleet fleet) throws IOException {
    TruthLog log = TruthLog.create(machines, node, "n" + node, FreightTruth.SCHEMA, () -> 1);
    for (long i = 0; i < 200_000; i++) {
      FreightTruth.send(log, TruthLog.NO_LANE, new Message.Book(i << 20));
    }
    fleet.ship(node, log);
    return log;
  }

  private static int events(NodeLog log) {
    int events = 0;
    for (Cursor cursor = log.cursor(); cursor.next(); ) {
      events++;
    }
    return events;
  }
}

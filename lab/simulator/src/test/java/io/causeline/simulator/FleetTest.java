package io.causeline.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.ArrayList;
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
  private final List<String> addresses = new ArrayList<>();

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
      Future<?> collector = collect(threads, server, 2);
      List<Future<FleetMember>> joining = join(threads, server, 2);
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

  @Test
  @Timeout(60)
  void aMachineThatHoldsUpTheStartIsDroppedAndTheOthersAreTold() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (var server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Future<?> collector = collect(threads, server, 4);
      List<FleetMember> members = new ArrayList<>();
      for (Future<FleetMember> joining : join(threads, server, 4)) {
        members.add(joining.get());
      }
      FleetMember slow = members.remove(0);
      int place = slow.machines().indexOf(addresses.get(0));

      members.get(0).misses(List.of(place));

      for (FleetMember other : members) {
        while (other.lostProcesses().isEmpty()) {
          Thread.sleep(10);
        }
        assertThat(other.lostProcesses()).containsExactly(place);
        other.finish();
      }
      assertThatThrownBy(slow::finish).isInstanceOf(IOException.class);
      collector.get();
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void aWorkerComplainsOnlyOnceNobodyHasAnsweredForLong() {
    List<List<Integer>> complaints = new ArrayList<>();
    var stall = new Stall(complaints::add);

    stall.note(List.of(1, 2), 0);
    stall.note(List.of(2), SECONDS.toNanos(15));
    stall.note(List.of(2), SECONDS.toNanos(30));
    assertThat(complaints).isEmpty();

    stall.note(List.of(2), SECONDS.toNanos(36));
    assertThat(complaints).containsExactly(List.of(2));
  }

  private Future<?> collect(ExecutorService threads, ServerSocket server, int count) {
    return threads.submit(
        () -> {
          FleetCollector.collect(server, count, collected, line -> {});
          return null;
        });
  }

  private List<Future<FleetMember>> join(ExecutorService threads, ServerSocket server, int count)
      throws IOException {
    Loopback.freeAddresses(count).forEach(it -> addresses.add("127.0.0.1:" + it.getPort()));
    String collector = "127.0.0.1:" + server.getLocalPort();
    return addresses.stream()
        .map(it -> threads.submit(() -> new FleetMember(collector, it, List.of(), 1_000, machines)))
        .toList();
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

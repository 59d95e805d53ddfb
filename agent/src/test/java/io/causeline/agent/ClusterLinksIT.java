package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Compares the links of the remote and the sharded scenarios with the application's own log. */
class ClusterLinksIT {
  private static final boolean SHARDS = App.plays("sharding");

  @TestFactory
  Stream<DynamicTest> overTcp() throws Exception {
    return twoSystemsInOneJvm(List.of());
  }

  @TestFactory
  @EnabledIfSystemProperty(
      named = "framework",
      matches = ".+",
      disabledReason = "only agent/matrix fetches Aeron")
  Stream<DynamicTest> overAeron() throws Exception {
    List<String> options = new ArrayList<>(App.setting("remote.artery.transport=aeron-udp"));
    options.addAll(App.setting("remote.artery.advanced.aeron.idle-cpu-level=1"));
    options.addAll(
        List.of("--add-opens=java.base/sun.nio.ch=ALL-UNNAMED", "-Daeron.term.buffer.length=4m"));
    return twoSystemsInOneJvm(options);
  }

  private static Stream<DynamicTest> twoSystemsInOneJvm(List<String> transport) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      List<String> options = new ArrayList<>(transport);
      options.add(App.agent(monitor, "cluster"));
      App.Result result = App.run(options, SHARDS ? "ClusterApp" : "PeersApp");
      Records records = monitor.records();
      List<Notice> said = monitor.transcript("cluster").notices();
      return Stream.concat(
          records.scenarioTests(result.log()),
          Stream.of(
              DynamicTest.dynamicTest("no loss", () -> noLoss(result, records)),
              DynamicTest.dynamicTest("entities", () -> entities(records)),
              DynamicTest.dynamicTest("one cluster", () -> oneCluster(said, records)),
              DynamicTest.dynamicTest("relays", () -> records.assertOnlyApplicationActors())));
    }
  }

  private static void noLoss(App.Result result, Records records) {
    assertThat(result.errors()).doesNotContain("causeline");
    assertThat(records.losses()).isEmpty();
    assertThat(records.withUnknownPast()).isEmpty();
    assertThat(
            records.all().stream()
                .filter(entry -> entry.role().className().matches(".*\\.(stream|remote|io)\\..*"))
                .limit(3))
        .as("Artery's streams and connections")
        .isEmpty();
  }

  /** Each of the two systems has a home of its own, and they name a member in common. */
  private static void oneCluster(List<Notice> said, Records records) {
    Map<Integer, Set<Long>> members = new HashMap<>();
    for (Notice notice : said) {
      if (notice instanceof Notice.Cluster cluster) {
        members.computeIfAbsent(cluster.home(), none -> new HashSet<>()).addAll(cluster.members());
      }
    }
    assertThat(members).hasSize(2);
    List<Set<Long>> both = List.copyOf(members.values());
    assertThat(both.get(0)).containsAnyElementsOf(both.get(1));
    App.assumePlayed("sharding");
    assertThat(records.all())
        .filteredOn(entry -> entry.role().nature() == Role.Nature.ENTITY)
        .isNotEmpty()
        .allMatch(entry -> members.containsKey(entry.role().home()));
  }

  private static void entities(Records records) {
    App.assumePlayed("sharding");
    List<Entry> starts =
        records.of(RecordKind.START).stream()
            .filter(start -> start.actorId().equals("parcel/7"))
            .toList();
    assertThat(starts)
        .hasSizeGreaterThan(1)
        .allSatisfy(
            start -> {
              assertThat(start.role().kind()).isEqualTo("Par cel");
              assertThat(start.role().nature()).isEqualTo(Role.Nature.ENTITY);
              assertThat(start.cause()).isEqualTo(Stamp.NONE);
            });
    assertThat(records.of(RecordKind.STOP).stream().filter(s -> s.actorId().equals("parcel/7")))
        .hasSizeGreaterThanOrEqualTo(starts.size() - 1);
  }
}

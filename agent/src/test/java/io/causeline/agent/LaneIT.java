package io.causeline.agent;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plays the scenes on the general path, on the short one, and changing at random hooks. With {@code
 * -Dlane-percent=0} or {@code 70}, every other test of the agent runs in one of those ways.
 */
class LaneIT {
  @ParameterizedTest
  @CsvSource({"LocalApp, false", "ClusterApp, false", "ClusterApp, true"})
  void eachPathLeavesTheSameRecords(String application, boolean sendsNamed) throws Exception {
    App.assumePlayed(application);
    boolean atOnce = Runtime.getRuntime().availableProcessors() >= 4;
    List<FutureTask<Map<String, Map<String, Long>>>> runs = new ArrayList<>();
    for (int percent : List.of(0, 100, 70)) {
      var run = new FutureTask<>(() -> recordsByScene(application, sendsNamed, percent));
      if (atOnce) {
        new Thread(run).start();
      } else {
        run.run();
      }
      runs.add(run);
    }
    var general = runs.remove(0).get();
    for (var run : runs) {
      // Some scenes go on until something has happened, and so are not the same twice.
      var same = new HashMap<>(run.get());
      same.keySet().retainAll(general.keySet());
      assertThat(same).hasSizeGreaterThan(general.size() * 2 / 3);
      same.forEach((scene, records) -> assertThat(records).isEqualTo(general.get(scene)));
    }
  }

  /** A key is a scene and the length of its log. */
  private static Map<String, Map<String, Long>> recordsByScene(
      String application, boolean sendsNamed, int percent) throws Exception {
    try (FakeMonitor monitor =
        new FakeMonitor(
            sendsNamed ? FakeMonitor.NAMED : FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      List<String> options = List.of(App.lane(percent), App.agent(monitor, "lane"));
      List<App.Logged> log = App.run(options, application).log();
      Records records = monitor.records();
      assertThat(records.losses()).isEmpty();
      Map<String, Map<String, Long>> counts =
          records.all().stream()
              .filter(entry -> entry.message().equals("Note"))
              .collect(
                  groupingBy(
                      entry -> Records.idOf(entry).replaceFirst("/.*", ""),
                      groupingBy(entry -> describe(entry, records), counting())));
      Map<String, Map<String, Long>> byScene = new HashMap<>();
      log.stream()
          .collect(groupingBy(App.Logged::scenario, counting()))
          .forEach(
              (scene, lines) -> {
                records.assertMatch(scene, log);
                byScene.put(scene + " " + lines, counts.getOrDefault(scene, Map.of()));
              });
      return byScene;
    }
  }

  /**
   * It leaves out what depends on timing: threads, a pool's choice, and the numbers of notes and
   * steps.
   */
  private static String describe(Entry entry, Records records) {
    Role role = entry.role();
    return "%s of %s, by a %s %s, for %d causes"
        .formatted(
            entry.kind(),
            Records.idOf(entry).replaceFirst("#.*", ""),
            role.nature(),
            role.className(),
            records.causesOf(entry).size());
  }
}

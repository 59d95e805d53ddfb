package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The records that the agent leaves out change no verdict. Each random program is run with them and
 * without, and must give the same {@link Relations}.
 *
 * <p>The system properties {@code chains} and {@code chains.from} choose the seeds.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LeftOutIT {
  private static final int PROGRAMS = Integer.getInteger("chains", 200);
  private static final int FIRST = Integer.getInteger("chains.from", 0);

  private record Log(Map<String, Set<String>> relations, long callbackRecords) {}

  private Log whole = new Log(Map.of(), 0);

  @BeforeAll
  void runWithNothingLeftOut() throws Exception {
    whole = run(App.AGENT, true);
  }

  @Test
  void theShortLogHasTheRelationsOfTheWholeOne() throws Exception {
    Log usual = run(App.AGENT, false);

    List<String> differences = differences(usual);
    assertThat(differences.stream().limit(3)).as("of %d programs", differences.size()).isEmpty();
    assertThat(usual.callbackRecords).isLessThan(whole.callbackRecords * 9 / 10);
  }

  /** The tests that decide what is left out. All but the first run in the matrix. */
  Stream<String> decisions() {
    return Stream.of(
            "trace/core/Waits#isAllIn",
            "trace/core/Descent#has",
            "trace/core/Completion#covers",
            "trace/core/SetUp#includesAll",
            "trace/core/Continuation#mayDescend",
            "trace/core/Continuation#isEventless")
        .limit(Boolean.getBoolean("full") ? Long.MAX_VALUE : 1);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("decisions")
  void anAgentThatLeavesMoreOutIsCaught(String decision, @TempDir Path folder) throws Exception {
    assertThat(differences(run(AgentWithoutHook.withAlwaysTrue(decision, folder), false)))
        .isNotEmpty();
  }

  /** One text for each program that differs, the shortest first. */
  private List<String> differences(Log other) {
    List<String> differences = new ArrayList<>();
    Set<String> seeds = new TreeSet<>(whole.relations.keySet());
    seeds.retainAll(other.relations.keySet());
    assertThat(seeds).hasSizeGreaterThan(PROGRAMS * 9 / 10);
    for (String seed : seeds) {
      Set<String> lost = new TreeSet<>(whole.relations.getOrDefault(seed, Set.of()));
      Set<String> gained = new TreeSet<>(other.relations.getOrDefault(seed, Set.of()));
      lost.removeIf(gained::remove);
      if (!lost.isEmpty() || !gained.isEmpty()) {
        differences.add("%nlost: %s%ngained: %s".formatted(lost, gained));
      }
    }
    differences.sort(Comparator.comparing(String::length));
    return differences;
  }

  private static Log run(Path agent, boolean recordsAll) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      List<String> options =
          List.of(
              "-Dcauseline.test.records-all=" + recordsAll,
              App.agent(agent, monitor.address(), "chains"));
      App.Result result = App.run(options, "ChainsApp", "" + FIRST, "" + PROGRAMS);
      assertThat(result.errors()).doesNotContain("causeline", "Exception");
      Records records = monitor.records();
      assertThat(records.losses()).isEmpty();
      long ofCallbacks =
          records.all().stream()
              .filter(entry -> entry.message().matches("\\((callback|completion)\\)"))
              .count();
      return new Log(new Relations(records).byProgram(), ofCallbacks);
    }
  }
}

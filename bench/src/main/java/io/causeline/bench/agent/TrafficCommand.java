package io.causeline.bench.agent;

import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the agent sends, and what sending it costs, at an ordinary node's rate. */
@Command(
    name = "agent-traffic",
    description = "Bytes a message to the monitors, and the sender's CPU, at 3,750 a second.")
public final class TrafficCommand implements Callable<Integer> {
  @Option(names = "--runs", description = "Runs for each case.")
  int runs = 3;

  @Option(names = "--seconds", description = "The length of a run.")
  int seconds = 30;

  @Option(names = "--actors", description = "Actors on a node.")
  int actors = 5_000;

  @Mixin Lanes lanes;

  @Override
  public Integer call() throws Exception {
    for (boolean remote : List.of(false, true)) {
      Trial trial = new Trial(remote, actors, 3_750, seconds);
      List<Lanes.Job<Trial.Outcome>> jobs = Collections.nCopies(runs, trial::run);
      print(remote ? "remote" : "local", lanes.run(Trial.cores(remote), jobs));
    }
    return 0;
  }

  private static void print(String name, List<Trial.Outcome> outcomes) {
    System.out.printf(
        "%-6s %s bytes a message, %s%% of a core%n",
        name,
        range(outcomes, Trial.Outcome::bytesPerMessage),
        range(outcomes, outcome -> 100 * outcome.senderShare()));
  }

  private static String range(List<Trial.Outcome> runs, ToDoubleFunction<Trial.Outcome> figure) {
    DoubleSummaryStatistics all = runs.stream().mapToDouble(figure).summaryStatistics();
    return "%.2f to %.2f".formatted(all.getMin(), all.getMax());
  }
}

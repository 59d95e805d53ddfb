package io.causeline.bench.engine;

import io.causeline.rules.RuleException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The engine alone, measured as the Flink and Esper baselines are. */
@Command(
    name = "matcher",
    description = "Rule-relevant events a core-second, on the stream of the Flink baselines.")
public final class MatcherCommand implements Callable<Integer> {
  private static final int WARM_MS = 12_000;
  private static final int MEASURED_MS = 60_000;

  @Override
  public Integer call() throws IOException, RuleException {
    Rig rig = new Rig(DockStream.RULES);
    DockStream stream = new DockStream(rig, WARM_MS + MEASURED_MS);
    stream.play(WARM_MS);

    long messagesBefore = stream.messages;
    long engineBefore = rig.engineNanos;
    long threadBefore = Rig.threadNanos();
    long processBefore = Rig.processNanos();
    stream.play(MEASURED_MS);
    double process = (Rig.processNanos() - processBefore) / 1e9;
    double generator = (Rig.threadNanos() - threadBefore - (rig.engineNanos - engineBefore)) / 1e9;
    long messages = stream.messages - messagesBefore;
    System.out.printf(
        "relevant_per_cpu_s=%.0f without_generator=%.0f cpu_s=%.1f generator_s=%.1f open=%d%n",
        messages / process,
        messages / (process - generator),
        process,
        generator,
        rig.openMatches());

    stream.play(2 * DockStream.LAST_MESSAGE_MS);
    return rig.checkAnswers() ? 0 : 1;
  }
}

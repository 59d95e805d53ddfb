package io.causeline.bench.agent;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The time and memory that an agent adds to each message, callback, ask or task. */
@Command(
    name = "agent-cost",
    description =
        "Time and allocation added to a message and more, beside the OpenTelemetry agent's.")
public final class CostCommand implements Callable<Integer> {
  @Option(names = "--runs", description = "JVMs for each arm.")
  int runs = 7;

  @Option(names = "--jvm", description = "A flag for every JVM, such as -XX:+UseParallelGC.")
  List<String> jvmFlags = new ArrayList<>();

  @Option(names = "--case", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<CostCase> cases = List.of(CostCase.MESSAGE);

  @Option(names = "--arms", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Arm> arms = List.of(Arm.values());

  @Option(names = "--warm-up", description = "Seconds. A JVM is then measured for half as long.")
  int warmUp = 8;

  @Option(names = "--width", description = "Cores for each JVM.")
  int width = Lanes.LOCAL_CORES;

  @Mixin Lanes lanes;

  enum Arm {
    NO_AGENT,
    NO_AGENT_AGAIN,
    CAUSELINE,
    OPEN_TELEMETRY
  }

  private record Run(Arm arm, double nanos, double bytes, double senderNanos, boolean shed) {}

  @Override
  public Integer call() throws Exception {
    for (CostCase work : cases) {
      measure(work);
    }
    return 0;
  }

  private void measure(CostCase work) throws Exception {
    List<Lanes.Job<Run>> jobs = new ArrayList<>();
    for (Arm arm : arms) {
      jobs.addAll(Collections.nCopies(runs, cores -> run(work, arm, cores)));
    }
    Collections.shuffle(jobs);
    List<Run> results = lanes.run(width, jobs);
    double baseline = Statistics.median(of(results, Arm.NO_AGENT, Run::nanos));
    System.out.printf("%-15s    ns each (range)    added  bytes allocated  sender ns%n", work);
    for (Arm arm : arms) {
      double[] nanos = of(results, arm, Run::nanos);
      System.out.printf(
          "%-15s %6.1f (%4.0f to %4.0f) %+7.1f %16.1f %10.0f%n",
          arm,
          Statistics.median(nanos),
          Arrays.stream(nanos).min().orElseThrow(),
          Arrays.stream(nanos).max().orElseThrow(),
          Statistics.median(nanos) - baseline,
          Statistics.median(of(results, arm, Run::bytes)),
          Statistics.median(of(results, arm, Run::senderNanos)));
    }
    long shed = results.stream().filter(Run::shed).count();
    System.out.println(shed + " of " + runs + " runs did not ship every record");
  }

  private Run run(CostCase work, Arm arm, Jvm.Cores cores) throws Exception {
    try (Sink sink = new Sink()) {
      List<String> flags = new ArrayList<>(jvmFlags);
      if (arm == Arm.CAUSELINE) {
        flags.add(Jvm.causeline(sink));
      } else if (arm == Arm.OPEN_TELEMETRY) {
        flags.addAll(Jvm.openTelemetry());
      }
      try (Jvm jvm = new Jvm(cores, flags, Saturation.class, work, warmUp)) {
        jvm.await("measuring");
        sink.resetCounts();
        double[] result = jvm.await("result");
        boolean complete = sink.losses.get() == 0 && sink.records.get() >= result[0] * work.records;
        return new Run(arm, result[1], result[2], result[3], arm == Arm.CAUSELINE && !complete);
      }
    }
  }

  private static double[] of(List<Run> results, Arm arm, ToDoubleFunction<Run> figure) {
    return results.stream().filter(run -> run.arm() == arm).mapToDouble(figure).toArray();
  }
}

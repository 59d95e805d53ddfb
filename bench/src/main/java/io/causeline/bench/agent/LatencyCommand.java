package io.causeline.bench.agent;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.causeline.bench.agent.Trial.Treatment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * How the agent changes an application's p99. Each run adds a line to a file: its case, then for
 * each window the p50 and p99 without the treatment and with it. A pair of separate runs is one
 * window.
 */
@Command(
    name = "agent-p99",
    description = "The application's p99 with the agent and without, with controls.")
public final class LatencyCommand implements Callable<Integer> {
  private static final int FIGURES_PER_WINDOW = 4;

  @Option(names = "--rounds", description = "A round is a paired run and two separate runs a case.")
  int rounds = 20;

  @Option(names = "--paired-seconds", description = "The length of a paired run.")
  int pairedSeconds = 30;

  @Option(names = "--separate-seconds", description = "The length of a separate run.")
  int separateSeconds = 10;

  @Option(names = "--only", description = "A regular expression for the cases to run.")
  String only = ".*";

  @Option(names = "--results", description = "Add to this file's runs, and report on them all.")
  @Nullable Path results;

  @Option(names = "--jvm", description = "A flag for every JVM, such as -DwarmUpSeconds=20.")
  List<String> jvmFlags = new ArrayList<>();

  @Mixin Lanes lanes;

  private record Case(String name, Trial trial) {}

  @Override
  public Integer call() throws Exception {
    Path file = results != null ? results : Files.createTempFile("agent-p99", ".txt");
    List<Case> cases = cases().stream().filter(it -> it.name().matches(only)).toList();
    long failed = runAll(false, cases, file) + runAll(true, cases, file);
    List<String> lines = Files.readAllLines(file);
    System.out.println("case, runs, untreated p50/p99 in us, change in p50, change in p99");
    cases.forEach(it -> report(it.name(), lines));
    System.out.println(failed + " runs failed; the rest are in " + file);
    return failed == 0 ? 0 : 1;
  }

  /** Returns how many runs failed. */
  private long runAll(boolean remote, List<Case> cases, Path file) throws Exception {
    List<Lanes.Job<Boolean>> jobs = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      cases.stream()
          .filter(it -> it.trial().remote() == remote)
          .forEach(it -> jobs.add(cores -> attempt(it, cores, file)));
    }
    return lanes.run(Trial.cores(remote), jobs).stream().filter(succeeded -> !succeeded).count();
  }

  private List<Case> cases() {
    List<Case> cases = new ArrayList<>();
    for (boolean remote : List.of(true, false)) {
      for (boolean paired : List.of(false, true)) {
        String group = (remote ? "remote-" : "local-") + (paired ? "paired-" : "separate-");
        int seconds = paired ? pairedSeconds : separateSeconds;
        // Few enough for Artery's cache of paths, as when messages go through shard regions.
        int actors = remote ? 200 : 50_000;
        Trial steady = new Trial(remote, actors, 3_750, Treatment.AGENT, paired, seconds);
        cases.add(new Case(group + "steady", steady));
        Trial burst = new Trial(remote, actors, 37_500, Treatment.AGENT, paired, seconds);
        cases.add(new Case(group + "burst", burst));
        cases.add(new Case(group + "stalled", steady.with(Treatment.AGENT_WITH_MONITORS_STALLED)));
        cases.add(new Case(group + "control", steady.with(Treatment.NONE)));
        if (paired) {
          cases.add(new Case(group + "delay", steady.with(Treatment.DELAY)));
          cases.add(new Case(group + "burst-control", burst.with(Treatment.NONE)));
        }
      }
    }
    return cases;
  }

  /** A run that fails is counted, and does not cost the hour's other runs. */
  private boolean attempt(Case which, Jvm.Cores cores, Path file) throws Exception {
    try {
      append(file, which.name(), measure(which.trial(), cores));
      return true;
    } catch (IOException | IllegalStateException e) {
      System.err.println(which.name() + " failed: " + e.getMessage());
      return false;
    }
  }

  private DoubleStream measure(Trial trial, Jvm.Cores cores) throws Exception {
    if (trial.paired()) {
      return Arrays.stream(trial.run(cores, jvmFlags).latencies());
    }
    List<Trial> arms = List.of(trial.with(Treatment.NONE), trial);
    double[][] latencies = new double[2][];
    int first = ThreadLocalRandom.current().nextInt(2);
    for (int arm : List.of(first, 1 - first)) {
      latencies[arm] = arms.get(arm).run(cores, jvmFlags).latencies();
    }
    return Arrays.stream(latencies).flatMapToDouble(Arrays::stream);
  }

  private static synchronized void append(Path file, String name, DoubleStream figures)
      throws IOException {
    String line =
        figures
            .mapToObj(nanos -> String.valueOf(Math.round(nanos)))
            .collect(Collectors.joining(" ", name + " ", "\n"));
    Files.writeString(file, line, CREATE, APPEND);
  }

  private static void report(String name, List<String> lines) {
    List<double[]> runs =
        lines.stream()
            .filter(line -> line.startsWith(name + " "))
            .map(line -> Arrays.stream(line.split(" ")).skip(1).mapToDouble(Double::parseDouble))
            .map(DoubleStream::toArray)
            .toList();
    if (!runs.isEmpty()) {
      System.out.printf(
          "%s %d %.0f/%.0f %s %s%n",
          name, runs.size(), micros(runs, 0), micros(runs, 1), change(runs, 0), change(runs, 1));
    }
  }

  private static double micros(List<double[]> runs, int figure) {
    DoubleStream all =
        runs.stream().flatMapToDouble(run -> windows(run).mapToDouble(at -> run[at + figure]));
    return Statistics.median(all.toArray()) / 1000;
  }

  private static Statistics.Estimate change(List<double[]> runs, int figure) {
    return Statistics.medianOfRuns(
        runs.stream()
            .map(run -> windows(run).mapToDouble(at -> run[at + figure + 2] / run[at + figure]))
            .map(DoubleStream::toArray)
            .toList());
  }

  private static IntStream windows(double[] run) {
    return IntStream.iterate(0, at -> at < run.length, at -> at + FIGURES_PER_WINDOW);
  }
}

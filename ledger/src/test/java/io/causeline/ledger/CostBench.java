package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.ledger.service.RaftLedger;
import io.causeline.report.Findings;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints what ledger processes cost, with TLS and a monitor's JVM options, at each rate of reports
 * in {@code -Drates}. Run only when named. They write as monitors do: each its progress twice a
 * second, and the leader an empty write five times a second, or once at the rate -1, which is idle.
 */
class CostBench {
  private static final int MONITORS = Integer.getInteger("monitors", 5);
  private static final int SECONDS = Integer.getInteger("seconds", 30);
  private static final int EVENTS = Integer.getInteger("events", 24);
  private static final String RATES = System.getProperty("rates", "600,600,5000,600,60,0,-1");
  private static final int RULES = 20;

  @TempDir Path dir;

  @Test
  void measure() throws Exception {
    run(dir);
  }

  static void run(Path dir) throws Exception {
    Path credentials = new TestAuthority(dir).issue("monitor");
    int port = Integer.getInteger("port", 20_000);
    List<Process> all = new ArrayList<>();
    try {
      for (int i = 0; i < MONITORS; i++) {
        Path options = Path.of(System.getProperty("options", "../cli/src/dist"));
        all.add(
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "@" + options.resolve("monitor.options"),
                    "-XX:CompilerDirectivesFile=" + options.resolve("monitor.directives"),
                    "-Xmx1g",
                    "-Dmonitors=" + MONITORS,
                    "-Devents=" + EVENTS,
                    "-cp",
                    System.getProperty("java.class.path"),
                    Child.class.getName(),
                    dir.resolve("m" + i).toString(),
                    credentials.toString(),
                    "" + port,
                    "" + i)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
      }
      for (String rate : RATES.split(",")) {
        ask(all, rate);
        Thread.sleep(3_000);
        ask(all, rate);
        Duration before = cpu(all);
        Thread.sleep(SECONDS * 1_000L);
        double cores = cpu(all).minus(before).toMillis() / 1e3 / SECONDS;
        List<String[]> said = ask(all, rate);
        System.out.printf(
            "rate %s: %.3f cores; %d stored a second; acknowledged in %d ms (median), %d ms (p99)%n",
            rate,
            cores,
            said.stream().mapToLong(it -> Long.parseLong(it[1])).sum() / SECONDS,
            said.stream().mapToLong(it -> Long.parseLong(it[2])).max().orElseThrow(),
            said.stream().mapToLong(it -> Long.parseLong(it[3])).max().orElseThrow());
      }
    } finally {
      all.forEach(process -> process.destroyForcibly().onExit().join());
    }
  }

  private static List<String[]> ask(List<Process> all, String rate) throws IOException {
    for (Process process : all) {
      process.outputWriter(UTF_8).append(rate).append('\n').flush();
    }
    List<String[]> said = new ArrayList<>();
    for (Process process : all) {
      String line = "";
      while (!line.startsWith("stored")) {
        line = process.inputReader(UTF_8).readLine();
      }
      said.add(line.split(" "));
    }
    return said;
  }

  private static Duration cpu(List<Process> all) {
    return all.stream()
        .map(process -> process.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Takes a rate on each line, and answers with its figures since the line before. */
  static final class Child {
    private static final int OUTSTANDING_MAX = 5_000;

    private final Ledger ledger;
    private final int index;
    private final AtomicInteger stored = new AtomicInteger();
    private final AtomicInteger outstanding = new AtomicInteger();
    private final Queue<Long> waitedMillis = new ConcurrentLinkedQueue<>();
    private volatile int rate = -1;
    private int ticks;
    private int made;
    private double due;

    private Child(Ledger ledger, int index) {
      this.ledger = ledger;
      this.index = index;
    }

    public static void main(String[] args) throws Exception {
      int port = Integer.parseInt(args[2]);
      int index = Integer.parseInt(args[3]);
      List<Member> members =
          IntStream.range(0, MONITORS).mapToObj(i -> TestCluster.member(i, port + i)).toList();
      Ledger ledger =
          RaftLedger.open(
              new LedgerConfig(
                  Path.of(args[0]),
                  members.get(index),
                  members,
                  Path.of(args[1]),
                  TestCluster::now));
      ledger.allowFounding();
      while (!ledger.view().health().ready()) {
        Thread.sleep(100);
      }
      var rules =
          IntStream.range(0, RULES).mapToObj(i -> new StoredRules.Definition("rule-" + i, ""));
      ledger.applyRules("", rules.toList()).get();
      Child child = new Child(ledger, index);
      var unused =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleAtFixedRate(child::tick, 0, 100, TimeUnit.MILLISECONDS);
      var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        child.rate = Integer.parseInt(line);
        long[] waits = child.waitedMillis.stream().mapToLong(it -> it).sorted().toArray();
        child.waitedMillis.clear();
        System.out.printf(
            "stored %d %d %d%n",
            child.stored.getAndSet(0),
            waits.length == 0 ? 0 : waits[waits.length / 2],
            waits.length == 0 ? 0 : waits[waits.length * 99 / 100]);
      }
      Runtime.getRuntime().halt(0);
    }

    private void tick() {
      ticks++;
      due += Math.max(0, rate) / 10.0 / MONITORS;
      List<Report> reports = new ArrayList<>();
      for (; due >= 1; due--) {
        if (outstanding.get() < OUTSTANDING_MAX) {
          reports.add(Samples.report(made++ * MONITORS + index, EVENTS));
        }
      }
      if (!reports.isEmpty()) {
        submit(Samples.findings(reports, List.of()));
      }
      if (("m" + index).equals(ledger.view().health().leader())
          && ticks % (rate < 0 ? 10 : 2) == 0) {
        submit(Samples.findings(List.of(), List.of()));
      }
      if (ticks % 5 == 0) {
        var unused = ledger.submit(progress());
      }
    }

    private void submit(Findings findings) {
      long start = System.nanoTime();
      int count = findings.reports().size();
      outstanding.addAndGet(count);
      var unused =
          ledger
              .submit(findings)
              .thenRun(
                  () -> {
                    outstanding.addAndGet(-count);
                    stored.addAndGet(count);
                    waitedMillis.add((System.nanoTime() - start) / 1_000_000);
                  });
    }

    private Findings progress() {
      Map<Integer, Long> through = new HashMap<>();
      for (int partition = index; partition < 60; partition += MONITORS) {
        through.put(partition, TestCluster.now());
      }
      Map<String, RuleCounts> counts = new HashMap<>();
      for (int rule = 0; rate >= 0 && rule < RULES; rule++) {
        List<String> matched = made == 0 ? List.of("Dock sends Release(shipment: s)") : List.of();
        counts.put("rule-" + rule, new RuleCounts(9, 9, 0, 0, matched, List.of()));
      }
      var open = new OpenSince(Map.of("rule-0", through, "rule-1", through));
      return new Findings(List.of(), List.of(), List.of(), through, counts, open);
    }
  }
}

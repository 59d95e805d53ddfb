package io.causeline.conformance;

import io.causeline.report.Json;
import io.causeline.verifier.Outcome;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs many cases. Arguments: {@code COUNT [FIRST_SEED,... [TWIST]]}, or {@code seed SEED...} to
 * explain some. After {@code compare}, {@code same}, {@code trials} or {@code stories}, the cases
 * go to {@link BothPaths}, {@link SameVerdicts}, {@link Trials} or {@link Stories}.
 */
public final class Campaign {
  private static final int SEEDS_SHOWN = 6;
  private static final int CASE_SECONDS_MAX = 60;
  private static final int BLOCKED_SECONDS_MAX = 1_200;
  private static final int PROGRESS_EVERY = 1_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  long cases;
  long triggers;
  long reported;
  long underGap;

  /** Failing seeds, by kind of fault and twists. */
  final Map<String, TreeSet<Long>> failures = new TreeMap<>();

  /** A case counts once for each kind of fault that it has. */
  private final Map<String, Integer> casesByKind = new TreeMap<>();

  private Campaign() {}

  public static void main(String[] all) throws IOException {
    Function<Case, Case.Result> other =
        switch (all.length == 0 ? "" : all[0]) {
          case "compare" -> new BothPaths()::run;
          case "same" -> new SameVerdicts()::run;
          case "trials" -> new Trials()::run;
          case "stories" -> new Stories()::run;
          default -> null;
        };
    String[] args = Arrays.copyOfRange(all, other == null ? 0 : 1, all.length);
    if (args.length > 1 && args[0].equals("seed")) {
      boolean allPass = true;
      for (int i = 1; i < args.length; i++) {
        allPass &= explain(Case.of(Long.parseLong(args[i])));
      }
      System.exit(allPass ? 0 : 1);
    }
    long count = args.length > 0 ? Long.parseLong(args[0]) : 10_000;
    long[] firsts =
        Arrays.stream((args.length > 1 ? args[1] : "0").split(",", -1))
            .mapToLong(Long::parseLong)
            .toArray();
    Campaign campaign =
        run(
            LongStream.iterate(0, turn -> turn + 1)
                .map(turn -> firsts[(int) (turn % firsts.length)] + turn / firsts.length)
                .filter(seed -> args.length < 3 || isChosen(Case.twistsOf(seed), args[2]))
                .limit(count),
            other == null ? Case::run : other);
    System.out.println(campaign.summary());
    System.exit(campaign.failures.isEmpty() ? 0 : 1);
  }

  private static boolean isChosen(Set<Twist> twists, String choice) {
    return choice.equals("LOST_MACHINE")
        ? LostMachine.concerns(twists)
        : twists.contains(Twist.valueOf(choice));
  }

  static Campaign run(LongStream chosen) {
    return run(chosen, Case::run);
  }

  static Campaign run(LongStream chosen, Function<Case, Case.Result> test) {
    var campaign = new Campaign();
    long[] seeds = chosen.toArray();
    var next = new AtomicInteger();
    ExecutorService runners = Executors.newCachedThreadPool(Campaign::daemon);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .mapToObj(
            core ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int at;
                          campaign.goesOn() && (at = next.getAndIncrement()) < seeds.length; ) {
                        campaign.runWithLimit(Case.of(seeds[at]), test, runners);
                      }
                    },
                    runners))
        .toList()
        .forEach(CompletableFuture::join);
    runners.shutdown();
    return campaign;
  }

  /**
   * A case takes milliseconds, so one that reaches the limit is in an endless loop. Only its own
   * processor time counts, since a long run may get little of a busy machine.
   */
  private void runWithLimit(Case drawn, Function<Case, Case.Result> test, ExecutorService runners) {
    var spentNanos = new AtomicReference<LongSupplier>(() -> 0);
    CompletableFuture<Case.Result> result =
        CompletableFuture.supplyAsync(
            () -> {
              long thread = Thread.currentThread().getId();
              long before = THREADS.getThreadCpuTime(thread);
              spentNanos.set(() -> THREADS.getThreadCpuTime(thread) - before);
              return test.apply(drawn);
            },
            runners);
    var hung = Case.Result.broken("hang: no end in " + CASE_SECONDS_MAX + " s");
    for (int seconds = 0; !result.isDone(); seconds++) {
      result.copy().completeOnTimeout(hung, 1, TimeUnit.SECONDS).join();
      long spent = Objects.requireNonNull(spentNanos.get()).getAsLong();
      if (spent > TimeUnit.SECONDS.toNanos(CASE_SECONDS_MAX) || seconds > BLOCKED_SECONDS_MAX) {
        result.complete(hung);
      }
    }
    add(drawn, result.join());
  }

  private synchronized boolean goesOn() {
    return failures.isEmpty() || !Boolean.getBoolean("causeline.untilFailure");
  }

  private static Thread daemon(Runnable task) {
    var thread = new Thread(task, "case");
    thread.setDaemon(true);
    return thread;
  }

  String summary() {
    var text = new StringBuilder();
    failures.forEach(
        (kind, seeds) ->
            text.append(
                "%s: %d, such as %s%n"
                    .formatted(kind, seeds.size(), seeds.stream().limit(SEEDS_SHOWN).toList())));
    int failed = failures.values().stream().mapToInt(TreeSet::size).sum();
    return text
        + "%d of %d cases failed; %d triggers, %d violations reported, %d under a gap"
            .formatted(failed, cases, triggers, reported, underGap);
  }

  private synchronized void add(Case ran, Case.Result result) {
    Outcome outcome = result.outcome();
    if (outcome != null) {
      triggers += outcome.triggers();
      reported += outcome.reported();
      underGap += outcome.underGap();
    }
    if (!result.faults().isEmpty()) {
      List<Twist> others = ran.twists().stream().filter(twist -> twist != Twist.TIES).toList();
      Object twists = others.size() > 1 ? "[several]" : others;
      String kind = kindOf(result.faults().get(0)) + " " + twists;
      failures.computeIfAbsent(kind, key -> new TreeSet<>()).add(ran.seed());
      System.err.println("seed " + ran.seed() + " " + ran.twists() + " " + result.faults().get(0));
      result.faults().stream()
          .map(Campaign::kindOf)
          .distinct()
          .skip(1)
          .forEach(other -> System.err.println("seed " + ran.seed() + " also: " + other));
      result.faults().stream()
          .map(Campaign::kindOf)
          .distinct()
          .forEach(each -> casesByKind.merge(each, 1, Integer::sum));
    }
    if (++cases % PROGRESS_EVERY == 0) {
      Duration spent = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
      System.err.printf(
          "%d cases have run in %d core-seconds; faults: %s%n",
          cases, spent.toSeconds(), casesByKind);
    }
  }

  private static String kindOf(String fault) {
    return fault.split(":", -1)[0];
  }

  private static boolean explain(Case drawn) throws IOException {
    boolean passes = drawn.run().faults().isEmpty();
    Case shown = passes ? drawn : drawn.shrunk();
    Case.Result result = shown.run();
    System.out.print(shown.summary());
    System.out.println(passes ? "passes" : String.join("\n", result.faults()));
    System.out.print(shown.trace());
    for (List<?> claims : List.of(result.claims().reports(), result.claims().gaps())) {
      for (Object claim : claims) {
        System.out.println(Json.MAPPER.writeValueAsString(claim));
      }
    }
    return passes;
  }
}

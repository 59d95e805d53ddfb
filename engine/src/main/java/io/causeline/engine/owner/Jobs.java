package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Team;
import io.causeline.engine.judge.Visit;
import io.causeline.engine.judge.budget.HotPartition;
import io.causeline.wire.Slices;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Does the passes' work of one turn, on several threads if there is much. */
final class Jobs {
  /** A turn with fewer bytes of cells than this takes less time than waking other threads. */
  private static final int BYTES_WORTH_SHARING = 1 << 20;

  /** Sharing costs a fifth more, so a monitor that is in time does up to this much alone. */
  private static final int BYTES_ALONE_MAX = 4 << 20;

  /**
   * Cold code or busy cores make a turn slow whatever its size. Once it has taken this long, a
   * monitor that is behind shares the rest. See journal/decisions/cold-monitors.md.
   */
  private static final long MICROS_WORTH_SHARING = 3_000;

  /** The same for a monitor that is in time. */
  private static final long MICROS_ALONE_MAX = Slices.MICROS / 2;

  /** With so many keys to go on with, a long turn would lengthen each round of every search. */
  private static final int ANSWERED_WORTH_SHARING = 32;

  /** After so much of a turn, each late pass goes on with only one of its searches. */
  private static final long MICROS_FOR_LATE_SEARCHES = Slices.MICROS / 2;

  /** A pass that has something to do in this turn. */
  record Job(Pass pass, List<Delivery> deliveries) {}

  final HotPartition hot = new HotPartition();

  private final Team team;
  private final Worker[] workers;
  private final Supplier<Worker> newWorker;
  private long judgedQuicklyBefore;
  private final LongSupplier stopwatch;
  private final LongAdder busyMicros;

  /** Each job's elapsed time is added to {@code busyMicros}. */
  Jobs(EngineConfig config, Supplier<Visit> visits, LongAdder busyMicros) {
    this.busyMicros = busyMicros;
    stopwatch = config.stopwatch;
    team = new Team(config.threads, config.executor);
    newWorker = () -> new Worker(visits.get(), config.guard);
    workers = new Worker[config.threads];
    Arrays.setAll(workers, unused -> newWorker.get());
  }

  /** Drops all that the workers have cached. */
  void renewWorkers() {
    judgedQuicklyBefore = judgedQuickly();
    Arrays.setAll(workers, unused -> newWorker.get());
  }

  List<SlotShares> eventSamples() {
    return Arrays.stream(workers).map(worker -> worker.events).toList();
  }

  long judgedQuickly() {
    return judgedQuicklyBefore
        + Arrays.stream(workers).mapToLong(worker -> worker.visit.judgedQuickly()).sum();
  }

  /** Makes something of each item, side by side. */
  <T, R> List<R> map(List<T> items, Function<T, R> make) {
    var made = new AtomicReferenceArray<R>(items.size());
    team.forEach(items.size(), (thread, item) -> made.set(item, make.apply(items.get(item))));
    return IntStream.range(0, items.size()).mapToObj(made::get).toList();
  }

  void run(List<Job> jobs, boolean isBehind) {
    long lateUntil = stopwatch.getAsLong() + MICROS_FOR_LATE_SEARCHES;
    Team.Task task =
        (thread, item) -> {
          long begunAt = stopwatch.getAsLong();
          Job job = jobs.get(item);
          job.pass.hasNews = true;
          workers[thread].beginJob();
          long searchedBefore = job.pass.scope.searchMicros;
          job.pass.resume(workers[thread], () -> stopwatch.getAsLong() >= lateUntil);
          long searched = job.pass.scope.searchMicros - searchedBefore;
          if (!job.deliveries.isEmpty()) {
            job.pass.take(job.deliveries, workers[thread]);
          }
          long taken = stopwatch.getAsLong() - begunAt;
          job.pass.takingMicros =
              job.deliveries.isEmpty() ? job.pass.takingMicros : taken - searched;
          busyMicros.add(taken);
          hot.spend(job.pass.scope.partition, taken);
        };
    long bytes = 0;
    int answered = 0;
    for (Job job : jobs) {
      bytes += 2_000L * job.pass.answered.size();
      answered += job.pass.answered.size();
      if (!job.deliveries.isEmpty()) {
        Delivery first = job.deliveries.get(0);
        bytes += first.bytes() / Long.bitCount(first.partitions);
      }
    }
    boolean hurries = isBehind || answered >= ANSWERED_WORTH_SHARING;
    boolean isMuch = bytes >= (hurries ? BYTES_WORTH_SHARING : BYTES_ALONE_MAX);
    long aloneUntil = stopwatch.getAsLong() + (hurries ? MICROS_WORTH_SHARING : MICROS_ALONE_MAX);
    int next = 0;
    while (!isMuch && next < jobs.size() && stopwatch.getAsLong() < aloneUntil) {
      task.run(0, next++);
    }
    int done = next;
    team.forEach(jobs.size() - done, (thread, item) -> task.run(thread, done + item));
  }
}

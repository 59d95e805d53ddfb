package io.causeline.monitor.check;

import io.causeline.ledger.Ledger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Takes findings to the ledger, one write at a time, and merges those that come meanwhile. Nothing
 * is dropped: when too much is waiting, the checker stops feeding the engine.
 */
final class Outbox {
  /** Each write costs every monitor a sync, so writes are spaced out. */
  private static final long INTERVAL_MICROS = 250_000;

  private static final long STUCK_MICROS = 2_000_000;
  private static final int WAITING_MAX = 2_000;
  private static final int TASKS_MAX = 16;

  private final Ledger ledger;
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final List<String> cleared = new ArrayList<>();
  private final Map<Integer, Long> checkedThrough = new HashMap<>();
  private final Map<String, RuleCounts> counts = new HashMap<>();
  private List<Runnable> afterNextWrite = new ArrayList<>();
  private List<Runnable> afterThisWrite = List.of();
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private Findings writing = new Findings(List.of(), List.of(), List.of(), Map.of(), Map.of());
  private long writtenAt = Long.MIN_VALUE / 2;

  Outbox(Ledger ledger) {
    this.ledger = ledger;
  }

  void add(Findings findings) {
    findings.reports().forEach(report -> reports.merge(report.id(), report, Report::grownBy));
    findings.gaps().forEach(gap -> gaps.merge(gap.id(), gap, Gap::mergedWith));
    cleared.addAll(findings.cleared());
    findings.checkedThrough().forEach((at, time) -> checkedThrough.merge(at, time, Math::max));
    findings.counts().forEach((rule, more) -> counts.merge(rule, more, RuleCounts::plus));
  }

  /** Runs a task, from {@link #send}, once everything added so far is in the ledger. */
  void whenStored(Runnable task) {
    afterNextWrite.add(task);
  }

  /** Whether so many tasks are waiting that no more should be added. */
  boolean crowded() {
    return afterNextWrite.size() >= TASKS_MAX;
  }

  boolean full() {
    return reports.size() + gaps.size() > WAITING_MAX;
  }

  boolean stuck(long now) {
    return !write.isDone() && now - writtenAt > STUCK_MICROS;
  }

  /**
   * Starts a write if one is due.
   *
   * @param now on the monotonic clock
   * @param evenIfEmpty any write moves the roster's time on, which the engines wait for
   */
  void send(long now, boolean evenIfEmpty) {
    if (!write.isDone()) {
      return;
    }
    if (write.isCompletedExceptionally()) {
      if (now - writtenAt >= INTERVAL_MICROS) {
        start(writing, now);
      }
      return;
    }
    List<Runnable> due = afterThisWrite;
    afterThisWrite = List.of();
    due.forEach(Runnable::run);
    boolean any = !checkedThrough.isEmpty() || !reports.isEmpty() || !gaps.isEmpty();
    boolean awaited = !afterNextWrite.isEmpty() || full();
    if (awaited || (now - writtenAt >= INTERVAL_MICROS && (any || evenIfEmpty))) {
      afterThisWrite = afterNextWrite;
      afterNextWrite = new ArrayList<>();
      start(drain(), now);
    }
  }

  private void start(Findings findings, long now) {
    writing = findings;
    writtenAt = now;
    write = ledger.submit(findings);
  }

  private Findings drain() {
    Findings all =
        new Findings(
            List.copyOf(reports.values()),
            List.copyOf(gaps.values()),
            List.copyOf(cleared),
            Map.copyOf(checkedThrough),
            Map.copyOf(counts));
    reports.clear();
    gaps.clear();
    cleared.clear();
    checkedThrough.clear();
    counts.clear();
    return all;
  }
}

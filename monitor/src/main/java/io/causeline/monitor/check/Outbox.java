package io.causeline.monitor.check;

import io.causeline.ledger.Ledger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Takes findings to the ledger, a few writes at a time, and merges those that come meanwhile. No
 * violation goes unsaid: when too much is waiting, the checker stops feeding the engine.
 */
final class Outbox {
  /** Each write costs every monitor a sync, so writes are spaced out. */
  private static final long ROUTINE_MICROS = 250_000;

  private static final long AWAITED_MICROS = 80_000;
  private static final int WRITES_MAX = 4;

  private static final long STUCK_MICROS = 2_000_000;

  /** Chain events and gaps that are not yet stored, each of which takes about a kilobyte. */
  private static final int WEIGHT_MAX = 60_000;

  private final Ledger ledger;
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final List<String> cleared = new ArrayList<>();
  private final Map<Integer, Long> checkedThrough = new HashMap<>();
  private final Map<String, RuleCounts> counts = new HashMap<>();

  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final Flood flood = new Flood();
  private long waitingWeight;
  private long writtenAt = Long.MIN_VALUE / 2;

  private record Write(CompletableFuture<Void> done, long startedAt, long weight) {
    boolean isStored() {
      return done.isDone() && !done.isCompletedExceptionally();
    }
  }

  Outbox(Ledger ledger) {
    this.ledger = ledger;
  }

  /** {@code now} is on the monotonic clock. */
  void add(Findings findings, long now) {
    for (Report report : findings.reports()) {
      if (flood.admits(report, now)) {
        reports.merge(report.id(), report, Report::grownBy);
        waitingWeight += report.events().size();
      } else {
        add(Flood.instead(report));
      }
    }
    for (Gap gap : findings.gaps()) {
      add(
          gap.withSuspects(
              gap.suspects().stream().filter(it -> flood.admitsSuspect(it, now)).toList()));
    }
    cleared.addAll(findings.cleared());
    findings.checkedThrough().forEach((at, time) -> checkedThrough.merge(at, time, Math::max));
    findings.counts().forEach((rule, more) -> counts.merge(rule, more, RuleCounts::plus));
  }

  boolean full() {
    return waitingWeight + writes.stream().mapToLong(Write::weight).sum() > WEIGHT_MAX;
  }

  boolean stuck(long now) {
    return !writes.isEmpty() && now - writes.element().startedAt() > STUCK_MICROS;
  }

  /**
   * Starts a write if one is due.
   *
   * @param now on the monotonic clock
   * @param evenIfEmpty any write moves the roster's time on, which the engines wait for
   */
  void send(long now, boolean evenIfEmpty) {
    // The ledger keeps the writes' order and retries them, so one fails only when it is closed.
    while (!writes.isEmpty() && writes.element().isStored()) {
      writes.remove();
    }
    boolean awaited = !reports.isEmpty() || !gaps.isEmpty();
    boolean routine = !checkedThrough.isEmpty() || evenIfEmpty;
    boolean due =
        (awaited && now - writtenAt >= AWAITED_MICROS)
            || (routine && now - writtenAt >= ROUTINE_MICROS);
    if (due && writes.size() < WRITES_MAX) {
      writes.add(new Write(ledger.submit(drain()), now, waitingWeight));
      waitingWeight = 0;

      writtenAt = now;
    }
  }

  private void add(Gap gap) {
    waitingWeight += gaps.containsKey(gap.id()) ? 0 : 1;
    gap.suspects().forEach(suspect -> waitingWeight += suspect.events().size());
    gaps.merge(gap.id(), gap, Gap::mergedWith);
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

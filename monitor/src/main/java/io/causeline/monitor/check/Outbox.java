package io.causeline.monitor.check;

import io.causeline.ledger.Ledger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes findings to the ledger, a few writes at a time, and merges those that come meanwhile. No
 * violation goes unsaid: when too much is waiting, the checker stops feeding the engine.
 *
 * <p>Reports go at once. Gaps go in parts, one at a time, so that thousands of them never stand
 * between a report and the disk. Progress follows the gaps that it vouches for.
 */
final class Outbox {
  /** Progress alone is worth a write this often. */
  private static final long ROUTINE_MICROS = 250_000;

  private static final int WRITES_MAX = 8;
  private static final long STUCK_MICROS = 2_000_000;

  /** A chain event weighs 1. It takes about a kilobyte of heap, and 10 microseconds to store. */
  private static final int WEIGHT_MAX = 60_000;

  private static final int PART_WEIGHT = 2_500;
  private static final int GAP_WEIGHT = 4;
  private static final int KEYS_PER_WEIGHT = 10;

  private final Ledger ledger;
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final List<String> cleared = new ArrayList<>();
  private final Map<Integer, Long> checkedThrough = new HashMap<>();
  private final Map<String, RuleCounts> counts = new HashMap<>();

  private OpenSince openSince = OpenSince.UNKNOWN;
  private final Queue<Findings> parts = new ArrayDeque<>();
  private final Queue<Write> writes = new ArrayDeque<>();
  private final Flood flood = new Flood();

  /** Of all that is not yet stored. */
  private long weight;

  private long writtenAt = Long.MIN_VALUE / 2;
  private long partedAt = Long.MIN_VALUE / 2;

  private record Write(CompletableFuture<Void> done, long startedAt, long weight, boolean hasGaps) {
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
        weight -= weight(reports.get(report.id()));
        weight += weight(reports.merge(report.id(), report, Report::grownBy));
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
    openSince = openSince.mergedWith(findings.openSince());
    findings.checkedThrough().forEach((at, time) -> checkedThrough.merge(at, time, Math::max));
    findings.counts().forEach((rule, more) -> counts.merge(rule, more, RuleCounts::plus));
  }

  boolean full() {
    return weight > WEIGHT_MAX;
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
    // The ledger stores a gap for what it cannot store, so a write fails only when it is closed.
    while (!writes.isEmpty() && writes.element().isStored()) {
      weight -= writes.remove().weight();
    }
    if (writes.size() >= WRITES_MAX
        || writes.stream().anyMatch(it -> it.done().isCompletedExceptionally())) {
      return;
    }
    Findings part = nextPart(now);
    if (part == null && reports.isEmpty() && !(evenIfEmpty && now - writtenAt >= ROUTINE_MICROS)) {
      return;
    }
    part = part == null ? onlyGaps(List.of()) : part;
    Findings all =
        new Findings(
            List.copyOf(reports.values()),
            part.gaps(),
            part.cleared(),
            part.checkedThrough(),
            part.counts(),
            part.openSince());
    reports.clear();
    long sent =
        all.reports().stream().mapToLong(Outbox::weight).sum()
            + all.gaps().stream().mapToLong(Outbox::weight).sum();
    writes.add(new Write(ledger.submit(all), now, sent, !all.gaps().isEmpty()));
    writtenAt = now;
  }

  private @Nullable Findings nextPart(long now) {
    if (writes.stream().anyMatch(Write::hasGaps)) {
      return null;
    }
    boolean routine =
        now - partedAt >= ROUTINE_MICROS
            && (!checkedThrough.isEmpty() || !counts.isEmpty() || !cleared.isEmpty());
    if (parts.isEmpty() && (routine || !gaps.isEmpty())) {
      cutIntoParts();
      partedAt = now;
    }
    return parts.poll();
  }

  /** Gaps that come later wait for these parts to go, so that they cannot starve the last. */
  private void cutIntoParts() {
    List<Gap> part = new ArrayList<>();
    long partWeight = 0;
    for (Gap gap : gaps.values()) {
      if (partWeight >= PART_WEIGHT) {
        parts.add(onlyGaps(part));
        part = new ArrayList<>();
        partWeight = 0;
      }
      part.add(gap);
      partWeight += weight(gap);
    }
    parts.add(
        new Findings(
            List.of(),
            part,
            List.copyOf(cleared),
            Map.copyOf(checkedThrough),
            Map.copyOf(counts),
            openSince));
    openSince = OpenSince.UNKNOWN;
    gaps.clear();
    cleared.clear();
    checkedThrough.clear();
    counts.clear();
  }

  private void add(Gap gap) {
    weight -= weight(gaps.get(gap.id()));
    weight += weight(gaps.merge(gap.id(), gap, Gap::mergedWith));
  }

  private static Findings onlyGaps(List<Gap> gaps) {
    return new Findings(List.of(), gaps, List.of(), Map.of(), Map.of());
  }

  private static long weight(@Nullable Report report) {
    return report == null ? 0 : report.events().size();
  }

  private static long weight(@Nullable Gap gap) {
    return gap == null
        ? 0
        : GAP_WEIGHT
            + (gap.keys() == null ? 0 : gap.keys().size() / KEYS_PER_WEIGHT)
            + gap.suspects().stream().mapToLong(Outbox::weight).sum();
  }
}

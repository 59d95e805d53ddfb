package io.causeline.conformance;

import io.causeline.engine.Engine;
import io.causeline.engine.GapsInMemory;
import io.causeline.engine.host.Timing;
import io.causeline.report.Cause;
import io.causeline.report.CountBook;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.verifier.Sighting;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Stores findings as the real ledger does, and notes when a watcher would see each. */
final class Ledger {
  /** Broken promises that the verifier cannot see. */
  final List<String> faults = new ArrayList<>();

  final Map<String, Report> reports = new LinkedHashMap<>();
  final GapsInMemory gaps = new GapsInMemory();
  final List<Sighting> sightings = new ArrayList<>();
  final long[] checkedThrough = new long[Keys.PARTITIONS];
  final CountBook counts = new CountBook();

  private final Map<String, Report> suspects = new TreeMap<>();
  final Set<String> cleared = new HashSet<>();
  private OpenSince openSince = OpenSince.UNKNOWN;

  /** Tells the engine what has been stored. */
  void inform(Engine engine) {
    Set<String> openLosses =
        gaps.all().stream()
            .filter(gap -> gap.isOfDeclaredLoss() && gap.to() == null)
            .map(Gap::id)
            .collect(Collectors.toSet());
    engine.stored(openSince, counts.byRule(), openLosses);
  }

  long allCheckedThrough() {
    return Arrays.stream(checkedThrough).min().orElseThrow();
  }

  void store(Findings findings, Engine engine, long now) {
    for (Report report : findings.reports()) {
      if (gaps.all().isEmpty() && !reports.containsKey(report.id()) && wasDeclaredClosed(report)) {
        faults.add("a match was declared closed: that of report " + report.id());
      }
      if (gaps.all().isEmpty()
          && !reports.containsKey(report.id())
          && Times.micros(report.settledAt()) <= allCheckedThrough()) {
        faults.add(
            "checkedThrough ran ahead: to %s, of report %s at %s"
                .formatted(Times.instant(allCheckedThrough()), report.id(), Times.instant(now)));
      }
      if (suspects.containsKey(report.id())
          && cleared.contains(report.id())
          && !reports.containsKey(report.id())) {
        faults.add("cleared and then reported: " + report.id());
      }
      Report stored = reports.merge(report.id(), report, Report::grownWhileStored);
      sightings.add(Sighting.of(now, stored));
    }
    for (Gap gap : findings.gaps()) {
      if (gap.cause() == null && !gap.reason().isEmpty()) {
        faults.add("a gap has no cause: " + gap.reason());
      }
      store(gap, now);
    }
    gaps.review(findings.coverageBeyond(partition -> checkedThrough[partition]), engine)
        .forEach(marked -> sightings.add(Sighting.of(now, marked)));
    openSince = openSince.after(findings, partition -> checkedThrough[partition]);
    findings
        .checkedThrough()
        .forEach((p, time) -> checkedThrough[p] = Math.max(checkedThrough[p], time));
    cleared.addAll(findings.cleared());
    counts.add(findings);
  }

  /**
   * Stands for the overdue gap, which follows from the partitions' progress, and covers no more
   * triggers than that does. It excuses lateness, but never a miss.
   */
  void flagIfOverdue(String rule, long reachMicros, long now) {
    long checked = Math.max(allCheckedThrough(), Agents.JOINED_AT);
    long to = now - Timing.OVERDUE;
    long open =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(partition -> checkedThrough[partition] < to)
            .mapToLong(partition -> openSince.get(rule, partition))
            .min()
            .orElse(0);
    long from = Math.max(open, checked - reachMicros);
    if (to > checked && from <= to) {
      var gap =
          new Gap(
              "overdue " + sightings.size(),
              List.of(rule),
              Times.instant(from),
              Times.instant(to),
              "overdue",
              null,
              null,
              null,
              List.of());
      sightings.add(Sighting.of(checked + Timing.OVERDUE, gap));
    }
  }

  /** The ids of those that waited for an outcome, and have been neither cleared nor reported. */
  List<Report> suspectsLeft() {
    return suspects.values().stream()
        .filter(it -> !cleared.contains(it.id()) && !reports.containsKey(it.id()))
        .toList();
  }

  void store(Gap gap, long now) {
    if (gap.cause() == Cause.UNDECIDED) {
      gap.suspects().forEach(suspect -> suspects.putIfAbsent(suspect.id(), suspect));
    }
    sightings.add(Sighting.of(now, gaps.add(gap)));
  }

  private boolean wasDeclaredClosed(Report report) {
    long closedBefore =
        IntStream.range(0, Keys.PARTITIONS)
            .mapToLong(partition -> openSince.get(report.rule(), partition))
            .min()
            .orElseThrow();
    return report.events().stream()
        .anyMatch(
            event ->
                event.id().equals(report.trigger()) && Times.micros(event.time()) < closedBefore);
  }
}

package io.causeline.ledger.store;

import io.causeline.ledger.Meter;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.StoredTotals;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Findings;
import io.causeline.report.RuleCounts;
import io.causeline.report.Totals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Keeps each rule's counts, which are the sum of its partitions' totals, and its meter. */
final class CountWriter {
  /** A removed rule's meter stays until its last report has surely been scraped. */
  private static final long METER_KEPT_MICROS = Duration.ofDays(1).toNanos() / 1_000;

  private CountWriter() {}

  static void add(Findings findings, RuleBook rules, Head head, Database.Writing writing) {
    if (findings.counts().isEmpty() && findings.totals().isEmpty()) {
      return;
    }
    Map<String, Long> installedAt = rules.installedAt();
    Map<String, RuleCounts> counts = new HashMap<>(head.counts);
    Map<String, Meter> meters = new HashMap<>(head.meters);
    Map<Integer, Totals> byPartition = new HashMap<>(head.storedTotals);
    add(findings.counts(), counts, meters, Meter::plus);
    findings
        .totals()
        .forEach(
            (partition, stated) -> {
              Totals stored =
                  byPartition.computeIfAbsent(
                      partition, unused -> StoredTotals.readToReplace(partition, writing));
              Totals before = current(stored, installedAt);
              Totals after = before.then(current(stated, installedAt));
              StoredTotals.write(partition, after, writing);
              byPartition.put(partition, after);
              add(
                  after.beyond(before),
                  counts,
                  meters,
                  OldEntries.metersRepeatsOnce(head.entryFormat)
                      ? Meter::plusWhatIsNew
                      : Meter::plus);
            });
    head.storedTotals = byPartition;
    counts.keySet().retainAll(installedAt.keySet());
    meters
        .entrySet()
        .removeIf(
            meter ->
                !installedAt.containsKey(meter.getKey())
                    && meter.getValue().reportedAt() < head.time - METER_KEPT_MICROS);
    head.counts = Map.copyOf(counts);
    store(meters, head);
  }

  /** Call it when a report is first stored, and again if a quiet one comes to alert. */
  static void addReport(PackedReport report, boolean quiet, Head head) {
    Map<String, Meter> meters = new HashMap<>(head.meters);
    Meter meter = meters.getOrDefault(report.rule(), Meter.NONE);
    meters.put(
        report.rule(),
        quiet
            ? meter.plusQuietReport(head.time)
            : meter.plusReport(report.assumes(), report.assumesLittle(), head.time));
    store(meters, head);
  }

  private static void store(Map<String, Meter> meters, Head head) {
    if (OldEntries.datesRises(head.entryFormat)) {
      meters.replaceAll(
          (rule, it) -> it.dated(head.meters.getOrDefault(rule, Meter.NONE), head.time));
    }
    head.meters = Map.copyOf(meters);
  }

  private static void add(
      Map<String, RuleCounts> changes,
      Map<String, RuleCounts> counts,
      Map<String, Meter> meters,
      BiFunction<Meter, RuleCounts, Meter> sum) {
    changes.forEach(
        (rule, change) -> {
          counts.merge(rule, change, RuleCounts::plus);
          meters.put(rule, sum.apply(meters.getOrDefault(rule, Meter.NONE), change));
        });
  }

  /** Leaves out the rules that have been removed, or whose counts have begun anew. */
  private static Totals current(Totals totals, Map<String, Long> installedAt) {
    List<Totals.Share> kept = new ArrayList<>(totals.shares().size());
    for (Totals.Share share : totals.shares()) {
      Long since = installedAt.get(share.rule());
      if (since != null && since == share.installedAt()) {
        kept.add(share);
      }
    }
    return new Totals(totals.through(), kept);
  }
}

package io.causeline.monitor.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.InstalledRule;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.check.Rulebook;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The leader's duty of flagging what will not be checked in time. An engine that is too busy cannot
 * say so itself, so this runs on the network's thread and looks only at the ledger. What it flags
 * is covered, so {@code checkedThrough} moves on with it. Reports found later are stored all the
 * same.
 */
final class Watchdog {
  /** Any write shows that the ledger has a majority, and that this view of it is not just old. */
  private static final long RENEW_MICROS = 1_500_000;

  /** Leaves time to store the gap, and for clients to see it. */
  private static final long OVERDUE_MICROS = 8_500_000;

  /** A gap reaches this much further than it must, so that it need not be stated again at once. */
  private static final long AHEAD_MICROS = 1_500_000;

  /**
   * A monitor that takes on a partition reports nothing from long before {@code checkedThrough}. So
   * after an outage that stays put for a while, and the outage can still be checked late.
   */
  private static final long CHECKED_LATE_MICROS = 18_000_000;

  /** More than the clocks' error. */
  private static final long MARGIN_MICROS = 250_000;

  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private long flaggedThrough;
  private long stalledAt;

  Watchdog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  void watch(View view, Rulebook.Edition rules, long now, long sinceOutage) {
    if (!write.isDone()) {
      return;
    }
    long checked = view.overallCheckedThrough();
    if (now - view.rosterTime() > RENEW_MICROS) {
      submit(List.of(), Map.of());
    } else if (now - Math.max(checked, flaggedThrough) >= OVERDUE_MICROS
        // What an outage has made late already gets the usual time from its end.
        && sinceOutage >= OVERDUE_MICROS
        && rules.version() == view.rules().version()) {
      flag(view, rules.rules(), now - OVERDUE_MICROS + AHEAD_MICROS, sinceOutage);
    }
  }

  private void submit(List<Gap> gaps, Map<Integer, Long> checkedThrough) {
    write = ledger.submit(new Findings(List.of(), gaps, List.of(), checkedThrough, Map.of()));
  }

  private void flag(View view, List<InstalledRule> rules, long to, long sinceOutage) {
    long from = view.overallCheckedThrough();
    if (view.roster().stream().noneMatch(node -> mayHaveRun(node, from, to))) {
      return;
    }
    stalledAt = from > flaggedThrough ? from : stalledAt;
    flaggedThrough = to;
    List<Integer> late =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(partition -> view.checkedThrough().get(partition) < to)
            .boxed()
            .toList();
    Map<Long, List<InstalledRule>> byReach = new TreeMap<>();
    for (InstalledRule rule : rules) {
      if (rule.installedAt() <= to) {
        byReach.computeIfAbsent(reach(rule), unused -> new ArrayList<>()).add(rule);
      }
    }
    List<Gap> gaps = new ArrayList<>();
    byReach.forEach((reach, group) -> gaps.add(gap(group, reach, from, to, late)));
    Map<Integer, Long> checkedThrough = new HashMap<>();
    if (sinceOutage >= CHECKED_LATE_MICROS) {
      late.forEach(partition -> checkedThrough.put(partition, to));
    }
    submit(gaps, checkedThrough);
  }

  private Gap gap(List<InstalledRule> rules, long reach, long from, long to, List<Integer> late) {
    long installedAt = rules.stream().mapToLong(InstalledRule::installedAt).min().orElseThrow();
    byte[] name = ("behind " + stalledAt + " " + reach).getBytes(UTF_8);
    return new Gap(
        UUID.nameUUIDFromBytes(name).toString().replace("-", ""),
        rules.stream().map(rule -> rule.rule().name()).toList(),
        Times.instant(Math.max(installedAt, from - reach) - MARGIN_MICROS),
        Times.instant(to),
        "checking fell over 8 s behind, so reports may come late",
        null,
        null,
        late.size() == Keys.PARTITIONS ? null : late,
        List.of());
  }

  private static boolean mayHaveRun(NodeState node, long from, long to) {
    boolean ended =
        node.status() == NodeState.Status.EXITED || node.status() == NodeState.Status.GONE;
    return node.joinedAt() <= to && (!ended || node.since() >= from);
  }

  /** How long after its trigger a violation of the rule can be settled. */
  private static long reach(InstalledRule rule) {
    long reach = 0;
    for (Clause clause : rule.rule().clauses()) {
      if (!clause.relation().backward()) {
        boolean timed = clause.withinMicros() != Clause.NONE;
        reach = Math.max(reach, timed ? clause.withinMicros() : Long.MAX_VALUE);
      }
    }
    return reach;
  }
}

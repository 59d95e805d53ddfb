package io.causeline.monitor.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.InstalledRule;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The leader's duty of flagging what will not be checked in time. An engine that is too busy cannot
 * say so itself, so this runs on the network's thread and looks only at the ledger. Reports that
 * are found later are stored all the same.
 */
final class Watchdog {
  private static final long PROMISE_MICROS = 10_000_000;
  private static final long WORRY_MICROS = 7_000_000;

  /** Leaves a second to store the gap. */
  private static final long OVERDUE_MICROS = 9_000_000;

  /** A gap reaches this much further than it must, so that it need not be stated again at once. */
  private static final long AHEAD_MICROS = 1_500_000;

  private static final long EVERY_MICROS = 300_000;

  /** More than the clocks' error. */
  private static final long MARGIN_MICROS = 250_000;

  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private long writtenAt;
  private long flaggedAt;
  private long stalledAt;

  Watchdog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  void watch(View view, List<InstalledRule> rules, long now) {
    long checked = view.overallCheckedThrough();
    if (now - checked < WORRY_MICROS || now - writtenAt < EVERY_MICROS || !write.isDone()) {
      return;
    }
    // A view that is merely old, as after a pause, must not pass for a stall. A write renews it.
    boolean overdue =
        now - checked >= OVERDUE_MICROS && view.rosterTime() - checked >= WORRY_MICROS;
    writtenAt = now;
    List<Gap> gaps = overdue ? gaps(view, rules, checked, now) : List.of();
    write = ledger.submit(new Findings(List.of(), gaps, List.of(), Map.of(), Map.of()));
  }

  private List<Gap> gaps(View view, List<InstalledRule> rules, long checked, long now) {
    if (now - flaggedAt > OVERDUE_MICROS) {
      // What an outage has made late already is checked late: no gap could be in time for it.
      stalledAt = Math.max(checked, now - PROMISE_MICROS);
    }
    flaggedAt = now;
    long from = Math.max(checked, stalledAt);
    long to = now - OVERDUE_MICROS + AHEAD_MICROS;
    if (view.roster().stream().noneMatch(node -> mayHaveRun(node, from, to))) {
      return List.of();
    }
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
    return gaps;
  }

  private Gap gap(List<InstalledRule> rules, long reach, long from, long to, List<Integer> late) {
    long installedAt = rules.stream().mapToLong(InstalledRule::installedAt).min().orElseThrow();
    byte[] name = ("behind " + stalledAt + " " + reach).getBytes(UTF_8);
    return new Gap(
        UUID.nameUUIDFromBytes(name).toString().replace("-", ""),
        rules.stream().map(rule -> rule.rule().name()).toList(),
        Times.instant(Math.max(installedAt, from - reach) - MARGIN_MICROS),
        Times.instant(to),
        "checking fell over 9 s behind, so reports may come late",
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

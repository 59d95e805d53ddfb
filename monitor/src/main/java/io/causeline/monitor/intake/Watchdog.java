package io.causeline.monitor.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.Engine;
import io.causeline.engine.InstalledRule;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.check.Rulebook;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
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
 * say so itself, so this runs on the network's thread and looks only at the ledger.
 *
 * <p>How far it has flagged is stored apart from the partitions' times. The engines go by those, so
 * they still check late what was flagged, and store its reports.
 */
public final class Watchdog {
  /** The ledger's cursor that holds the time through which it has flagged. */
  public static final String CURSOR = "watchdog";

  /** Any write shows that the ledger has a majority, and that this view of it is not just old. */
  private static final long RENEW_MICROS = 1_500_000;

  /** Leaves time to store the gap, and for clients to see it. */
  private static final long OVERDUE_MICROS = 8_500_000;

  /** A gap reaches this much further than it must, so that it need not be stated again at once. */
  private static final long AHEAD_MICROS = 500_000;

  /** No clock whose records are judged has a larger error. */
  private static final long MARGIN_MICROS = Engine.CLOCK_ERROR_MICROS_MAX;

  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private long flaggedThrough;
  private long stalledAt;

  Watchdog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The time up to which every violation has a report or a gap. */
  public static long checkedThrough(View view) {
    return Math.max(view.overallCheckedThrough(), view.cursors().getOrDefault(CURSOR, 0L));
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  void watch(View view, Rulebook.Edition rules, long now, long sinceOutage) {
    if (!write.isDone()) {
      return;
    }
    if (now - view.rosterTime() > RENEW_MICROS) {
      write = submit(List.of());
    } else if (now - checkedThrough(view) >= OVERDUE_MICROS
        // What an outage has made late already gets the usual time from its end.
        && sinceOutage >= OVERDUE_MICROS
        && rules.version() == view.rules().version()) {
      flag(view, rules.rules(), now - OVERDUE_MICROS + AHEAD_MICROS);
    }
  }

  private CompletableFuture<Void> submit(List<Gap> gaps) {
    return ledger.submit(new Findings(List.of(), gaps, List.of(), Map.of(), Map.of()));
  }

  private void flag(View view, List<InstalledRule> rules, long to) {
    long from = checkedThrough(view);
    if (view.roster().stream().noneMatch(node -> mayHaveRun(node, from, to))) {
      return;
    }
    stalledAt = from == flaggedThrough ? stalledAt : from;
    flaggedThrough = to;
    List<Integer> late =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(partition -> view.checkedThrough().get(partition) < to)
            .boxed()
            .toList();
    Map<Long, List<String>> rulesByStart = new TreeMap<>();
    for (InstalledRule rule : rules) {
      String name = rule.rule().name();
      long openSince =
          late.stream().mapToLong(part -> view.openSince().get(name, part)).min().orElse(0);
      long start =
          Math.max(rule.installedAt(), Math.max(openSince, from - rule.rule().reachMicros()));
      if (start <= to) {
        rulesByStart.computeIfAbsent(start, unused -> new ArrayList<>()).add(name);
      }
    }
    List<Gap> gaps = new ArrayList<>();
    rulesByStart.forEach((start, names) -> gaps.add(gap(names, start, to, late)));
    write = CompletableFuture.allOf(submit(gaps), ledger.advanceCursor(CURSOR, to));
  }

  private Gap gap(List<String> rules, long from, long to, List<Integer> late) {
    byte[] name = ("behind " + stalledAt + " " + rules).getBytes(UTF_8);
    return new Gap(
        UUID.nameUUIDFromBytes(name).toString().replace("-", ""),
        rules,
        Times.instant(from - MARGIN_MICROS),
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
}

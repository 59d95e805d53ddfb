package io.causeline.monitor.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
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
 * say so itself, so this runs on the exchange thread and looks only at the ledger.
 *
 * <p>How far it has flagged is stored apart from the partitions' times. The engines go by those, so
 * they still check late what was flagged, and store its reports.
 */
public final class Watchdog {
  /** The ledger's cursor that holds the time through which it has flagged. */
  public static final String CURSOR = "watchdog";

  /** A gap reaches this much further than it must, so that it need not be stated again at once. */
  private static final long AHEAD_MICROS = 500_000;

  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private long flaggedThrough;
  private long stalledAt;

  public Watchdog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The time up to which every violation has a report or a gap. */
  public static long checkedThrough(View view) {
    return Math.max(view.overallCheckedThrough(), view.cursors().getOrDefault(CURSOR, 0L));
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  public void watch(View view, RuleEdition rules, long now, long sinceOutage) {
    if (write.isDone()
        // A view that stands still says nothing of what has been checked.
        && now - view.rosterTime() < Timing.AGENT_RESENDS
        && now - checkedThrough(view) >= Timing.OVERDUE
        // What an outage has made late already gets the usual time from its end.
        && sinceOutage >= Timing.OVERDUE
        && rules.version() == view.rules().version()) {
      flag(view, rules.rules(), now - Timing.OVERDUE + AHEAD_MICROS);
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
        Times.instant(from - Timing.CLOCK_ERROR_MAX),
        Times.instant(to),
        "checking fell over 8 s behind, so reports may come late",
        null,
        null,
        late.size() == Keys.PARTITIONS ? null : late,
        List.of());
  }

  private static boolean mayHaveRun(NodeState node, long from, long to) {
    return node.joinedAt() <= to && (!NodeMarks.hasEnded(node) || node.since() >= from);
  }
}

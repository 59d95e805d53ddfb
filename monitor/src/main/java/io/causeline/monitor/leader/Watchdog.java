package io.causeline.monitor.leader;

import static io.causeline.engine.owner.StoredGaps.LATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.gap.Joins;
import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.OverloadGap;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The leader's duty of flagging what will not be checked in time. An engine that is too busy cannot
 * say so itself, so this runs on the exchange thread and looks only at the ledger.
 *
 * <p>How far it has flagged is stored apart from the partitions' times. The engines go by those, so
 * they still check late what was flagged, and store its reports.
 */
public final class Watchdog {

  /** A gap reaches this much further than it must, so that it need not be stated again at once. */
  private static final long AHEAD_MICROS = 500_000;

  /** Once so much more is checked, a gap that starts later takes the open one's place. */
  private static final long NARROWED_BY_MICROS = Timing.AGENT_RESENDS;

  /** Under an uneven overload the open gap may close for a while. */
  private static final long ONE_INCIDENT_MICROS = 6 * Timing.PROMISE;

  private static final List<Integer> ALL_PARTITIONS =
      IntStream.range(0, Keys.PARTITIONS).boxed().toList();

  private static final int WRITES_MAX = 8;

  private record Stretch(long from, long to) {}

  private final Ledger ledger;
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();
  private long flaggedThrough;
  private long stalledAt;
  private CompletableFuture<Void> opening = CompletableFuture.completedFuture(null);
  private long openedAt;
  private long openedAfter;
  private String incident = "";
  private Set<Integer> joinsFlagged = Set.of();

  public Watchdog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. {@code now} is cluster time. */
  public void watch(View view, RuleEdition rules, Overload overload, long now, long sinceOutage) {
    // A view that stands still says nothing of what has been checked, and what an outage has made
    // late already gets the usual time from its end. But overload slows the ledger down too,
    // and a gap that was open before a long election must go on at once.
    boolean gapIsOpen = view.flaggedThrough() > view.overallCheckedThrough();
    boolean ledgerWorks =
        view.health().ready()
            && now - view.rosterTime() < Timing.AGENT_RESENDS
            && (gapIsOpen || sinceOutage >= Timing.OVERDUE);
    boolean opens =
        view.isUnderOpenGap()
            ? isWorthNarrowing(view, now)
            : now - view.toldThrough() >= overload.lagMax();
    if (opens && opening.isDone()) {
      open(view, rules, overload.reason(), now);
    }
    writes.removeIf(CompletableFuture::isDone);
    long from = Math.max(view.promisedThrough(), writes.isEmpty() ? 0 : flaggedThrough);
    if ((overload.isFarBehind() || ledgerWorks)
        && now - from >= Timing.OVERDUE
        && writes.size() < WRITES_MAX) {
      flag(view, rules, now - Timing.OVERDUE + AHEAD_MICROS);
    }
  }

  private boolean isWorthNarrowing(View view, long now) {
    // Once checking has caught up the gap soon closes, and a new one would begin in healthy time.
    if (now - view.overallCheckedThrough() < OverloadGap.CAUGHT_UP_MICROS) {
      return false;
    }
    // The slower checking is, the longer a gap would otherwise cover what has been checked.
    return view.promisedThrough() - openedAfter
        >= (now - openedAt < NARROWED_BY_MICROS ? NARROWED_BY_MICROS : AHEAD_MICROS);
  }

  /**
   * Puts all that is unchecked, and all that will follow, under a gap until checking catches up.
   */
  private void open(View view, RuleEdition rules, String reason, long now) {
    Map<Long, Set<String>> rulesByStart = new LinkedHashMap<>();
    for (EndedRule rule : RulesInForce.after(view.promisedThrough(), view, rules)) {
      rulesByStart
          .computeIfAbsent(startOf(rule, view, ALL_PARTITIONS), unused -> new LinkedHashSet<>())
          .add(rule.name());
    }
    if (rulesByStart.isEmpty() || !anyMayHaveRun(view, new Stretch(view.promisedThrough(), now))) {
      return;
    }
    List<Gap> parts = new ArrayList<>();
    rulesByStart.forEach(
        (start, names) ->
            parts.add(gap(now, names, new Stretch(start, now), reason, ALL_PARTITIONS)));
    incident = now - openedAt < ONE_INCIDENT_MICROS ? incident : parts.get(0).id();
    openedAt = now;
    openedAfter = view.promisedThrough();
    parts.replaceAll(part -> part.endingAt(null).partOf(incident));
    opening = ledger.flag(parts, Ledger.UNTIL_CAUGHT_UP);
  }

  /** It starts from what is stored, so that it depends on no earlier write that is still out. */
  private void flag(View view, RuleEdition rules, long to) {
    long from = view.promisedThrough();
    List<Integer> late =
        ALL_PARTITIONS.stream()
            .filter(partition -> view.checkedThrough().get(partition) < to)
            .toList();
    Map<Stretch, Set<String>> rulesByStretch = new LinkedHashMap<>();
    for (EndedRule rule : RulesInForce.after(from, view, rules)) {
      var stretch = new Stretch(startOf(rule, view, late), Math.min(to, rule.endedAt()));
      if (stretch.from <= stretch.to && anyMayHaveRun(view, stretch)) {
        rulesByStretch.computeIfAbsent(stretch, unused -> new LinkedHashSet<>()).add(rule.name());
      }
    }
    // Time in which no node ran is passed with no gap, once the roster shows that none did.
    if (to > view.rosterTime()
        && rulesByStretch.isEmpty()
        && !anyMayHaveRun(view, new Stretch(from, to))) {
      return;
    }
    stalledAt = from == flaggedThrough || !writes.isEmpty() ? stalledAt : from;
    flaggedThrough = to;
    List<Gap> gaps = new ArrayList<>();
    rulesByStretch.forEach(
        (stretch, names) -> gaps.add(gap(stalledAt, names, stretch, LATE, late)));
    gaps.addAll(unreadJoins(view, rules, to));
    writes.add(ledger.flag(gaps, to));
  }

  /** The earliest trigger in these partitions whose violation may have no report or gap yet. */
  private static long startOf(EndedRule rule, View view, List<Integer> partitions) {
    long openSince = partitions.stream().mapToLong(it -> openSince(view, rule, it)).min().orElse(0);
    // What is known of open matches is of the rule's latest version.
    long open = rule.endedAt() == Long.MAX_VALUE ? openSince : 0;
    return Math.max(
        rule.installedAt(), Math.max(open, view.promisedThrough() - rule.reachMicros()));
  }

  /** The oldest match that may be open in a partition, and that no gap of a leader covers yet. */
  private static long openSince(View view, EndedRule rule, int partition) {
    long stored = view.openSince().get(rule.name(), partition);
    // One that has not come as far as the last gap was named in it, with all its open matches.
    boolean flagged = view.checkedThrough().get(partition) < view.flaggedThrough();
    return flagged && rule.reachMicros() == Clause.FOREVER
        ? Math.max(stored, view.flaggedThrough())
        : stored;
  }

  /** A partition that is late would say this only after the time had long been passed. */
  private List<Gap> unreadJoins(View view, RuleEdition rules, long to) {
    long readThrough = view.overallCheckedThrough();
    List<NodeState> unread =
        view.roster().stream()
            .filter(node -> Joins.mayBeUnread(node, readThrough) && node.begunAt() < to)
            .toList();
    List<Gap> gaps =
        unread.stream()
            .filter(node -> !joinsFlagged.contains(node.id()))
            .flatMap(node -> unreadJoin(node, view, rules).stream())
            .toList();
    joinsFlagged = unread.stream().map(NodeState::id).collect(Collectors.toSet());
    return gaps;
  }

  private static Optional<Gap> unreadJoin(NodeState node, View view, RuleEdition rules) {
    Map<String, Long> installedAt = rules.concernedBy(node.begunAt(), node.joinedAt());
    // The latest version may not have been compiled yet.
    view.rules().rules().stream()
        .filter(Installed::on)
        .forEach(rule -> installedAt.putIfAbsent(rule.name(), rule.installedAt()));
    return Joins.gap(node, installedAt, Timing.CLOCK_ERROR_MAX);
  }

  private static Gap gap(
      long stalledAt, Set<String> rules, Stretch stretch, String reason, List<Integer> late) {
    byte[] name = ("behind " + stalledAt + " " + rules).getBytes(UTF_8);
    return new Gap(
            UUID.nameUUIDFromBytes(name).toString().replace("-", ""),
            List.copyOf(rules),
            Times.instant(stretch.from - Timing.CLOCK_ERROR_MAX),
            Times.instant(stretch.to),
            reason,
            null,
            null,
            late.size() == Keys.PARTITIONS ? null : late,
            List.of())
        .causedBy(Cause.BEHIND);
  }

  private static boolean anyMayHaveRun(View view, Stretch stretch) {
    return view.storage().forgottenNodes().mayHaveRun(stretch.from, stretch.to)
        || view.roster().stream()
            .anyMatch(
                node ->
                    node.joinedAt() <= stretch.to
                        && (!NodeMarks.hasEnded(node) || node.since() >= stretch.from));
  }
}

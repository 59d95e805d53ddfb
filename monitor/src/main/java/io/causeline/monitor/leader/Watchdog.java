package io.causeline.monitor.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.gap.Joins;
import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.RuleSet.Installed;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Standing;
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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  /** After a skip the monitors are up to date for a moment, and as overloaded as before. */
  private static final long SKIPS_COUNT_MICROS = 2 * Timing.PROMISE;

  private static final int WRITES_MAX = 8;
  private static final String LATE = "checking fell over 8 s behind, so reports may come late";
  private static final String OVERLOADED =
      "checking fell behind under overload, so reports may come late";

  private record Stretch(long from, long to) {}

  private final Ledger ledger;
  private final Consumer<List<Gap>> stored;
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();
  private long flaggedThrough;
  private long stalledAt;
  private long overdueAt;
  private long ledgerWasSlowAt;
  private Set<Integer> joinsFlagged = Set.of();

  /** {@code stored} is told of its gaps, on any thread. */
  public Watchdog(Ledger ledger, Consumer<List<Gap>> stored) {
    this.stored = stored;
    this.ledger = ledger;
  }

  /** The time up to which every violation has a report or a gap. */
  public static long checkedThrough(View view) {
    return view.promisedThrough();
  }

  /**
   * Call it only while this monitor leads. {@code now} is cluster time.
   *
   * @param live the members that are live, this one among them
   * @param starvedAt when it last lacked processor time
   */
  public void watch(
      View view,
      RuleEdition rules,
      Map<String, Standing> live,
      long now,
      long sinceOutage,
      long starvedAt) {
    boolean skipping =
        live.values().stream().anyMatch(it -> now - it.judging().skippedAt() < SKIPS_COUNT_MICROS);
    boolean overloaded = skipping || areSaturated(view.workers(), live);
    ledgerWasSlowAt = overloaded && now - view.rosterTime() > Timing.RETRY ? now : ledgerWasSlowAt;
    boolean takesCare = now - Math.max(starvedAt, ledgerWasSlowAt) < SKIPS_COUNT_MICROS;
    long overdue =
        !overloaded
            ? Timing.OVERDUE
            : takesCare ? overdueWithRoomForAnElection(view, now) : Timing.OVERLOADED;
    // A view that stands still says nothing of what has been checked, and what an outage has made
    // late already gets the usual time from its end. But overload slows the ledger down too,
    // and a gap that was open before a long election must go on at once.
    boolean gapIsOpen = view.flaggedThrough() > view.overallCheckedThrough();
    boolean ledgerWorks =
        view.health().ready()
            && now - view.rosterTime() < Timing.AGENT_RESENDS
            && (gapIsOpen || sinceOutage >= Timing.OVERDUE);
    writes.removeIf(CompletableFuture::isDone);
    long from = Math.max(checkedThrough(view), writes.isEmpty() ? 0 : flaggedThrough);
    if ((skipping || ledgerWorks) && now - from >= overdue && writes.size() < WRITES_MAX) {
      flag(view, rules, now - overdue + AHEAD_MICROS, overloaded ? OVERLOADED : LATE);
    }
  }

  /** Under overload a gap is coming anyway, and this monitor's death must fit in the time left. */
  private long overdueWithRoomForAnElection(View view, long now) {
    if (now - view.overallCheckedThrough() >= Timing.OVERDUE_WHILE_STARVED) {
      overdueAt = now;
    }
    return now - overdueAt < Timing.PROMISE
        ? Timing.OVERDUE_ONCE_FLAGGED
        : Timing.OVERDUE_WHILE_STARVED;
  }

  private static boolean areSaturated(List<String> workers, Map<String, Standing> live) {
    long saturated =
        workers.stream().map(live::get).filter(it -> it != null && it.isSaturated()).count();
    return 2 * saturated > workers.size();
  }

  /** It starts from what is stored, so that it depends on no earlier write that is still out. */
  private void flag(View view, RuleEdition rules, long to, String reason) {
    long from = checkedThrough(view);
    List<Integer> late =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(partition -> view.checkedThrough().get(partition) < to)
            .boxed()
            .toList();
    Map<Stretch, Set<String>> rulesByStretch = new LinkedHashMap<>();
    for (EndedRule rule : RulesInForce.after(from, view, rules)) {
      long openSince = late.stream().mapToLong(part -> openSince(view, rule, part)).min().orElse(0);
      // What is known of open matches is of the rule's latest version.
      long open = rule.endedAt() == Long.MAX_VALUE ? openSince : 0;
      long start = Math.max(rule.installedAt(), Math.max(open, from - rule.reachMicros()));
      var stretch = new Stretch(start, Math.min(to, rule.endedAt()));
      if (stretch.from <= stretch.to && anyMayHaveRun(view, stretch)) {
        rulesByStretch.computeIfAbsent(stretch, unused -> new LinkedHashSet<>()).add(rule.name());
      }
    }
    if (rulesByStretch.isEmpty() && !anyMayHaveRun(view, new Stretch(from, to))) {
      return;
    }
    stalledAt = from == flaggedThrough || !writes.isEmpty() ? stalledAt : from;
    flaggedThrough = to;
    List<Gap> gaps = new ArrayList<>();
    rulesByStretch.forEach((stretch, names) -> gaps.add(gap(names, stretch, reason, late)));
    List<Gap> behind = List.copyOf(gaps);
    gaps.addAll(unreadJoins(view, to));
    writes.add(ledger.flag(gaps, to).thenRun(() -> stored.accept(behind)));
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
  private List<Gap> unreadJoins(View view, long to) {
    long readThrough = view.overallCheckedThrough();
    List<NodeState> unread =
        view.roster().stream()
            .filter(node -> Joins.mayBeUnread(node, readThrough) && node.begunAt() < to)
            .toList();
    Map<String, Long> installedAt = new LinkedHashMap<>();
    view.rules().rules().stream()
        .filter(Installed::on)
        .forEach(rule -> installedAt.put(rule.name(), rule.installedAt()));
    List<Gap> gaps =
        unread.stream()
            .filter(node -> !joinsFlagged.contains(node.id()))
            .flatMap(node -> Joins.gap(node, installedAt, Timing.CLOCK_ERROR_MAX).stream())
            .toList();
    joinsFlagged = unread.stream().map(NodeState::id).collect(Collectors.toSet());
    return gaps;
  }

  private Gap gap(Set<String> rules, Stretch stretch, String reason, List<Integer> late) {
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
        List.of());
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

package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.History;
import io.causeline.rules.Relation;
import io.causeline.rules.Rule;
import io.causeline.verifier.Inquiry.Breach;
import io.causeline.verifier.Outcome.RuleOutcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out one rule's violations, a clause at a time, and sets its reports and gaps against them.
 */
final class RuleAudit {
  private static final long PROMISED_MICROS = 10_000_000;

  /**
   * A trigger under a timely gap cannot fail a run, and a backlog makes millions of them costly to
   * judge. So those of one range of events share a budget of search steps, and each adds a few.
   */
  private static final long STEPS_UNDER_GAPS = 500_000;

  private static final long STEPS_FOR_EACH = 100;

  private final Rule rule;
  private final Kinds kinds;
  private final Desk desk;
  private final Timeline timeline;
  private final Tally tally;
  private final Progress progress;
  private final @Nullable Consumer<Verdict> verdicts;
  private final CutLogs cutLogs;
  private final Triggers triggers;
  private final Coverage standingGaps;
  private final Coverage gapsEverSeen;
  private @Nullable HistoryEvents beginnings;

  /** The violations of the clause at hand that have a suspect. */
  private Map<Violation, Report> suspected = Map.of();

  /** The ids of those whose chains are false or short. */
  private final Set<String> faultySuspects = new HashSet<>();

  private record Found(Trigger trigger, Breach breach, List<Verdict.OwnEvent> ownEvents) {
    Violation violation() {
      return Violation.of(trigger, breach);
    }
  }

  /** A concurrent pair may be seen from a trigger in another range too, so it is settled later. */
  private record Sweep(Tally settled, List<Found> pairs) {}

  RuleAudit(
      Rule rule,
      Kinds kinds,
      Desk desk,
      Timeline timeline,
      Tally tally,
      Progress progress,
      @Nullable Consumer<Verdict> verdicts) {
    this.verdicts = verdicts;
    cutLogs = new CutLogs(desk.run(), desk.tolerance());
    this.rule = rule;
    this.kinds = kinds;
    this.desk = desk;
    this.timeline = timeline;
    this.tally = tally;
    this.progress = progress;
    triggers = new Triggers(kinds, rule);
    standingGaps = new Coverage(desk.run(), rule, desk.hashes(), timeline.gaps);
    gapsEverSeen = new Coverage(desk.run(), rule, desk.hashes(), timeline.gapVersions);
  }

  RuleOutcome run() {
    long triggersBefore = tally.triggers;
    long violatedBefore = tally.violated;
    long violationsBefore = tally.violations;
    long reportedBefore = tally.reported;
    long uncheckedBefore = tally.unchecked;
    History history = rule.history();
    // The threads that sweep would otherwise race to build this index.
    if (history != null && !cutLogs.isEmpty()) {
      beginnings(history);
    }
    boolean needsEnds = rule.clauses().stream().anyMatch(ClausePlan::isClosedByHistory);
    HistoryEvents ends =
        history == null || history.until() == null || !needsEnds
            ? null
            : new HistoryEvents(kinds, history.until(), history.key(), rule.variables().size());
    for (Clause clause : rule.clauses()) {
      ClausePlan plan = ClausePlan.of(kinds, rule, clause, ends);
      suspected = findSuspected(plan);
      checkTriggers(plan, checkReports(plan));
    }
    return new RuleOutcome(
        rule.name(),
        tally.triggers - triggersBefore,
        tally.violated - violatedBefore,
        tally.violations - violationsBefore,
        tally.reported - reportedBefore,
        tally.unchecked - uncheckedBefore);
  }

  private void checkTriggers(ClausePlan plan, Map<Violation, Report> reports) {
    Map<Violation, List<Found>> pairs = new LinkedHashMap<>();
    var reported = new IntOpenHashSet();
    reports.keySet().forEach(violation -> reported.add(violation.event()));
    suspected.keySet().forEach(violation -> reported.add(violation.event()));
    for (Sweep sweep :
        spread(
            "triggers",
            plan,
            Ranges.of(desk.run().size),
            range -> sweep(plan, range, reports, reported))) {
      tally.add(sweep.settled);
      for (Found found : sweep.pairs) {
        pairs.computeIfAbsent(found.violation(), key -> new ArrayList<>(2)).add(found);
      }
    }
    pairs.forEach((pair, ways) -> settle(plan.clause(), ways, reports.get(pair), tally));
  }

  /**
   * Settles violations as it finds them, since a backlog can break a deadline millions of times.
   */
  private Sweep sweep(
      ClausePlan plan, Ranges.Range range, Map<Violation, Report> reports, IntSet reported) {
    long stepsUnderGaps = STEPS_UNDER_GAPS;
    Desk own = desk.forAnotherThread();
    var settled = new Tally();
    List<Found> pairs = new ArrayList<>();
    long installedAt = timeline.installedAt(rule.name(), plan.clause().number());
    long concernedFrom = installedAt < desk.run().startMicros ? 0 : installedAt + desk.tolerance();
    for (int event = range.from(); event < range.to(); event++) {
      if (!triggers.last.mayMatch(event) || desk.run().time(event) <= concernedFrom) {
        continue;
      }
      for (Trigger trigger : triggers.at(event, own)) {
        var inquiry = new Inquiry(plan, trigger, own);
        List<Breach> breaches = List.of();
        if (count(inquiry, settled) && !reported.contains(event) && cannotFail(inquiry)) {
          own.order().allow(stepsUnderGaps + STEPS_FOR_EACH);
          try {
            breaches = inquiry.breaches();
          } catch (Order.OutOfSteps costly) {
            settled.unjudged++;
          }
          stepsUnderGaps = Math.max(0, own.order().allow(Long.MAX_VALUE));
        } else {
          breaches = inquiry.breaches();
        }
        settled.violated += breaches.stream().anyMatch(Breach::certain) ? 1 : 0;
        for (Breach breach : breaches) {
          var found = new Found(trigger, breach, inquiry.ownEvents(breach));
          if (breach.certain() && reachesCutLog(inquiry, breach.settledAt())) {
            settled.nearCutLogs++;
          } else if (breach.certain() && breach.partner() != Run.NONE) {
            pairs.add(found);
          } else if (breach.certain()) {
            settle(plan.clause(), List.of(found), reports.get(found.violation()), settled);
          }
        }
      }
    }
    return new Sweep(settled, pairs);
  }

  /** Counts the trigger, and returns whether it is unchecked. */
  private boolean count(Inquiry inquiry, Tally into) {
    Clause clause = inquiry.plan.clause();
    Trigger trigger = inquiry.trigger;
    into.triggers++;
    Periods.Counts period = periodAt(desk.run().time(trigger.event()), into);
    period.triggers++;
    int later = desk.lostMachines().isOfLaterFlow(trigger.event()) ? 1 : 0;
    into.laterTriggers += later;
    // A gap for one trigger is only an instant long, so the log's time can miss it.
    boolean listed = standingGaps.listsKeyOf(clause, trigger, desk.tolerance());
    if (!listed
        && !timeline.isBeyondChecking(trigger.event())
        && standingGaps.seenAt(clause, trigger, 0) == Window.NEVER) {
      return false;
    }
    into.unchecked++;
    period.unchecked++;
    if (timeline.isBeyondChecking(trigger.event())
        || standingGaps.covers(clause, trigger, desk.tolerance(), left -> left == null)) {
      into.neverChecked++;
      into.laterNeverChecked += later;
    } else if (standingGaps.covers(
        clause, trigger, desk.tolerance(), left -> left != null && left > 0)) {
      into.perhapsLeftByLateChecking++;
      into.laterPerhapsLeft += later;
    }
    into.uncheckedByStreams += desk.strands().causesReachStream(clause, trigger.event()) ? 1 : 0;
    if (verdicts != null) {
      long time = desk.run().time(trigger.event());
      verdicts.accept(
          new Verdict.Unchecked(
              rule.name(),
              clause.number(),
              trigger.named(rule),
              desk.run().nodeName(trigger.event()),
              time,
              inquiry.plan.ends() == null ? time : inquiry.openUntil(),
              listed,
              inquiry.isStillOpen()));
    }
    return true;
  }

  /** A concurrent pair needs both its triggers, and a listener needs every violation. */
  private boolean cannotFail(Inquiry inquiry) {
    Clause clause = inquiry.plan.clause();
    return verdicts == null
        && clause.relation() != Relation.CONCURRENT_WITH
        && standingGaps.leavesUnchecked(clause, inquiry.trigger, 0)
        && gapsEverSeen.toldSince(clause, inquiry.trigger, 0, Window.NEVER)
            <= desk.run().time(inquiry.trigger.event()) + PROMISED_MICROS;
  }

  /** Whether the lost end of a log lies in the trigger's window, up to this time. */
  private boolean reachesCutLog(Inquiry inquiry, long until) {
    if (cutLogs.isEmpty()) {
      return false;
    }
    long from = rule.when().size() > 1 ? Long.MIN_VALUE : inquiry.window.earliest;
    return cutLogs.overlap(Math.max(from, historyBegan(inquiry.trigger)), until);
  }

  /**
   * The time of the last beginning of the trigger's key before it, or the least time if there is
   * none.
   */
  private long historyBegan(Trigger trigger) {
    History history = rule.history();
    if (history == null) {
      return Long.MIN_VALUE;
    }
    IntArrayList begun =
        beginnings(history).between(trigger, Long.MIN_VALUE, desk.run().time(trigger.event()));
    return begun.isEmpty() ? Long.MIN_VALUE : desk.run().time(begun.topInt());
  }

  private HistoryEvents beginnings(History history) {
    if (beginnings == null) {
      beginnings = new HistoryEvents(kinds, history.from(), history.key(), rule.variables().size());
    }
    return beginnings;
  }

  private List<ReportAudit> audit(String what, ClausePlan plan, Stream<Report> ofAllRules) {
    List<Report> reports =
        ofAllRules
            .filter(report -> report.rule().equals(rule.name()))
            .filter(report -> Editions.clauseOf(report, rule) == plan.clause().number())
            .toList();
    return spread(
            what,
            plan,
            reports,
            each -> new ReportAudit(each, triggers, plan, desk.forAnotherThread(), timeline))
        .stream()
        // A report that fits either of two twins must leave one to a report that fits no other.
        .sorted(Comparator.comparingInt(ReportAudit::readingCount))
        .toList();
  }

  /** A suspect may be of a correct flow, which is no fault. */
  private Map<Violation, Report> findSuspected(ClausePlan plan) {
    Map<String, Report> byId = new LinkedHashMap<>();
    timeline.gaps.forEach(span -> span.gap().suspects().forEach(it -> byId.put(it.id(), it)));
    Map<Violation, Report> claimed = new HashMap<>();
    for (ReportAudit audit : audit("suspects", plan, byId.values().stream())) {
      if (audit.claim(claimed, new Tally()) != null && !audit.chainFaults().isEmpty()) {
        faultySuspects.add(audit.report.id());
      }
    }
    return claimed;
  }

  private Map<Violation, Report> checkReports(ClausePlan plan) {
    List<ReportAudit> audits = audit("reports", plan, timeline.reports.stream());
    Map<Violation, Report> claimed = new HashMap<>();
    List<ReportAudit> checkable = new ArrayList<>();
    for (ReportAudit audit : audits) {
      long settledAt = Times.micros(audit.report.settledAt()) - timeline.clusterAhead;
      if (cutLogs.isReachedBy(audit.report, timeline.clusterAhead)
          || audit.anyInquiry(inquiry -> reachesCutLog(inquiry, settledAt))) {
        tally.nearCutLogs++;
        audit.claim(claimed, new Tally());
        continue;
      }
      checkable.add(audit);
      if (audit.isMisledBy(Report.HISTORY, this::historyIsUntrue)) {
        tally.doubtful++;
      } else {
        ReportAudit.Reading reading = audit.claim(claimed, tally);
        tally.doubtful += reading != null && !reading.breach().certain() ? 1 : 0;
      }
    }
    List<List<ReportAudit.Fault>> faults =
        spread("chains", plan, checkable, ReportAudit::chainFaults);
    for (int i = 0; i < checkable.size(); i++) {
      ReportAudit audit = checkable.get(i);
      faults.get(i).forEach(fault -> audit.fail(tally, fault.kind(), fault.why()));
    }
    return claimed;
  }

  private <I, T> List<T> spread(String what, ClausePlan plan, List<I> items, Function<I, T> work) {
    String part = what + " of clause " + plan.clause().number();
    return progress.map(part, desk.run().size, items, work);
  }

  /** Whether an event that the clause looks for came before a beginning of its key's history. */
  private boolean historyIsUntrue(Inquiry inquiry) {
    long began = historyBegan(inquiry.trigger);
    return began != Long.MIN_VALUE
        && !inquiry
            .plan
            .targets()
            .matching(inquiry.trigger.bindings(), Long.MIN_VALUE, began)
            .isEmpty();
  }

  /** {@code ways} are the one or two triggers from which a certain violation can be seen. */
  private void settle(Clause clause, List<Found> ways, @Nullable Report report, Tally into) {
    Found first = ways.get(0);
    long settledAt = first.breach.settledAt();
    long reportSeenAt = report == null ? Window.NEVER : timeline.seenAt(report);
    long toldAt =
        ways.stream()
            .mapToLong(
                way -> gapsEverSeen.toldSince(clause, way.trigger, desk.tolerance(), reportSeenAt))
            .min()
            .orElseThrow();
    into.violations++;
    Periods.Counts period = periodAt(settledAt, into);
    period.violations++;
    Report suspect = report == null ? suspected.get(first.violation()) : null;
    if (desk.lostMachines().allArrived(first.ownEvents)) {
      into.arrived++;
      boolean hasChain = suspect != null && !faultySuspects.contains(suspect.id());
      into.arrivedTold += report != null || hasChain ? 1 : 0;
    }
    boolean inTime = report != null && reportSeenAt - settledAt <= PROMISED_MICROS;
    if (verdicts != null) {
      verdicts.accept(
          new Verdict.Violated(
              rule.name(),
              clause.number(),
              first.trigger.named(rule),
              desk.run().nodeName(first.trigger.event()),
              desk.run().time(first.trigger.event()),
              report != null,
              inTime,
              suspect != null,
              suspect == null ? null : suspect.hangsOn(),
              first.ownEvents));
    }
    if (report != null) {
      into.reported++;
      into.reportedInTime += inTime ? 1 : 0;
      period.reported++;
      period.reportedInTime += inTime ? 1 : 0;
      into.delays.add(Math.max(0, toldAt - settledAt));
    } else if (ways.stream()
        .anyMatch(way -> standingGaps.leavesUnchecked(clause, way.trigger, desk.tolerance()))) {
      into.underGap++;
      into.suspected += suspect != null ? 1 : 0;
      period.suspected += suspect != null ? 1 : 0;
      into.underGapByStreams +=
          desk.strands().causesReachStream(clause, first.trigger.event()) ? 1 : 0;
    } else {
      String denial =
          ways.stream()
                  .allMatch(
                      way ->
                          standingGaps.seenAt(clause, way.trigger, desk.tolerance())
                              == Window.NEVER)
              ? ""
              : ": its gaps say that late checking left none";
      into.fail(Failure.MISSED, () -> describe(clause, first) + denial);
      return;
    }
    long delay = toldAt - settledAt;
    if (delay > PROMISED_MICROS) {
      String what = report == null ? "its gap" : "report " + report.id();
      into.failLate(
          settledAt,
          toldAt,
          () -> describe(clause, first) + ": " + what + " came after " + delay / 1_000 + " ms");
    }
  }

  private Periods.Counts periodAt(long micros, Tally of) {
    return of.periods.at(micros - desk.run().startMicros);
  }

  private String describe(Clause clause, Found found) {
    int partner = found.breach.partner();
    return "%s, clause %d, trigger %s%s with %s = %s, settled at +%.6f s"
        .formatted(
            rule.name(),
            clause.number(),
            desk.fields().describe(found.trigger.event()),
            partner == Run.NONE ? "" : " and " + desk.fields().describe(partner),
            rule.variables().subList(0, rule.whenVariableCount()),
            found.trigger.values().subList(0, rule.whenVariableCount()),
            (found.breach.settledAt() - desk.run().startMicros) / 1e6);
  }
}

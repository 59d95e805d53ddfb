package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.History;
import io.causeline.rules.Rule;
import io.causeline.verifier.Inquiry.Breach;
import io.causeline.verifier.Outcome.RuleOutcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Works out one rule's violations, a clause at a time, and sets its reports and gaps against them.
 */
final class RuleAudit {
  private static final long PROMISED_MICROS = 10_000_000;

  private final Rule rule;
  private final Kinds kinds;
  private final Desk desk;
  private final Timeline timeline;
  private final Tally tally;
  private final Progress progress;
  private final Triggers triggers;
  private final Coverage standingGaps;
  private final Coverage gapsEverSeen;
  private @Nullable HistoryEvents beginnings;

  private record Found(Trigger trigger, Breach breach) {}

  private record Sweep(long triggers, long unchecked, List<Found> found) {}

  RuleAudit(Rule rule, Kinds kinds, Desk desk, Timeline timeline, Tally tally, Progress progress) {
    this.rule = rule;
    this.kinds = kinds;
    this.desk = desk;
    this.timeline = timeline;
    this.tally = tally;
    this.progress = progress;
    triggers = new Triggers(kinds, rule);
    standingGaps = new Coverage(desk.run(), rule, timeline.gaps);
    gapsEverSeen = new Coverage(desk.run(), rule, timeline.gapVersions);
  }

  RuleOutcome run() {
    long triggersBefore = tally.triggers;
    long violationsBefore = tally.violations;
    long reportedBefore = tally.reported;
    History history = rule.history();
    boolean needsEnds = rule.clauses().stream().anyMatch(ClausePlan::isClosedByHistory);
    HistoryEvents ends =
        history == null || history.until() == null || !needsEnds
            ? null
            : new HistoryEvents(kinds, history.until(), history.key(), rule.variables().size());
    for (Clause clause : rule.clauses()) {
      ClausePlan plan = ClausePlan.of(kinds, rule, clause, ends);
      Map<Violation, Report> reports = checkReports(plan);
      violations(plan).forEach((violation, ways) -> settle(clause, ways, reports.get(violation)));
    }
    return new RuleOutcome(
        rule.name(),
        tally.triggers - triggersBefore,
        tally.violations - violationsBefore,
        tally.reported - reportedBefore);
  }

  /** Each certain violation, with the one or two triggers from which it can be seen. */
  private Map<Violation, List<Found>> violations(ClausePlan plan) {
    Map<Violation, List<Found>> violations = new LinkedHashMap<>();
    for (Sweep sweep :
        spread("triggers", plan, Ranges.of(desk.run().size), range -> sweep(plan, range))) {
      tally.triggers += sweep.triggers;
      tally.unchecked += sweep.unchecked;
      for (Found found : sweep.found) {
        violations
            .computeIfAbsent(Violation.of(found.trigger, found.breach), key -> new ArrayList<>(2))
            .add(found);
      }
    }
    return violations;
  }

  private Sweep sweep(ClausePlan plan, Ranges.Range range) {
    Desk own = desk.forAnotherThread();
    List<Found> found = new ArrayList<>();
    long installedAt = timeline.installedAt(rule.name());
    long concernedFrom = installedAt < desk.run().startMicros ? 0 : installedAt + desk.tolerance();
    long count = 0;
    long unchecked = 0;
    for (int event = range.from(); event < range.to(); event++) {
      if (!triggers.last.mayMatch(event) || desk.run().time(event) <= concernedFrom) {
        continue;
      }
      for (Trigger trigger : triggers.at(event, own)) {
        count++;
        unchecked += standingGaps.seenAt(plan.clause(), trigger, 0) == Window.NEVER ? 0 : 1;
        for (Breach breach : new Inquiry(plan, trigger, own).breaches()) {
          if (breach.certain()) {
            found.add(new Found(trigger, breach));
          }
        }
      }
    }
    return new Sweep(count, unchecked, found);
  }

  private Map<Violation, Report> checkReports(ClausePlan plan) {
    List<Report> reports =
        timeline.reports.stream()
            .filter(report -> report.rule().equals(rule.name()))
            .filter(report -> report.clause() == plan.clause().number())
            .toList();
    List<ReportAudit> audits =
        spread(
                "reports",
                plan,
                reports,
                each -> new ReportAudit(each, triggers, plan, desk.forAnotherThread(), timeline))
            .stream()
            // A report that fits either of two twins must leave one to a report that fits no other.
            .sorted(Comparator.comparingInt(ReportAudit::readingCount))
            .toList();
    Map<Violation, Report> claimed = new HashMap<>();
    for (ReportAudit audit : audits) {
      if (audit.isMisledBy(this::historyIsUntrue)) {
        tally.doubtful++;
      } else {
        ReportAudit.Reading reading = audit.claim(claimed, tally);
        tally.doubtful += reading != null && !reading.breach().certain() ? 1 : 0;
      }
    }
    List<List<ReportAudit.Fault>> faults = spread("chains", plan, audits, ReportAudit::chainFaults);
    for (int i = 0; i < audits.size(); i++) {
      ReportAudit audit = audits.get(i);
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
    History history = rule.history();
    if (history == null) {
      return false;
    }
    if (beginnings == null) {
      beginnings = new HistoryEvents(kinds, history.from(), history.key(), rule.variables().size());
    }
    Trigger trigger = inquiry.trigger;
    long time = desk.run().time(trigger.event());
    IntArrayList begun = beginnings.between(trigger, Long.MIN_VALUE, time);
    if (begun.isEmpty()) {
      return false;
    }
    long latest = desk.run().time(begun.topInt());
    Candidates targets = inquiry.plan.targets();
    return !targets.matching(trigger.bindings(), Long.MIN_VALUE, latest).isEmpty();
  }

  private void settle(Clause clause, List<Found> ways, @Nullable Report report) {
    Found first = ways.get(0);
    long settledAt = first.breach.settledAt();
    long toldAt = firstSeen(gapsEverSeen, clause, ways);
    tally.violations++;
    if (report != null) {
      tally.reported++;
      toldAt = Math.min(toldAt, timeline.seenAt(report));
      tally.delays.add(Math.max(0, toldAt - settledAt));
    } else if (firstSeen(standingGaps, clause, ways) != Window.NEVER) {
      tally.underGap++;
    } else {
      tally.fail(Failure.MISSED, () -> describe(clause, first));
      return;
    }
    long delay = toldAt - settledAt;
    if (delay > PROMISED_MICROS) {
      String what = report == null ? "its gap" : "report " + report.id();
      tally.lateSpans.add(new Outcome.LateSpan(Times.instant(settledAt), Times.instant(toldAt)));
      tally.fail(
          Failure.LATE,
          () -> describe(clause, first) + ": " + what + " came after " + delay / 1_000 + " ms");
    }
  }

  private long firstSeen(Coverage gaps, Clause clause, List<Found> ways) {
    return ways.stream()
        .mapToLong(way -> gaps.seenAt(clause, way.trigger, desk.tolerance()))
        .min()
        .orElseThrow();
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

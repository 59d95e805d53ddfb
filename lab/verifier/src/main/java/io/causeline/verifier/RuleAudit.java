package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.rules.Clause;
import io.causeline.rules.History;
import io.causeline.rules.Relation;
import io.causeline.rules.Rule;
import io.causeline.truth.Surroundings;
import io.causeline.verifier.Inquiry.Breach;
import io.causeline.verifier.Outcome.RuleOutcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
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

  private record Found(Trigger trigger, Breach breach) {
    Violation violation() {
      return Violation.of(trigger, breach);
    }
  }

  /** A concurrent pair may be seen from a trigger in another range too, so it is settled later. */
  private record Sweep(Tally settled, List<Found> pairs) {}

  RuleAudit(Rule rule, Kinds kinds, Desk desk, Timeline timeline, Tally tally, Progress progress) {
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
    long violationsBefore = tally.violations;
    long reportedBefore = tally.reported;
    long uncheckedBefore = tally.unchecked;
    History history = rule.history();
    boolean needsEnds = rule.clauses().stream().anyMatch(ClausePlan::isClosedByHistory);
    HistoryEvents ends =
        history == null || history.until() == null || !needsEnds
            ? null
            : new HistoryEvents(kinds, history.until(), history.key(), rule.variables().size());
    for (Clause clause : rule.clauses()) {
      ClausePlan plan = ClausePlan.of(kinds, rule, clause, ends);
      checkTriggers(plan, checkReports(plan));
    }
    return new RuleOutcome(
        rule.name(),
        tally.triggers - triggersBefore,
        tally.violations - violationsBefore,
        tally.reported - reportedBefore,
        tally.unchecked - uncheckedBefore);
  }

  private void checkTriggers(ClausePlan plan, Map<Violation, Report> reports) {
    Map<Violation, List<Found>> pairs = new LinkedHashMap<>();
    for (Sweep sweep :
        spread(
            "triggers", plan, Ranges.of(desk.run().size), range -> sweep(plan, range, reports))) {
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
  private Sweep sweep(ClausePlan plan, Ranges.Range range, Map<Violation, Report> reports) {
    Desk own = desk.forAnotherThread();
    var settled = new Tally();
    List<Found> pairs = new ArrayList<>();
    long installedAt = timeline.installedAt(rule.name());
    long concernedFrom = installedAt < desk.run().startMicros ? 0 : installedAt + desk.tolerance();
    for (int event = range.from(); event < range.to(); event++) {
      if (!triggers.last.mayMatch(event) || desk.run().time(event) <= concernedFrom) {
        continue;
      }
      for (Trigger trigger : triggers.at(event, own)) {
        settled.triggers++;
        if (timeline.isBeyondChecking(event)
            || standingGaps.seenAt(plan.clause(), trigger, 0) != Window.NEVER) {
          settled.unchecked++;
          settled.uncheckedByStreams += causesReachStream(plan.clause(), event) ? 1 : 0;
        }
        for (Breach breach : new Inquiry(plan, trigger, own).breaches()) {
          var found = new Found(trigger, breach);
          if (breach.certain() && breach.partner() != Run.NONE) {
            pairs.add(found);
          } else if (breach.certain()) {
            settle(plan.clause(), List.of(found), reports.get(found.violation()), settled);
          }
        }
      }
    }
    return new Sweep(settled, pairs);
  }

  /** Whether the clause asks about causes, and those of the trigger lead into a stream. */
  private boolean causesReachStream(Clause clause, int trigger) {
    boolean backward = clause.relation() == Relation.CAUSED_BY;
    if (!desk.strands().hasStreams() || !(backward || clause.relation() == Relation.CAUSES)) {
      return false;
    }
    Run run = desk.run();
    var seen = IntOpenHashSet.of(trigger);
    var pending = IntArrayList.of(trigger);
    IntConsumer visit =
        event -> {
          if (seen.add(event)) {
            pending.push(event);
          }
        };
    while (!pending.isEmpty() && run.surroundings(pending.topInt()) != Surroundings.STREAM) {
      if (backward) {
        run.forEachCause(pending.popInt(), visit);
      } else {
        run.forEachEffect(pending.popInt(), visit);
      }
    }
    return !pending.isEmpty();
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

  /** {@code ways} are the one or two triggers from which a certain violation can be seen. */
  private void settle(Clause clause, List<Found> ways, @Nullable Report report, Tally into) {
    Found first = ways.get(0);
    long settledAt = first.breach.settledAt();
    long toldAt = firstSeen(gapsEverSeen, clause, ways);
    into.violations++;
    if (report != null) {
      into.reported++;
      toldAt = Math.min(toldAt, timeline.seenAt(report));
      into.delays.add(Math.max(0, toldAt - settledAt));
    } else if (firstSeen(standingGaps, clause, ways) != Window.NEVER) {
      into.underGap++;
      into.underGapByStreams += causesReachStream(clause, first.trigger.event()) ? 1 : 0;
    } else {
      into.fail(Failure.MISSED, () -> describe(clause, first));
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

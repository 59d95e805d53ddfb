package io.causeline.engine.match;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.match.Output.Count;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Brings the threads' results together, on the engine's own thread. */
final class Collector {

  private final Plan plan;
  private final Coverage coverage;
  private final GapBook gapBook;
  private final Watches watches;
  private List<Report> reports = new ArrayList<>();
  private List<String> cleared = new ArrayList<>();
  private Map<String, RuleCounts> counts = new HashMap<>();

  Collector(Plan plan, Coverage coverage, GapBook gapBook, Watches watches) {
    this.plan = plan;
    this.coverage = coverage;
    this.gapBook = gapBook;
    this.watches = watches;
  }

  /** An event that could not be read is a loss, which the round must know of. */
  void beforeRound(Worker worker) {

    worker.router.problems.forEach(
        (problem, events) -> {
          Slot slot = problem.slot();
          coverage.add(slot.unreadable, events.from, events.to);
          RuleCounts unchecked =
              new RuleCounts(
                  events.triggers, 0, 0, events.triggers, List.of(), List.of(problem.text()));
          slot.rules.forEach(rule -> add(rule, unchecked));
          if (slot.part == Slot.Part.TRIGGER && !slot.retired) {
            gapBook.add(new Blanket(events.from, events.to, slot.rules, "", problem.text()), null);
          }
        });
    worker.router.problems.clear();
    worker.router.firstMatches.forEach(this::noteMatch);
    worker.router.firstMatches.clear();
  }

  private void noteMatch(Route route) {
    Slot slot = route.slot;
    slot.hasMatched = true;
    plan.rules().stream()
        .filter(rule -> slot.rules.contains(rule.rule().name()))
        .forEach(
            installed -> {
              Pattern own =
                  selectorIn(installed.rule(), slot)
                      .alternatives()
                      .get(slot.selector.alternatives().indexOf(route.pattern));
              add(
                  installed.rule().name(),
                  new RuleCounts(0, 0, 0, 0, List.of(own.text()), List.of()));
            });
  }

  /** Rules that share a history may each spell it with their own variables. */
  private static Selector selectorIn(Rule rule, Slot slot) {
    if (slot.check != null || rule.history() == null) {
      return slot.selector;
    }
    Selector until = rule.history().until();
    return slot.part == Slot.Part.HISTORY_UNTIL && until != null ? until : rule.history().from();
  }

  void afterRound(Worker worker) {
    Output output = worker.output;
    reports.addAll(output.reports);
    cleared.addAll(output.cleared);
    output.unchecked.forEach(gapBook::add);
    output.restated.forEach(gapBook::restate);
    LongArrayList triples = output.watches;
    for (int at = 0; at < triples.size(); at += 3) {
      watches.add(triples.getLong(at), (int) triples.getLong(at + 1), triples.getLong(at + 2));
    }
    for (Check check : plan.checks()) {
      RuleCounts more =
          new RuleCounts(
              output.take(check, Count.TRIGGERS),
              output.take(check, Count.HELD),
              output.take(check, Count.VIOLATED),
              output.take(check, Count.UNCHECKED),
              List.of(),
              List.of(),
              output.take(check, Count.ASSUMED));
      if (!more.equals(RuleCounts.NONE)) {
        add(check.rule.name(), more);
      }
    }
    output.reports.clear();
    output.cleared.clear();
    output.unchecked.clear();
    output.restated.clear();
    triples.clear();
  }

  private void add(String rule, RuleCounts more) {
    counts.merge(rule, more, RuleCounts::plus);
  }

  Findings take(List<Gap> gaps, Map<Integer, Long> checkedThrough, OpenSince openSince) {
    Findings findings = new Findings(reports, gaps, cleared, checkedThrough, counts, openSince);
    reports = new ArrayList<>();
    cleared = new ArrayList<>();
    counts = new HashMap<>();
    return findings;
  }
}

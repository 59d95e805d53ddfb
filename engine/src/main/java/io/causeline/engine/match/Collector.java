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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Brings the threads' results together, on the engine's own thread. */
final class Collector {

  private static final int KEYS_NAMED_MAX = 100;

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
          noteLoss(slot, events);
          RuleCounts unchecked =
              new RuleCounts(
                  events.triggers, 0, 0, events.triggers, List.of(), List.of(problem.text()));
          slot.rules.forEach(rule -> add(rule, unchecked));
          if (slot.part == Slot.Part.TRIGGER && !slot.retired) {
            gapBook.add(
                new Blanket(events.from, events.to, slot.rules, "", problem.text()),
                null,
                keysOf(slot, events));
          }
        });
    worker.router.problems.clear();
    worker.router.firstMatches.forEach(this::noteMatch);
    worker.router.firstMatches.clear();
  }

  private void noteLoss(Slot slot, Router.Unreadable events) {
    long skew = coverage.clocks.skewSince(events.from);
    if (events.byKey == null) {
      slot.unreadable.add(null, Math.max(0, events.from - skew), events.to + skew);
    } else {
      events.byKey.forEach(
          (key, clocks) ->
              slot.unreadable.add(
                  UnreadableEvents.KeyPart.of(key, -1),
                  Math.max(0, clocks.getMin() - skew),
                  clocks.getMax() + skew));
    }
    coverage.noteNewLoss(events.from);
  }

  /** What could be read of some triggers' keys, or null if that narrows nothing. */
  private static @Nullable List<Map<String, Object>> keysOf(Slot slot, Router.Unreadable triggers) {
    if (triggers.byKey == null || triggers.byKey.size() > KEYS_NAMED_MAX || slot.check == null) {
      return null;
    }
    List<Map<String, Object>> keys = new ArrayList<>();
    for (List<@Nullable Object> values : triggers.byKey.keySet()) {
      Map<String, Object> key = new LinkedHashMap<>();
      for (int place = 0; place < values.size(); place++) {
        Object value = values.get(place);
        if (value != null && value != Route.UNBOUND) {
          key.put(slot.check.rule.variables().get(slot.key.get(place)), value);
        }
      }
      keys.add(key);
    }
    return keys.stream().anyMatch(Map::isEmpty) ? null : keys;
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

package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.outline.Outline;
import io.causeline.rules.Relation;
import io.causeline.rules.Rule;
import io.causeline.verifier.Inquiry.Breach;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks one report: which violation it is, if any, and whether its chain is true and whole. */
final class ReportAudit {
  final Report report;
  private final Desk desk;
  private final Timeline timeline;
  private final Placement placement;

  /** Twins, such as two equal sends of one step, give a report several readings. */
  private final List<Reading> readings = new ArrayList<>();

  /** The inquiries that found the report's trigger, but no breach that fits it. */
  private final List<Inquiry> refuting = new ArrayList<>();

  private final int readingCount;
  private @Nullable Reading chosen;

  /** A violation that the report could be about. */
  record Reading(Inquiry inquiry, Breach breach, @Nullable String partnerId) {
    Violation violation() {
      return Violation.of(inquiry.trigger, breach);
    }
  }

  /** Something false or lacking in a chain. */
  record Fault(Failure kind, String why) {}

  ReportAudit(Report report, Triggers triggers, ClausePlan plan, Desk desk, Timeline timeline) {
    this.report = report;
    this.desk = desk;
    this.timeline = timeline;
    placement = newPlacement();
    for (int event : placement.options(report.trigger())) {
      for (Trigger trigger : triggers.at(event, desk)) {
        if (hasBindingsOf(plan, trigger, triggers)) {
          addReadings(new Inquiry(plan, trigger, desk));
        }
      }
    }
    readingCount = readings.size() > 1 ? putFittingReadingsFirst() : readings.size();
  }

  int readingCount() {
    return readingCount;
  }

  /** Takes the first reading whose violation has no report yet. Null if there is none. */
  @Nullable Reading claim(Map<Violation, Report> claimed, Tally tally) {
    for (Reading reading : readings) {
      if (claimed.putIfAbsent(reading.violation(), report) == null) {
        chosen = reading;
        return reading;
      }
    }
    Report first = readings.isEmpty() ? null : claimed.get(readings.get(0).violation());
    if (first != null) {
      fail(tally, Failure.FALSE_REPORT, "its violation already has the id " + first.id());
    } else if (refuting.isEmpty()) {
      fail(tally, Failure.FALSE_REPORT, "the log has no such trigger, with " + report.bindings());
    } else {
      String trigger = desk.fields().describe(refuting.get(0).trigger.event());
      fail(tally, Failure.FALSE_REPORT, "the clause is not broken for " + trigger);
    }
    return null;
  }

  /** True if the report is wrong only in that it states an assumption which is untrue. */
  boolean isMisledBy(String assumption, Predicate<Inquiry> isUntrue) {
    return readings.isEmpty()
        && report.assumptions().contains(assumption)
        && refuting.stream().anyMatch(isUntrue);
  }

  /** Whether any trigger that the report could be about passes the test. */
  boolean anyInquiry(Predicate<Inquiry> test) {
    return refuting.stream().anyMatch(test)
        || readings.stream().map(Reading::inquiry).anyMatch(test);
  }

  /** What is wrong with the chain, as a chain of the violation that was claimed. */
  List<Fault> chainFaults() {
    List<Fault> faults = chainFaults(placement, chosen);
    if (faults.isEmpty()) {
      OutlineAudit.faults(report, Outline.of(report))
          .forEach(fault -> faults.add(new Fault(Failure.FALSE_LINK, fault)));
    }
    return faults;
  }

  private List<Fault> chainFaults(Placement placed, @Nullable Reading reading) {
    if (reading != null) {
      placed.choose(report.trigger(), reading.inquiry.trigger.event());
      if (reading.partnerId != null) {
        placed.choose(reading.partnerId, reading.breach.partner());
      } else if (reading.inquiry.plan.clause().negated()) {
        report.matches().forEach(id -> placed.prefer(id, reading.inquiry::mayCount));
      }
    }
    Chain chain = placed.finish();
    List<Fault> faults = new ArrayList<>();
    chain.falsehoods.forEach(falsehood -> faults.add(new Fault(Failure.FALSE_LINK, falsehood)));
    if (reading == null) {
      return faults;
    }
    Inquiry inquiry = reading.inquiry;
    if (report.assumptions().contains(Report.SINGLE_INCARNATION)) {
      faults.add(new Fault(Failure.FALSE_REPORT, "it assumes a single incarnation"));
    }
    for (String id : report.matches()) {
      int event = chain.event(id);
      if (event == Run.NONE
          || inquiry.matches(event).stream().allMatch(match -> match.condition() == Answer.NO)) {
        faults.add(
            new Fault(Failure.FALSE_LINK, "it lists " + id + " as a match, which it is not"));
      }
    }
    var owed = new OwedCauses(report, chain, inquiry, desk, timeline::mayBeLost);
    faults.addAll(
        new Explanations(
                report, chain, inquiry, owed, new Descriptions(desk, timeline.clusterAhead))
            .faults());
    new ChainDuties(report, chain, inquiry, desk, owed, timeline::mayBeLost)
        .lacking(reading.breach, Times.micros(report.settledAt()) - timeline.clusterAhead).stream()
            .findFirst()
            .ifPresent(lack -> faults.add(new Fault(Failure.SHORT_CHAIN, lack)));
    return faults;
  }

  /** Twins may differ in their causes alone, so the readings that fit the whole chain go first. */
  private int putFittingReadingsFirst() {
    List<Reading> fitting = readings.stream().filter(this::fitsChain).toList();
    readings.removeAll(fitting);
    readings.addAll(0, fitting);
    return fitting.isEmpty() ? readings.size() : fitting.size();
  }

  private boolean fitsChain(Reading reading) {
    return chainFaults(newPlacement(), reading).isEmpty();
  }

  private Placement newPlacement() {
    return new Placement(report, new Descriptions(desk, timeline.clusterAhead));
  }

  private void addReadings(Inquiry inquiry) {
    int before = readings.size();
    List<Breach> breaches = inquiry.breaches();
    breaches.stream()
        .filter(breach -> breach.partner() == Run.NONE)
        .forEach(breach -> readings.add(new Reading(inquiry, breach, null)));
    for (String id : report.matches()) {
      for (int partner : placement.options(id)) {
        breaches.stream()
            .filter(breach -> breach.partner() == partner)
            .forEach(breach -> readings.add(new Reading(inquiry, breach, id)));
      }
    }
    if (readings.size() == before) {
      refuting.add(inquiry);
    }
  }

  private boolean hasBindingsOf(ClausePlan plan, Trigger trigger, Triggers triggers) {
    Rule rule = plan.rule();
    // A race's one suspect leaves out the values in which its possible `when` events differ.
    boolean mayLackSome =
        report.hangsOn() != null
            && plan.clause().relation() == Relation.CONCURRENT_WITH
            && rule.when().size() > 1;
    for (int variable = 0; variable < rule.whenVariableCount(); variable++) {
      Object stated = report.bindings().get(rule.variables().get(variable));
      Object value = trigger.bindings()[variable];
      if (stated == null
          ? value != null && !(mayLackSome && mayDiffer(trigger, variable, triggers))
          : !desk.hashes().logged(stated).equals(value)) {
        return false;
      }
    }
    return true;
  }

  private boolean mayDiffer(Trigger trigger, int variable, Triggers triggers) {
    return triggers.possibleAt(trigger.event(), desk).stream()
        .anyMatch(
            other -> !Objects.equals(other.bindings()[variable], trigger.bindings()[variable]));
  }

  void fail(Tally tally, Failure kind, String why) {
    tally.fail(
        kind,
        () ->
            "report %s (%s, clause %d): %s"
                .formatted(report.id(), report.rule(), report.clause(), why));
  }
}

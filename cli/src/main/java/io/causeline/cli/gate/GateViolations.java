package io.causeline.cli.gate;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.RuleSet;
import io.causeline.wire.gate.TestEnd;
import io.causeline.wire.gate.TestName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sorts a run's reports by the tests that caused them, and sets aside those of a teardown. */
final class GateViolations {
  private static final int SHOWN_MOST = 10;

  /**
   * One rule's reports that the same tests have caused.
   *
   * @param tests empty if no chain leads to one. Several have caused the trigger together
   */
  record Culprit(String rule, Set<TestName> tests) {}

  record Tally(long count, Report example) {}

  final List<Report> shown = new ArrayList<>();
  final Map<Culprit, Tally> broken = new LinkedHashMap<>();
  final Map<Culprit, Tally> cutShort = new LinkedHashMap<>();

  private final RuleSet rules;
  private final List<TestEnd> ends;

  GateViolations(RuleSet rules, List<TestEnd> ends) {
    this.rules = rules;
    this.ends = ends;
  }

  void add(Report report) {
    Culprit culprit = new Culprit(report.rule(), testsBehind(report));
    boolean isCut = isCutShort(report, culprit.tests);
    (isCut ? cutShort : broken)
        .merge(culprit, new Tally(1, report), (old, more) -> new Tally(old.count + 1, old.example));
    if (!isCut && shown.size() < SHOWN_MOST) {
      shown.add(report);
    }
  }

  long countCutShort() {
    return cutShort.values().stream().mapToLong(Tally::count).sum();
  }

  /**
   * Walks back along the trigger's causes. It stops at the first thread on each way, since what a
   * thread has waited for before may be an earlier test's.
   */
  static Set<TestName> testsBehind(Report report) {
    Map<String, Event> events =
        report.events().stream().collect(Collectors.toMap(Event::id, Function.identity()));
    Map<String, List<Link>> into = report.links().stream().collect(Collectors.groupingBy(Link::to));
    Set<TestName> tests = new LinkedHashSet<>();
    Set<String> seen = new HashSet<>();
    for (Deque<String> open = new ArrayDeque<>(List.of(report.trigger())); !open.isEmpty(); ) {
      Event event = events.get(open.remove());
      if (event == null || !seen.add(event.id())) {
        continue;
      }
      TestName test = TestName.ofThread(event.thread());
      if (test != null) {
        tests.add(test);
      } else if (event.thread() == null
          || event.continuation()
          || event.kind() != Event.Kind.SEND) {
        open.addAll(causesOf(event, into.getOrDefault(event.id(), List.of()), events));
      }
    }
    // What a class has set up for all its tests says nothing beside one of them.
    return tests.stream().allMatch(it -> it.test().isEmpty())
        ? tests
        : tests.stream()
            .filter(it -> !it.test().isEmpty())
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** A chain also links an actor's earlier steps, which cause nothing in this one. */
  private static List<String> causesOf(Event event, List<Link> links, Map<String, Event> events) {
    List<String> causes = new ArrayList<>();
    links.stream()
        .filter(it -> it.kind() == Link.Kind.MESSAGE)
        .forEach(it -> causes.add(it.from()));
    if (causes.isEmpty() || event.continuation()) {
      List<Event> earlier =
          links.stream()
              .filter(it -> it.kind() == Link.Kind.SAME_ACTOR)
              .map(it -> events.get(it.from()))
              .filter(it -> it != null && it.kind() != Event.Kind.SEND)
              .filter(it -> Objects.equals(it.step(), event.step()) || !beginsStep(event))
              .toList();
      earlier.stream()
          .max(Comparator.comparing(Event::time))
          .ifPresent(latest -> causes.add(latest.id()));
    }
    return causes;
  }

  private static boolean beginsStep(Event event) {
    return event.kind() == Event.Kind.RECEIVE && !event.continuation();
  }

  /**
   * Whether the event that is missing might still have come in time, had the test gone on. That
   * takes both the test's end and a stop, of an actor system or of an actor in the chain.
   */
  private boolean isCutShort(Report report, Set<TestName> tests) {
    long deadline = Times.micros(report.settledAt());
    long begun =
        report.events().stream()
            .filter(it -> it.id().equals(report.trigger()))
            .mapToLong(it -> Times.micros(it.time()))
            .min()
            .orElse(deadline);
    List<TestEnd> runs = tests.stream().flatMap(test -> runAt(begun, test).stream()).toList();
    if (runs.isEmpty()
        || runs.size() < tests.size()
        || runs.stream().anyMatch(run -> run.micros() >= deadline)
        || !awaitsEvent(report)) {
      return false;
    }
    Set<Long> processes = runs.stream().map(TestEnd::process).collect(Collectors.toSet());
    return report.events().stream()
            .anyMatch(it -> it.kind() == Event.Kind.STOP && Times.micros(it.time()) > begun)
        || ends.stream()
            .filter(it -> it.test() == null && processes.contains(it.process()))
            .anyMatch(it -> it.micros() >= begun && it.micros() < deadline);
  }

  /** A test may run more than once. This is the last run that had begun by then. */
  private Optional<TestEnd> runAt(long micros, TestName test) {
    return ends.stream()
        .filter(it -> test.equals(it.test()) && it.begun() <= micros)
        .max(Comparator.comparingLong(TestEnd::begun).thenComparingLong(TestEnd::micros));
  }

  /** One that came too late has shown that the window was too short. */
  private boolean awaitsEvent(Report report) {
    Clause clause =
        rules.rules().stream()
            .filter(rule -> rule.name().equals(report.rule()))
            .findAny()
            .orElseThrow()
            .clauses()
            .get(report.clause() - 1);
    if (!clause.relation().forward() || clause.negated()) {
      return false;
    }
    // Of several that are due, some may have come.
    return clause.count() > 1
        ? report.events().stream()
            .filter(it -> report.matches().contains(it.id()))
            .noneMatch(it -> it.time().isAfter(report.settledAt()))
        : report.missing() != null && report.matches().isEmpty();
  }
}

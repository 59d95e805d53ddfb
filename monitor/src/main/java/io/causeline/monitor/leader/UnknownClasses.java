package io.causeline.monitor.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.AgentNotes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.check.NeededNames;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.InstalledClause;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import io.causeline.wire.Keys;
import io.causeline.wire.KindNames;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a gap open for each rule that may hold only because it names a class that no JVM has had.
 * Such a rule may have no trigger at all, so no engine would flag it. If the class comes after all,
 * the rule has missed nothing, and the gap is withdrawn.
 */
public final class UnknownClasses {
  /** So long after a JVM has the rules, the ledger has its names. Services start apart, too. */
  private static final long TOLD_WITHIN_MICROS = 5_000_000;

  private static final long WITHDRAWN_AFTER_MICROS = 1_000_000;
  private static final long LOOK_EVERY_MICROS = 250_000;
  private static final Map<Integer, Long> NOTHING_LEFT =
      IntStream.range(0, Keys.PARTITIONS).boxed().collect(Collectors.toMap(it -> it, it -> 0L));

  private final Ledger ledger;
  private final NodeMarks marks;
  private final Executor reader;
  private final NeededNames names = new NeededNames();
  private CompletableFuture<?> step = CompletableFuture.completedFuture(null);
  private volatile Set<String> soughtInCatalog = Set.of();
  private long firstLookedAt;
  private long lookedAt;
  private long withdrawnAt;

  /** {@code reader} may wait for the ledger. */
  public UnknownClasses(Ledger ledger, NodeMarks marks, Executor reader) {
    this.ledger = ledger;
    this.marks = marks;
    this.reader = reader;
  }

  /** Call it only while this monitor leads. It never waits. */
  public void flag(View view, Rulebook.Edition rules, long now) {
    if (!step.isDone()
        || Math.abs(now - lookedAt) < LOOK_EVERY_MICROS
        || rules.version() != view.rules().version()) {
      return;
    }
    firstLookedAt = firstLookedAt == 0 ? now : firstLookedAt;
    lookedAt = now;
    Set<String> unknown = names.allUnknown(rules, view);
    if (!soughtInCatalog.containsAll(unknown) && !view.roster().isEmpty()) {
      step = seekInCatalog(unknown);
      return;
    }
    List<Gap> changed = changes(view, rules, now);
    List<String> needless = needless(view, now);
    if (!changed.isEmpty() || !needless.isEmpty()) {
      step = ledger.submit(new Findings(List.of(), changed, needless, Map.of(), Map.of()));
    }
  }

  /**
   * The gaps whose classes have come. Whoever follows the feed has first had time to see them end.
   */
  private List<String> needless(View view, long now) {
    if (Math.abs(now - withdrawnAt) < WITHDRAWN_AFTER_MICROS) {
      return List.of();
    }
    List<String> ids =
        view.storage().agentNotes().gaps().stream()
            .filter(it -> it.to() != null && now - Times.micros(it.to()) > WITHDRAWN_AFTER_MICROS)
            .map(Gap::id)
            .toList();
    withdrawnAt = ids.isEmpty() ? withdrawnAt : now;
    return ids;
  }

  private static List<Gap> openGaps(View view) {
    return view.storage().agentNotes().gaps().stream().filter(it -> it.to() == null).toList();
  }

  /** A service may have ended before any rule named its classes. */
  private CompletableFuture<Void> seekInCatalog(Set<String> unknown) {
    return CompletableFuture.supplyAsync(() -> ledger.archive().catalog(), reader)
        .thenApply(
            catalog ->
                unknown.stream()
                    .filter(name -> catalog.stream().anyMatch(seen -> shows(seen, name)))
                    .map(Sighting::ofFoundName)
                    .toList())
        .thenCompose(
            found ->
                found.isEmpty()
                    ? CompletableFuture.<Void>completedFuture(null)
                    : ledger.addToCatalog(found))
        .thenRun(() -> soughtInCatalog = unknown);
  }

  private static boolean shows(Sighting seen, String name) {
    return seen.kind().equals(name)
        || KindNames.ofActors(seen.kind()).equals(name)
        || seen.isA(name)
        || seen.isOfActorClass(name);
  }

  private List<Gap> changes(View view, Rulebook.Edition rules, long now) {
    AgentNotes notes = view.storage().agentNotes();
    Map<String, Gap> due = gapsDue(view, rules, now);
    List<Gap> changed = new ArrayList<>();
    for (Gap open : openGaps(view)) {
      if (due.remove(open.id()) == null) {
        // A class that was only deployed late can have had no event before.
        boolean wasFound =
            notes.foundNames().stream()
                .anyMatch(name -> open.reason().equals(Gap.reasonOfUnknown(List.of(name))));
        changed.add(
            wasFound
                ? needlessUpTo(open, view.overallCheckedThrough())
                : open.endingAt(Times.instant(now)));
      }
    }
    changed.addAll(due.values());
    return changed;
  }

  /** That nothing is left can be said only of time whose reports are stored. */
  static Gap needlessUpTo(Gap open, long checkedThrough) {
    long end = Math.max(Times.micros(open.from()), checkedThrough);
    return open.endingAt(Times.instant(end)).withCheckedLate(NOTHING_LEFT);
  }

  private Map<String, Gap> gapsDue(View view, Rulebook.Edition rules, long now) {
    Map<String, Set<String>> unknown = names.unknown(rules, view);
    Map<String, Gap> due = new HashMap<>();
    if (unknown.isEmpty()) {
      return due;
    }
    List<Gap> open = openGaps(view);
    for (var installed : rules.rules().rules()) {
      Rule rule = installed.rule();
      long since =
          installed.clauses().stream().mapToLong(InstalledClause::installedAt).max().orElse(0);
      for (String name :
          namesToFlag(rule).flatMap(it -> KindNames.lacking(it, unknown, none -> false)).toList()) {
        Gap gap = gap(rule.name(), name, since);
        open.stream()
            .filter(it -> it.rules().equals(gap.rules()) && it.reason().equals(gap.reason()))
            .findAny()
            .or(
                () ->
                    Optional.of(gap)
                        .filter(
                            it ->
                                view.roster().stream().anyMatch(node -> hasTold(node, since, now))))
            .ifPresent(it -> due.put(it.id(), it));
      }
    }
    return due;
  }

  /** A node that has not been heard may be a refused one, from before an upgrade. */
  private boolean hasTold(NodeState node, long rulesSince, long now) {
    return NodeMarks.hasEnded(node)
        ? node.since() > rulesSince
        : now - Math.max(rulesSince, node.joinedAt()) > TOLD_WITHIN_MICROS
            && marks.of(node.id()).watermark() > firstLookedAt;
  }

  /**
   * An event that a clause asks for is left out: if it is missing, its trigger has a gap. But an
   * actor of an unknown kind takes no step, so that gap would wait for the deadline, or for ever.
   */
  private static Stream<String> namesToFlag(Rule rule) {
    List<Selector> selectors = new ArrayList<>(rule.selectors());
    rule.clauses().stream()
        .filter(Clause::needsMatch)
        .map(Clause::target)
        .forEach(selectors::remove);
    return Stream.of(
            selectors.stream().flatMap(Selector::names),
            rule.clauses().stream().filter(Clause::negated).flatMap(Clause::passedKinds),
            rule.clauses().stream()
                .filter(it -> it.withinSteps() != Clause.NONE)
                .filter(it -> it.reachMicros() > Timing.NODE_SILENT)
                .flatMap(it -> it.target().alternatives().stream())
                .flatMap(it -> Stream.ofNullable(it.actor().kind())))
        .flatMap(names -> names);
  }

  static Gap gap(String rule, String name, long since) {
    byte[] subject = (rule + " " + name).getBytes(UTF_8);
    return new Gap(
            AgentNotes.GAP + since + "-" + UUID.nameUUIDFromBytes(subject),
            List.of(rule),
            Times.instant(since),
            null,
            Gap.reasonOfUnknown(List.of(name)),
            null,
            null,
            null,
            List.of())
        .causedBy(Cause.UNKNOWN_CLASS);
  }
}

package io.causeline.conformance;

import io.causeline.engine.host.Timing;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleSet;
import io.causeline.truth.EventIds;
import io.causeline.truth.EventKind;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.truth.TruthLog;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Verdict;
import io.causeline.verifier.Verdict.Violated;
import io.causeline.wire.BatchHeader;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that the contract owes in spite of a fault. The verifier accepts a gap for anything,
 * so only this shows a gap that was needless. It speaks only of cases with one kind of fault.
 */
final class Owed {

  private static final long BATCH_MICROS_MAX = 1_100_000;

  private final Set<Twist> harmful;

  /** The times of the events whose past has one of the lost node, and whose future has a write. */
  private final Set<Long> afterLostNode = new HashSet<>();

  private final Set<Long> beforeWrite = new HashSet<>();

  /** The times of the {@code persists}, each of which is a write itself. */
  private final Set<Long> persisted = new HashSet<>();

  private final RuleSet rules;
  private final @Nullable Edits edits;
  private final String lostNode;
  private final boolean lostNodeIsOutOfScope;
  private final NodeServices.HiddenKeys hiddenKeys;
  private final long lostFrom;
  private final long end;
  private final List<Report> suspects;
  private final List<TruthEvent> events = new ArrayList<>();

  /** The events that are on the lost node, or have a cause there. */
  private final Set<Long> tainted = new HashSet<>();

  Owed(Set<Twist> twists, RuleSet rules, Truth truth, Agents agents, Claims claims) {
    suspects = claims.gaps().stream().flatMap(gap -> gap.suspects().stream()).toList();
    harmful = EnumSet.complementOf(EnumSet.copyOf(Twist.HARMLESS));
    harmful.retainAll(twists);
    this.rules = rules;
    edits = agents.edits;
    end = agents.end;
    lostNode = "n" + agents.faulty;
    lostNodeIsOutOfScope = agents.services.isOutOfScope(lostNode);
    hiddenKeys = agents.services.hiddenKeys(truth);
    lostFrom =
        agents.arrivals.stream()
            .filter(arrival -> arrival.node() == agents.faulty)
            .mapToLong(arrival -> BatchHeader.read(arrival.batch()).watermark())
            .max()
            .orElse(Agents.JOINED_AT);
    truth.forEachInCausalOrder(
        event -> {
          if (event.kind() == EventKind.SEND
              && event.message() != null
              && event.message().isPersisted()) {
            persisted.add(event.micros());
          }
        });
    if (harmful.equals(Set.of(Twist.NEIGHBOUR_DEATH))) {
      truth.forEachInCausalOrder(events::add);
      findTainted();
    } else if (harmful.equals(Set.of(Twist.UNRELATED_DEATH)) && twists.contains(Twist.CROSSINGS)) {
      truth.forEachInCausalOrder(events::add);
      findWaysByCrossings();
    }
  }

  Optional<String> firstUnpaid(List<Verdict> verdicts) {
    return verdicts.stream()
        .map(verdict -> Optional.ofNullable(whyOwed(verdict)).map(why -> why + ": " + verdict))
        .flatMap(Optional::stream)
        .sorted()
        .findFirst();
  }

  private @Nullable String whyOwed(Verdict verdict) {
    Rule rule =
        rules.rules().stream()
            .filter(each -> each.name().equals(verdict.rule()))
            .findAny()
            .orElseThrow();
    Clause broken =
        verdict instanceof Violated found ? rule.clauses().get(found.clause() - 1) : null;
    boolean unreported = verdict instanceof Violated found && !found.reported();
    boolean notInTime = verdict instanceof Violated found && !found.inTime();
    if (rule.history() != null && hiddenKeys.include(verdict.bindings())) {
      return null;
    } else if (!harmful.isEmpty() && Twist.DELAYS.containsAll(harmful)) {
      return unreported ? "not checked late" : null;
    } else if (edits != null && harmful.size() == 1) {
      boolean owed =
          broken == null
              ? edits.leavesAlone(rule)
              : notInTime
                  && (edits.keeps(rule.name(), broken)
                      || beginsAfter(edits.settledAt(), rule, broken, verdict));
      return owed ? "lost to a change of rules" : null;
    } else if (verdict.node().equals(lostNode)) {
      return null;
    } else if (harmful.equals(Set.of(Twist.UNRELATED_DEATH)) && lostFrom > Agents.JOINED_AT) {
      // A node that died before its first batch has not said that it is unrelated.
      // A gap names rules and not clauses, so one clause that it touches excuses it.
      boolean owed =
          broken == null
              ? rule.clauses().stream().allMatch(clause -> ignoresUnrelatedNodes(clause, verdict))
              : notInTime && ignoresUnrelatedNodes(broken, verdict);
      return owed ? "touched by an unrelated death" : null;
    } else if (harmful.equals(Set.of(Twist.NEIGHBOUR_DEATH)) && broken != null && unreported) {
      return whyOwedBesideLoss(rule, broken, verdict);
    }
    return null;
  }

  /** Whether all that the verdict rests on came after a time. */
  private static boolean beginsAfter(long time, Rule rule, Clause clause, Verdict verdict) {
    long back = clause.relation().forward() ? 0 : clause.withinMicros();
    // A batch counts as read under the oldest plan of any part of it.
    return rule.history() == null
        && rule.when().size() == 1
        && back != Clause.NONE
        && verdict.micros() - back > time + BATCH_MICROS_MAX;
  }

  /** A lost node may have written or read any crossing. */
  private boolean ignoresUnrelatedNodes(Clause clause, Verdict verdict) {
    return (clause.relation() != Relation.CONCURRENT_WITH
            || (lostNodeIsOutOfScope && beforeWrite.isEmpty()))
        && !afterLostNode.contains(verdict.micros())
        && !(clause.relation().forward() && beforeWrite.contains(verdict.micros()))
        && !(clause.relation().forward() && persisted.contains(verdict.micros()))
        && !isKnownToGiveUp(clause)
        && (lostNodeIsOutOfScope
            || clause.relation().backward()
            || clause.withinMicros() != Clause.NONE
            || clause.withinSteps() != Clause.NONE);
  }

  /** A known limit: once anything was written, a long window may not stay open through a loss. */
  private boolean isKnownToGiveUp(Clause clause) {
    return !Case.STRICT && !beforeWrite.isEmpty() && clause.reachMicros() > Timing.NODE_SILENT;
  }

  private @Nullable String whyOwedBesideLoss(Rule rule, Clause clause, Verdict verdict) {
    if (clause.negated()
        || clause.unless() != null
        || rule.history() != null
        || rule.when().size() > 1) {
      return null;
    }
    TruthEvent trigger =
        events.stream().filter(event -> event.micros() == verdict.micros()).findAny().orElseThrow();
    if (clause.relation() == Relation.CAUSED_BY) {
      return tainted.contains(trigger.id()) ? null : "not decided by its causes";
    }
    boolean ownEvents =
        clause.text().matches("must [a-z ]+ E[(]x[)] \\w+ B([(]k: x[)])? within \\d+ms");
    return ownEvents
            && isOnlyIncarnationAndHasNoB(trigger, verdict, clause)
            && !isSuspect(verdict, clause)
        ? "neither a report nor a suspect with its chain"
        : null;
  }

  private boolean isSuspect(Verdict verdict, Clause clause) {
    return suspects.stream()
        .filter(
            suspect -> suspect.rule().equals(verdict.rule()) && suspect.clause() == clause.number())
        .flatMap(
            suspect -> suspect.events().stream().filter(it -> it.id().equals(suspect.trigger())))
        .anyMatch(trigger -> Times.micros(trigger.time()) == verdict.micros());
  }

  /**
   * It must be seen to live on one node for the whole window, and from before the loss, since an
   * earlier incarnation may have left callbacks. An unordered B could be ordered by the lost node.
   */
  private boolean isOnlyIncarnationAndHasNoB(TruthEvent trigger, Verdict verdict, Clause clause) {
    TruthEvent.Incarnation actor = trigger.actor();
    if (actor == null
        || !actor.kind().entity()
        || !actor.id().equals(verdict.bindings().get("x"))) {
      return false;
    }
    // Once its host has exited, the entity could move to the lost node.
    if (trigger.micros() + clause.reachMicros() >= end) {
      return false;
    }
    long from = trigger.micros() - (clause.relation().backward() ? clause.withinMicros() : 0);
    return events.stream()
        .filter(event -> event.actor() != null && event.actor().kind().entity())
        .filter(event -> Objects.requireNonNull(event.actor()).id().equals(actor.id()))
        .noneMatch(
            event ->
                !event.node().equals(trigger.node())
                    || event.kind() == EventKind.STOP
                    || (event.kind() == EventKind.START
                        && event.micros() >= Math.min(from, lostFrom))
                    || (event.message() != null && event.message().simpleName().equals("B")));
  }

  /** It errs towards finding a way: an actor's incarnations and strands count as one lane. */
  private void findWaysByCrossings() {
    Set<Object> reached = new HashSet<>();
    for (TruthEvent event : events) {
      if (event.node().name().equals(lostNode)
          || reached.contains(event.cause())
          || reached.contains(ownerOf(event))) {
        reached.addAll(List.of(event.id(), ownerOf(event)));
        afterLostNode.add(event.micros());
      }
    }
    reached.clear();
    for (int at = events.size() - 1; at >= 0; at--) {
      TruthEvent event = events.get(at);
      if ((event.kind() == EventKind.SEND
              && event.message() != null
              && event.message().isCrossing())
          || reached.contains(event.id())
          || reached.contains(ownerOf(event))) {
        reached.addAll(List.of(event.cause(), ownerOf(event)));
        beforeWrite.add(event.micros());
      }
    }
  }

  private static Object ownerOf(TruthEvent event) {
    TruthEvent.Incarnation actor = event.actor();
    if (actor != null) {
      return List.of(actor.kind(), actor.id());
    }
    return event.lane() == TruthLog.NO_LANE
        ? event.id()
        : List.of(event.node().name(), event.lane());
  }

  /** It errs towards tainted: an event follows its lane until a step or a strand begins anew. */
  private void findTainted() {
    Set<List<Object>> taintedLanes = new HashSet<>();
    for (TruthEvent event : events) {
      List<Object> lane = List.of(event.node().name(), event.lane());
      boolean begins =
          switch (event.kind()) {
            case RECEIVE, ASIDE, ROOT, DEAD_LETTER -> true;
            default -> false;
          };
      if (begins) {
        taintedLanes.remove(lane);
      }
      if (event.node().name().equals(lostNode)
          || (event.cause() != EventIds.NONE && tainted.contains(event.cause()))
          || taintedLanes.contains(lane)) {
        tainted.add(event.id());
        taintedLanes.add(lane);
      }
    }
  }
}

package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.state.KeyedCells;
import io.causeline.rules.ActorPattern;
import io.causeline.rules.Clause;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One clause of one installed rule, with the slots that hold its events. */
final class Check {
  /** Numbers checks densely, for arrays. */
  final int index;

  final InstalledRule installed;
  final Rule rule;
  final Clause clause;
  final List<Slot> earlier;
  final Slot trigger;
  final Slot target;
  final @Nullable Slot unless;
  final @Nullable Slot historyUntil;

  /** The actors that the target names by their id. A step window has exactly one. */
  final List<ActorPattern> namedActors;

  /** False where sharing a key is all that makes two events match, so no values need be read. */
  final boolean needsValues;

  /** Whether an unseen event of the sequence could give the trigger other values. */
  final boolean hasEarlierVariables;

  /** Events in chains. A rule that is broken all the time must not crowd out the others. */
  final Budget chainBudget;

  /** In a flood of suspects the first few say it all: one costs three seconds' worth. */
  final Budget suspectBudget = new Budget(1, 60);

  /** Triggers whose keys are listed although {@link #losesAllKeysAlike}. */
  final Budget alikeKeyBudget = new Budget(25, 4);

  /** Triggers whose keys are listed although they are from before {@link #hurriedUntil}. */
  final Budget hurriedKeyBudget = new Budget(100, 4);

  /** See {@link io.causeline.engine.Engine#hurryUntil}. */
  long hurriedUntil;

  /** How many monitors' usual share of the partitions this engine acts for; at least 1. */
  int shares = 1;

  /** The last time at which some node ran a plan from before this rule. */
  long blindThrough;

  Check(
      int index,
      InstalledRule installed,
      Clause clause,
      List<Slot> when,
      Slot target,
      @Nullable Slot unless,
      @Nullable Slot historyUntil,
      int chainEventsPerSecond) {
    this.index = index;
    this.installed = installed;
    this.rule = installed.rule();
    this.clause = clause;
    this.earlier = when.subList(0, when.size() - 1);
    this.trigger = when.get(when.size() - 1);
    this.target = target;
    this.unless = unless;
    this.historyUntil = historyUntil;
    this.chainBudget = new Budget(chainEventsPerSecond, 3);
    this.namedActors =
        clause.target().alternatives().stream()
            .map(Pattern::actor)
            .filter(actor -> actor.id() != null)
            .distinct()
            .toList();
    this.needsValues = needsValues();
    this.hasEarlierVariables = trigger.selector.alwaysBound().size() < rule.whenVariableCount();
  }

  boolean hasTime() {
    return clause.withinMicros() != Clause.NONE;
  }

  boolean hasSteps() {
    return clause.withinSteps() != Clause.NONE;
  }

  /** The kind of the actor whose steps are counted. */
  String steppedKind() {
    return Objects.requireNonNull(namedActors.get(0).kind());
  }

  /** Whether the key's last event ends the window. */
  boolean closesWithHistory() {
    return !clause.relation().backward() && !hasTime() && !hasSteps();
  }

  /**
   * Whether a loss leaves every trigger near it unchecked, so that listing keys narrows nothing.
   */
  boolean losesAllKeysAlike() {
    return clause.negated() && rule.history() == null && !hasSteps() && earlier.isEmpty();
  }

  long deadline(long triggerClock) {
    long reach = clause.reachMicros();
    return reach == Clause.FOREVER ? KeyedCells.NEVER : triggerClock + reach;
  }

  private boolean needsValues() {
    if (!earlier.isEmpty()
        || hasSteps()
        || clause.distinctVariable() != Clause.NONE
        || trigger.selector.alternatives().size() > 1
        || clause.through().stream().anyMatch(actor -> actor.id() != null)) {
      return true;
    }
    Set<Integer> taken = new HashSet<>();
    for (Slot slot : unless == null ? List.of(trigger, target) : List.of(trigger, target, unless)) {
      Set<Integer> own = new HashSet<>();
      for (Pattern pattern : slot.selector.alternatives()) {
        own.addAll(pattern.bound());
        if (pattern.where() != null && !pattern.bound().containsAll(pattern.where().variables())) {
          return true;
        }
      }
      own.removeAll(clause.indexKey());
      if (own.stream().anyMatch(taken::contains)) {
        return true;
      }
      taken.addAll(own);
    }
    return false;
  }
}

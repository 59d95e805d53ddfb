package io.causeline.engine.plan;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.Timing;
import io.causeline.report.InstalledClause;
import io.causeline.rules.ActorPattern;
import io.causeline.rules.Clause;
import io.causeline.rules.Pattern;
import io.causeline.rules.Relation;
import io.causeline.rules.Rule;
import io.causeline.wire.Keys;
import io.causeline.wire.batch.IdCodes;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One clause of one installed rule, with the slots that hold its events. */
public final class Check {
  private static final long WALK_AHEAD_MAX = 600_000_000;

  /** Numbers checks densely, for arrays. */
  public final int index;

  public final InstalledClause installed;

  /** It stands for the clause in a trigger's notes, and is the same on every monitor. */
  public final long code;

  /** They stand for values in those notes. */
  public final IdCodes noteCodes;

  /** When its rule's counts began. */
  public final long countedSince;

  public final Rule rule;
  public final Clause clause;
  public final Relation relation;
  public final List<Slot> earlier;
  public final Slot trigger;
  public final Slot target;
  public final @Nullable Slot unless;
  public final @Nullable Slot historyFrom;
  public final @Nullable Slot historyUntil;

  /** The actors that the target names by their id. A step window has exactly one. */
  public final List<ActorPattern> namedActors;

  /** False where sharing a key is all that makes two events match, so no values need be read. */
  public final boolean needsValues;

  /** Whether one event can be a trigger with several sets of values. */
  public final boolean hasSeveralWays;

  /** Whether an unseen event of the sequence could give the trigger other values. */
  public final boolean hasEarlierVariables;

  /** How far from a trigger an event that bears on it can be. */
  public final long reachMicros;

  /**
   * Whether a trigger can stay open for long after an order was found to hold, and need it again.
   */
  public final boolean asksAgainLater;

  /** Whether it names a {@code persists}, which can come before an event with a lower clock. */
  public final boolean namesPersists;

  /** The same for the start of its history. */
  public final boolean historyBeginsWithPersists;

  /** Fewer events cannot reach its count. One event can have several distinct values. */
  public final int eventsMin;

  public final boolean hasTime;
  public final boolean hasSteps;
  public final boolean isNever;
  public final boolean needsMatch;

  /** Whether it {@link #isHeldByOneEvent}, before or after a trigger that is a single event. */
  public final boolean isPlain;

  public final boolean isBackward;
  public final boolean isCausal;

  /** The length of its window of time, or the greatest number. */
  public final long longestMicros;

  /** Whether any one related event that matches in time makes the clause hold. */
  public final boolean isHeldByOneEvent;

  /**
   * Whether, in a key with very many events, a walk from the trigger may take the place of a search
   * for each. A forward walk is made at the deadline, and asks every slice of the window.
   */
  public final boolean mayWalk;

  /** Whether the key's last event ends the window. */
  public final boolean closesWithHistory;

  Check(
      int index,
      InstalledRule of,
      InstalledClause installed,
      Clause clause,
      List<Slot> when,
      Slot target,
      @Nullable Slot unless,
      @Nullable Slot historyFrom,
      IdCodes noteCodes) {
    this.noteCodes = noteCodes;
    this.index = index;
    this.installed = installed;
    this.clause = clause;
    this.target = target;
    this.unless = unless;
    this.historyFrom = historyFrom;
    historyUntil = historyFrom == null ? null : historyFrom.historyUntil;
    rule = of.rule();
    countedSince = of.installedAt();
    code = Keys.combine(installed.serial(), Keys.code(installed.fingerprint()));
    relation = clause.relation();
    earlier = List.copyOf(when.subList(0, when.size() - 1));
    trigger = when.get(when.size() - 1);
    namesPersists =
        when.stream().anyMatch(Slot::namesPersists)
            || target.namesPersists()
            || (unless != null && unless.namesPersists());
    historyBeginsWithPersists = historyFrom != null && historyFrom.namesPersists();
    eventsMin =
        clause.distinctVariable() != Clause.NONE && target.selector.hasSeveralWays()
            ? 1
            : clause.count();
    hasTime = clause.withinMicros() != Clause.NONE;
    hasSteps = clause.withinSteps() != Clause.NONE;
    isNever = clause.isNever();
    needsMatch = clause.needsMatch();
    reachMicros = hasTime && earlier.isEmpty() ? clause.withinMicros() : Clause.FOREVER;
    asksAgainLater =
        relation.forward()
            && (!earlier.isEmpty() || clause.count() > 1)
            && (!hasTime || clause.withinMicros() > Timing.PROMISE);
    closesWithHistory = !relation.backward() && !hasTime && !hasSteps;
    namedActors =
        clause.target().alternatives().stream()
            .map(Pattern::actor)
            .filter(actor -> actor.id() != null)
            .distinct()
            .toList();
    hasSeveralWays = !earlier.isEmpty() || trigger.selector.hasSeveralWays();
    needsValues = needsValues();
    isHeldByOneEvent =
        !clause.negated() && clause.count() == 1 && unless == null && clause.through().isEmpty();
    isBackward = relation.backward();
    isCausal = relation.causal();
    longestMicros = hasTime ? clause.withinMicros() : Long.MAX_VALUE;
    isPlain =
        isHeldByOneEvent
            && !isNever
            && earlier.isEmpty()
            && clause.distinctVariable() == Clause.NONE
            && (isBackward || relation.forward());
    boolean endsSoon = hasTime && !hasSteps && clause.withinMicros() <= WALK_AHEAD_MAX;
    // Where values rule out most pairs, comparing them costs less than a walk through busy actors.
    mayWalk =
        (relation.backward() || (relation.forward() && !clause.negated() && endsSoon))
            && (relation.causal() || !joinsBeyondKey());
    hasEarlierVariables = trigger.selector.alwaysBound().size() < rule.whenVariableCount();
    when.forEach(this::claim);
    claim(target);
    if (unless != null) {
      claim(unless);
    }
    if (closesWithHistory && historyUntil != null) {
      // The awaited event often comes within the clocks' error of the end, and must be shown first.
      historyUntil.needsSenders = true;
    }
  }

  /** Works out what a slot's events must travel with, for the orders that this clause asks. */
  private void claim(Slot slot) {
    slot.check = this;
    slot.historyFrom = historyFrom;
    // A gap names its triggers' keys, so a trigger always has its values.
    slot.needsValues = needsValues || slot == trigger;
    slot.steps = slot == target ? clause.withinSteps() : Clause.NONE;
    boolean mayBeEarlier = slot == trigger ? !relation.backward() : !relation.forward();
    boolean mayBeLater = slot == trigger ? !relation.forward() : !relation.backward();
    boolean byOrder = !relation.causal() || unless != null;
    boolean between = slot.part == Slot.Part.UNLESS || slot.part == Slot.Part.EARLIER;
    slot.needsFirstReceive = between || (byOrder && mayBeEarlier);
    slot.needsSenders =
        between || (byOrder && mayBeLater) || (slot == trigger && !earlier.isEmpty());
  }

  /** Whether what a killed node could still owe can be missing from its window. */
  public boolean looksForOwed() {
    return hasSteps
        || Stream.concat(earlier.stream(), Stream.of(target, unless, historyFrom, historyUntil))
            .anyMatch(slot -> slot != null && slot.mayBeOwed);
  }

  /** Whether a trigger can break it only once. */
  public boolean hasOneViolation() {
    return relation != Relation.CONCURRENT_WITH && !hasSeveralWays;
  }

  /** The kind of the actor whose steps are counted. */
  public String steppedKind() {
    return Objects.requireNonNull(namedActors.get(0).kind());
  }

  /**
   * Whether a loss leaves every trigger near it unchecked, so that listing keys narrows nothing.
   */
  public boolean losesAllKeysAlike() {
    return clause.negated() && rule.history() == null && !hasSteps && earlier.isEmpty();
  }

  private boolean needsValues() {
    if (hasSteps
        || clause.distinctVariable() != Clause.NONE
        || hasSeveralWays
        || clause.selectors().stream()
            .flatMap(it -> it.alternatives().stream())
            .anyMatch(Pattern::readsElements)
        || clause.through().stream().anyMatch(actor -> actor.id() != null)) {
      return true;
    }
    return joinsBeyondKey();
  }

  private boolean joinsBeyondKey() {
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

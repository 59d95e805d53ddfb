package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.order.Steps;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a trigger in doubt looks like a violation, and which loss is to blame. See
 * journal/decisions/suspects.md.
 */
final class Suspicion {
  /** A window with no deadline, whose steps a loss has made uncountable, is kept so long. */
  private static final long UNCOUNTED_KEPT_MICROS = 120_000_000;

  private final Key key;
  private final Row row;
  private final StepWindow stepWindow;

  Suspicion(Key key, StepWindow stepWindow) {
    this.key = key;
    this.stepWindow = stepWindow;
    row = key.row;
  }

  /** If it does, the ruling gets the events and the time that the suspect's chain is to show. */
  boolean looksBroken(Trial trial, Ruling ruling, Doubt doubt) {
    if (!trial.check.clause.negated()) {
      return !ruling.looksMatched && (ruling.closed || stepsSeemToHaveRunOut(trial, ruling));
    } else if (doubt.isOfOutcome()
        && count(trial, ruling, ruling.undecided, ruling.undecidedWith)) {
      return true;
    }
    ruling.isPresumed =
        !ruling.possible.isEmpty()
            && isBesideLoss(trial, doubt)
            && count(trial, ruling, ruling.possible, ruling.possibleWith);
    return ruling.isPresumed;
  }

  /** The events that seem to be concurrent with the trigger. */
  int[] partners(Trial trial, Ruling ruling, Doubt doubt) {
    ruling.isPresumed =
        ruling.possible.size() > ruling.undecided.size() && isBesideLoss(trial, doubt);
    return (ruling.isPresumed ? ruling.possible : ruling.undecided).toIntArray();
  }

  /** Adds some of these forbidden events to those that count. Returns whether there are enough. */
  private boolean count(
      Trial trial, Ruling ruling, IntArrayList cells, List<@Nullable Object[]> values) {
    int lacking = trial.check.clause.count() - ruling.counted.size();
    if (lacking > cells.size()) {
      return false;
    }
    ruling.counted.addAll(cells.subList(0, lacking));
    ruling.countedWith.addAll(values.subList(0, lacking));
    ruling.settledAt =
        ruling.counted.intStream().mapToLong(row::clock).reduce(trial.clock, Math::max);
    return true;
  }

  private boolean stepsSeemToHaveRunOut(Trial trial, Ruling ruling) {
    if (ruling.steps != null && ruling.steps.mayClose(trial.check) != null) {
      return true;
    } else if (!hasLostItsCount(trial, ruling)) {
      return false;
    }
    int allowed = trial.check.clause.withinSteps();
    long at =
        Steps.timeOfSeen(
            key.graph(),
            trial.stepper(),
            key.futureBegins(trial.check, trial.cell) - trial.skew,
            key.moment.frontier(),
            allowed + 1,
            trial.record);
    if (at == 0 && !trial.watched) {
      stepWindow.watch(trial);
    }
    ruling.settledAt = at == 0 ? ruling.settledAt : Math.max(trial.clock, at);
    return at != 0;
  }

  private boolean hasLostItsCount(Trial trial, Ruling ruling) {
    Doubt doubt = ruling.steps == null ? null : ruling.steps.doubt();
    return doubt != null && doubt != Doubt.UNDECIDED && culprit(trial, doubt) != null;
  }

  /**
   * Until when to keep a trigger that nothing can close any more, since steps and events that are
   * seen may yet make it a suspect or decide it. 0 if it is not kept.
   */
  long keptUntil(Trial trial, Ruling ruling) {
    long until = trial.clock + UNCOUNTED_KEPT_MICROS;
    return !ruling.closed
            && ruling.closesAt == Rows.NEVER
            && until > key.moment.frontier()
            && hasLostItsCount(trial, ruling)
        ? until
        : 0;
  }

  /** Whether time that was skipped or forgotten long after a loss is the likelier reason. */
  boolean isOutdated(@Nullable Loss culprit, Trial trial) {
    return culprit != null
        && culprit.to() < trial.clock - Timing.PROMISE
        && key.coverage.lacksState(culprit.to() + Timing.PROMISE, trial.clock);
  }

  /**
   * Whether an unknown order is presumed, for a suspect. A search names only one of its doubts, so
   * that of a crossing may hide that of a loss.
   */
  boolean isBesideLoss(Trial trial, Doubt doubt) {
    return culprit(trial, doubt == Doubt.CROSSING ? Doubt.ORDER : doubt) != null;
  }

  /** No loss is to blame for a running handler, but one may have hidden it from the first pass. */
  boolean awaitsOutcomeBesideLoss(Trial trial, Doubt doubt) {
    return doubt == Doubt.UNDECIDED && culprit(trial, Doubt.NO_OUTCOME) != null;
  }

  /** The latest loss that could be the reason for a trigger's doubt, or null. */
  @Nullable Loss culprit(Trial trial, Doubt doubt) {
    long from =
        switch (doubt) {
          case LOSS, HISTORY -> 0;
          // The slices around a loss lack pieces too, and its entities are started afresh.
          case ORDER, HAND_OFF, EVIDENCE, NO_OUTCOME, UNMONITORED_WRITER, UNSEEN_WRITE ->
              Math.min(trial.clock, row.clock(row.cellAt(0))) - Timing.PROMISE;
          default -> Long.MAX_VALUE;
        };
    // A search can read later slices, such as those that tell a write's position.
    boolean looksBack =
        trial.check.relation.backward() && doubt != Doubt.NO_OUTCOME && doubt != Doubt.ORDER;
    long to = looksBack ? trial.clock : key.moment.frontier();
    boolean owedToo = (doubt != Doubt.LOSS && doubt != Doubt.HISTORY) || trial.check.looksForOwed();
    int viewer = Coverage.viewerFor(trial.check, key.node(trial.cell));
    Loss related = latestLoss(viewer, from, to, owedToo);
    // A crossing can join the trigger to a node that is otherwise unrelated or cut off.
    return related != null || !mayBeJoinedByCrossing(trial, doubt)
        ? related
        : latestLoss(Coverage.EVERYWHERE, from, to, owedToo);
  }

  /** A killed container hides little, so a loss of all of a node's events is the likelier. */
  private @Nullable Loss latestLoss(int viewer, long from, long to, boolean owedToo) {
    if (from == 0) {
      // Any loss of the whole run would do, and the latest is the only guide.
      return key.coverage.latestLoss(viewer, from, to, owedToo);
    }
    Loss ofEvents = key.coverage.latestLoss(viewer, from, to, /* owedToo= */ false);
    return ofEvents != null || !owedToo
        ? ofEvents
        : key.coverage.latestLoss(viewer, from, to, owedToo);
  }

  private boolean mayBeJoinedByCrossing(Trial trial, Doubt doubt) {
    return switch (doubt) {
      case LOSS, UNSEEN_WRITE -> true;
      case UNMONITORED_WRITER -> !key.coverage.hasUnmonitoredWriteSince(trial.from);
      case ORDER -> key.coverage.crossings().wasAnyRead(0, Long.MAX_VALUE);
      default -> false;
    };
  }
}

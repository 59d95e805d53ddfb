package io.causeline.monitor.check;

import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells one half of the engine what is known of the cluster. One thread uses it. */
public final class Situations {
  /** The longest wait between two turns of the engine. */
  private static final long BUSY_TURN_MICROS = 50_000;

  private static final long IDLE_TURN_MICROS = 500_000;

  private final Surroundings around;
  private final Rulebook rulebook;
  private final Supplier<Assignment> assignment;
  private final NeededNames names = new NeededNames();
  private long rosterTime;

  public Situations(Surroundings around, Rulebook rulebook, Supplier<Assignment> assignment) {
    this.around = around;
    this.rulebook = rulebook;
    this.assignment = assignment;
  }

  /** Null until the time and the rules are known. */
  public @Nullable Situation now() {
    // The rules are read first, so that they are never later than the view.
    Rulebook.Edition edition = rulebook.current();
    RuleEdition rules = edition.rules();
    View view = around.ledger().view();
    if (view.clusterId() == 0 || view.lineageId() != around.peers().lineage()) {
      return null;
    }
    // The roster's time must not pass a change of the rules that is still being compiled.
    if (rules.version() == view.rules().version()) {
      rosterTime = view.rosterTime();
    } else if (rosterTime != 0) {
      rosterTime = Math.max(rosterTime, edition.latestAt());
    }
    if (rosterTime == 0 || !around.clock().known()) {
      return null;
    }
    return new Situation(
        around.clock().now(),
        rosterTime,
        view.roster(),
        view.storage().forgottenNodes(),
        view.unheardTimes(),
        rules,
        view.checkedThrough(),
        view.flaggedThrough(),
        view.openSince(),
        view.reviews(),
        view.counts(),
        view.openLosses(),
        names.unknown(edition, view),
        assignment.get());
  }

  long microsToNextTurn() {
    return Surroundings.isIdle(around.ledger().view()) ? IDLE_TURN_MICROS : BUSY_TURN_MICROS;
  }
}

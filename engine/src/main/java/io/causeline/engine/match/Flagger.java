package io.causeline.engine.match;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.match.Output.Count;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.state.Cells;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts triggers of the key at hand under a gap, each once, and shows those that are suspects. */
final class Flagger {
  private static final int SUSPECT_CHARGE = 3;

  private final KeyView view;
  private final Triggers triggers;
  private final Judge judge;
  private final Evidence evidence;
  private final Coverage coverage;
  private final Output output;

  Flagger(
      KeyView view,
      Triggers triggers,
      Judge judge,
      Evidence evidence,
      Coverage coverage,
      Output output) {
    this.view = view;
    this.triggers = triggers;
    this.judge = judge;
    this.evidence = evidence;
    this.coverage = coverage;
    this.output = output;
  }

  /**
   * Flags an open match if a loss may have hidden what settles it. A loss can touch a million at
   * once, so this reads no record. Returns false if the match needs judging in full.
   */
  boolean flagIfExposed(Check check, int cell) {
    Cells cells = view.cells;
    long clock = cells.clock(cell);
    if (cells.is(cell, Cells.FLAGGED)) {
      return true;
    }
    Doubt doubt = judge.exposure(check, clock);
    boolean uncounted = !cells.is(cell, Cells.JUDGED) && clock > view.partition.coveredByOthers;
    if (doubt == Doubt.PENDING || clock > coverage.complete() || uncounted) {
      return false;
    }
    if (doubt == Doubt.LOST) {
      flag(check, cell, Cause.LOSS);
    }
    return true;
  }

  void flag(Check check, int cell, Cause cause) {
    Cells cells = view.cells;
    flag(
        new Trial(check, cell, cells.record(cell), cells.clock(cell), Trial.NO_VALUES, List.of()),
        cause,
        null);
  }

  void flag(Trial trial, Cause cause, @Nullable Report suspect) {
    if (needsGap(trial.check, trial.cell, suspect != null)) {
      state(trial.check, trial.cell, cause, trial, suspect);
    }
  }

  /** Flags a trigger without the work of reading its key. */
  void flagKeyRange(Check check, int cell, Cause cause) {
    if (needsGap(check, cell, false)) {
      state(check, cell, cause, null, null);
    }
  }

  /** The report that a trigger in doubt would get. Null if it was shown, or too many have been. */
  @Nullable Report suspect(Trial bare, Ruling ruling) {
    boolean tooMany =
        bare.clock < bare.check.hurriedUntil
            || bare.check.suspectBudget.isSpent(coverage.frontier());
    Trial trial = tooMany ? null : triggers.withValues(bare);
    if (trial == null) {
      return null;
    }
    String id = Evidence.reportId(trial, Stamp.NONE);
    if (view.partition.hasSaid("suspect " + id, LongArrayList.of())) {
      return null;
    }
    view.partition.said("suspect " + id, LongArrayList.of());
    trial.check.suspectBudget.spend(SUSPECT_CHARGE, coverage.frontier());
    return evidence.report(id, trial, ruling, evidence.matches(trial, ruling), ruling.settledAt);
  }

  void clearSuspect(Trial bare) {
    Trial trial =
        view.cells.is(bare.cell, Cells.FLAGGED) && view.partition.acting
            ? triggers.withValues(bare)
            : null;
    if (trial != null && !trial.check.clause.negated()) {
      output.cleared.add(Evidence.reportId(trial, Stamp.NONE));
    }
  }

  private boolean needsGap(Check check, int cell, boolean hasSuspect) {
    Cells cells = view.cells;
    boolean first = !cells.is(cell, Cells.FLAGGED);
    if (first && view.isDealtWith(check, cell)) {
      cells.set(cell, Cells.FLAGGED | Cells.DEALT_WITH, true);
    }
    return view.partition.acting
        && (first || hasSuspect)
        && !cells.is(cell, Cells.DEALT_WITH)
        && judge.closesAt(check, cells.clock(cell)) > view.partition.coveredByOthers;
  }

  /** Empty in a flood, where naming each key would cost more than checking did. */
  private Map<String, Object> keyOf(Trial trial, Cause cause) {
    Check check = trial.check;
    boolean flood =
        output.keyBudget.isSpent(coverage.frontier())
            || (trial.clock < check.hurriedUntil
                && !check.hurriedKeyBudget.isRare(coverage.frontier()))
            || (cause == Cause.LOSS
                && check.losesAllKeysAlike()
                && !check.alikeKeyBudget.isRare(coverage.frontier()));
    Trial named = flood ? null : triggers.withValues(trial);
    if (named == null) {
      return Map.of();
    }
    output.keyBudget.spend(1, coverage.frontier());
    return Evidence.named(named, check.clause.indexKey());
  }

  private void state(
      Check check, int cell, Cause cause, @Nullable Trial trial, @Nullable Report suspect) {
    Gap standing = view.gapOfLateNode(check, cell);
    if (standing == null) {
      Map<String, Object> key = trial == null ? Map.of() : keyOf(trial, cause);
      output.unchecked.add(
          new Output.Unchecked(
              check.rule.name(),
              cause == Cause.LOSS ? view.lossFound : cause,
              view.cells.clock(cell),
              view.partition.number,
              key.isEmpty() ? null : key,
              suspect));
    } else if (suspect != null) {
      output.restated.add(standing.withSuspects(List.of(suspect)));
    }
    if (!view.cells.is(cell, Cells.FLAGGED)) {
      long clock = view.cells.clock(cell);
      if (judge.closesAt(check, clock) > coverage.frontier()) {
        view.partition.recentGaps.noteTrigger(check.rule.name(), clock, coverage.frontier());
      }
      view.cells.set(cell, Cells.FLAGGED, true);
      output.count(check, Count.UNCHECKED);
    }
  }
}

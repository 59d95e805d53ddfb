package io.causeline.engine.judge.partition;

import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.gap.UncheckedTimes;
import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.plan.Check;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.report.Report;
import io.causeline.report.ViolatedTrigger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one partition has found since its findings were last collected. */
public final class Output {
  public final List<Report> reports = new ArrayList<>();
  public final List<ViolatedTrigger> violated = new ArrayList<>();
  public final List<Unchecked> unchecked = new ArrayList<>();

  /**
   * By the id of each suspect among those, or left to the first pass, where its trigger is kept.
   */
  public final Map<String, FiledTrigger> suspected = new HashMap<>();

  public final List<Unjudged> unjudged = new ArrayList<>();
  public final List<String> cleared = new ArrayList<>();
  public final Counts counts = new Counts();
  public final HeldSamples held = new HeldSamples();

  /** All that its pass has ever left unchecked. */
  public final UncheckedTimes left = new UncheckedTimes();

  /** When the triggers lay that its pass has found violated. No snapshot has these. */
  public final UncheckedTimes broken = new UncheckedTimes();

  /** The triggers that a late pass is done with, and could not decide. */
  public final List<Undecided> undecided = new ArrayList<>();

  public record Undecided(Check check, Unchecked trigger, long settledAt) {}

  /** Counts a trigger as held after all, since an earlier pass found that. */
  public void keepHeld(Undecided earlier) {
    decideUnchecked(earlier.check, earlier.trigger.clock(), earlier.settledAt, Counts.Kind.HELD);
  }

  /** Gives a trigger that was unchecked its verdict, in both the counts and the times. */
  public void decideUnchecked(Check check, long clock, long settledAt, Counts.Kind verdict) {
    counts.decideUnchecked(settledAt, check, verdict);
    // One report leaves a trigger's other pairs, or other sets of values, unchecked.
    if (verdict == Counts.Kind.HELD || check.hasOneViolation()) {
      left.remove(check.rule.name(), clock);
    }
  }

  /** Joins a stretch to an earlier one for the same rules and cause. */
  public void addUnjudged(Unjudged stretch) {
    // A stretch that names its rule has forgotten triggers. The others are losses of the pass.
    stretch.rules().forEach(rule -> left.addRoughly(rule, stretch.from(), stretch.to(), 1));
    for (int at = 0; at < unjudged.size(); at++) {
      Unjudged known = unjudged.get(at);
      if (known.cause().equals(stretch.cause()) && known.rules().equals(stretch.rules())) {
        long from = Math.min(known.from(), stretch.from());
        long to = Math.max(known.to(), stretch.to());
        unjudged.set(at, new Unjudged(from, to, known.rules(), known.cause()));
        return;
      }
    }
    unjudged.add(stretch);
  }
}

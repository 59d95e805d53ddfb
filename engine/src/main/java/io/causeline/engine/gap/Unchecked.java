package io.causeline.engine.gap;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.loss.Loss;
import io.causeline.report.Report;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One trigger that has no verdict.
 *
 * @param key null where the trigger's values are unknown or say nothing
 * @param culprit the loss that is likely to be the reason, if one is
 * @param judgedThrough a pass that has vouched for a later time has shown this suspect already
 * @param hadGap whether its pass had flagged it before, so that only the suspect is new
 */
public record Unchecked(
    String rule,
    Doubt doubt,
    long clock,
    int node,
    int partition,
    @Nullable Map<String, Object> key,
    @Nullable Report suspect,
    @Nullable Loss culprit,
    long judgedThrough,
    boolean hadGap) {
  public Unchecked withoutSuspect() {
    return new Unchecked(
        rule, doubt, clock, node, partition, key, null, culprit, judgedThrough, hadGap);
  }
}

package io.causeline.ledger;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Decides which news one webhook gets.
 *
 * @param set null for the news of every set
 */
public record Audience(@Nullable String set) {
  public static final Audience ALL = new Audience(null);

  public boolean wantsReport(
      String rule, Instant settledAt, @Nullable Triage triage, StoredRules rules) {
    return (set == null || set.equals(rules.tagsOf(rule).setAt(Times.micros(settledAt))))
        && !Triage.isQuiet(triage);
  }

  /** The same holds for its clearing. */
  public boolean wantsSuspect(String rule, Instant settledAt, StoredRules rules) {
    return wants(rules.tagsOf(rule), settledAt, settledAt);
  }

  public boolean wantsGap(Gap gap, StoredRules rules) {
    return gap.rules().isEmpty()
        || gap.rules().stream().anyMatch(rule -> wants(rules.tagsOf(rule), gap.from(), gap.to()));
  }

  private boolean wants(RuleTags tags, Instant from, @Nullable Instant to) {
    long first = Times.micros(from);
    long last = to == null ? Long.MAX_VALUE : Math.max(first, Times.micros(to));
    return set == null ? tags.alertedWithin(first, last) : tags.alertedIn(set, first, last);
  }
}

package io.causeline.ledger;

import java.util.Map;

/**
 * Whom a rule's reports alert. A change of these leaves the rule's state as it is.
 *
 * @param shadow true if they alert nobody
 * @param promotedAt when it first alerted, if it began as a shadow rule, and otherwise 0
 * @param demotedAt when it last stopped alerting, or 0. Both are microseconds of cluster time
 */
public record RuleTags(
    String set, Map<String, String> labels, boolean shadow, long promotedAt, long demotedAt) {
  public static final RuleTags NONE = new RuleTags(NamedSet.DEFAULT, Map.of(), false);

  public RuleTags(String set, Map<String, String> labels, boolean shadow) {
    this(set, labels, shadow, 0, 0);
  }

  /** These tags, as they replace the old ones. */
  public RuleTags after(RuleTags old, long now) {
    boolean firstAlerts = !shadow && old.shadow && old.demotedAt == 0;
    return new RuleTags(
        set,
        labels,
        shadow,
        firstAlerts ? now : old.promotedAt,
        shadow && !old.shadow ? now : old.demotedAt);
  }

  /** A quiet time between two times of alerting is forgotten, which errs towards telling. */
  boolean alertedWithin(long from, long to) {
    return (promotedAt == 0 || to >= promotedAt) && (!shadow || from < demotedAt);
  }
}

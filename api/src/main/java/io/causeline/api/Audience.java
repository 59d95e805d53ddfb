package io.causeline.api;

import io.causeline.ledger.RuleSet;
import io.causeline.ledger.RuleTags;
import io.causeline.report.Triage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which news one webhook gets.
 *
 * @param set null for the news of every set
 */
record Audience(@Nullable String set) {
  static final Audience ALL = new Audience(null);

  boolean wants(Change change, RuleSet rules) {
    if (change.report() != null) {
      return isOwn(rules.tagsOf(change.report().rule()))
          && !Triage.isQuiet(change.report().triage());
    } else if (change.suspect() != null) {
      return alerts(rules.tagsOf(change.suspect().rule()));
    } else if (change.cleared() != null) {
      return alerts(rules.tagsOf(change.cleared().rule()));
    }
    List<String> named = Objects.requireNonNull(change.gap()).rules();
    return named.isEmpty() || named.stream().map(rules::tagsOf).anyMatch(this::alerts);
  }

  private boolean alerts(RuleTags tags) {
    return isOwn(tags) && !tags.shadow();
  }

  private boolean isOwn(RuleTags tags) {
    return set == null || set.equals(tags.set());
  }
}

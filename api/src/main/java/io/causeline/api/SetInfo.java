package io.causeline.api;

import io.causeline.ledger.NamedSet;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One installed set of rules. */
public record SetInfo(String name, int version, Instant appliedAt, List<Rule> rules, String text) {
  /** A rule, and whom it alerts. */
  public record Rule(String name, Map<String, String> labels, boolean shadow) {}

  public static List<SetInfo> allOf(StoredRules installed) {
    List<SetInfo> sets = new ArrayList<>();
    for (NamedSet set : installed.sets()) {
      List<Rule> rules = new ArrayList<>();
      for (String rule : installed.rulesOf(set.name())) {
        RuleTags tags = installed.tagsOf(rule);
        rules.add(new Rule(rule, tags.labels(), tags.shadow()));
      }
      Instant appliedAt = Times.instant(set.appliedAt());
      sets.add(new SetInfo(set.name(), set.version(), appliedAt, rules, set.text()));
    }
    return sets;
  }
}

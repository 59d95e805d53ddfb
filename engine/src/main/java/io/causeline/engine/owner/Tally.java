package io.causeline.engine.owner;

import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Outline;
import io.causeline.report.RuleCounts;
import io.causeline.rules.History;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gathers the matched patterns, the errors and the inexact counts that a monitor has yet to say, by
 * rule.
 */
final class Tally {
  private final Plan plan;
  private final Set<String> said = new HashSet<>();
  private Map<String, RuleCounts> byRule = new HashMap<>();
  private Map<String, RuleCounts> stored = Map.of();

  Tally(Plan plan) {
    this.plan = plan;
  }

  void rulesChanged() {
    said.clear();
    stored = Map.of();
  }

  /** Takes the ledger's counts, which name the patterns that matched before this engine began. */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  void stored(Map<String, RuleCounts> counts) {
    if (counts != stored) {
      stored = counts;
      for (Check check : plan.checks()) {
        List<String> matched = counts.getOrDefault(check.rule.name(), RuleCounts.NONE).matched();
        check.target.hasMatched =
            check.target.hasMatched
                || check.target.selector.alternatives().stream()
                    .anyMatch(it -> it.isAmong(matched));
      }
    }
  }

  /** Notes the patterns that have matched, and the values that could not be read. */
  void add(Outline outline) {
    for (Announcement announcement : outline.announcements()) {
      Slot slot = plan.named(announcement.subject());
      if (slot == null || slot.retired) {
        continue;
      }
      if (announcement.kind() == Announcement.Kind.MATCHED) {
        slot.hasMatched = true;
        if (said.add(slot.name + announcement.number())) {
          noteMatch(slot, (int) announcement.number());
        }
      } else if (announcement.kind() == Announcement.Kind.UNREADABLE_KEY
          || announcement.kind() == Announcement.Kind.UNREADABLE_VALUE) {
        if (said.add(slot.name + announcement.reason())) {
          for (Rule rule : rulesOf(slot)) {
            String error = selectorIn(rule, slot).error(announcement.reason());
            add(rule.name(), new RuleCounts(0, 0, 0, 0, List.of(), List.of(error)));
          }
        }
      }
    }
  }

  /** Says that the triggers up to this time may not all have been counted, or not just once. */
  void loseCountThrough(long time) {
    for (InstalledRule rule : plan.edition().rules()) {
      if (rule.installedAt() <= time) {
        add(rule.rule().name(), RuleCounts.INEXACT);
      }
    }
  }

  /** The same for a rule's last triggers, unless its counts have begun anew since. */
  void loseCountOf(EndedRule ended) {
    if (plan.edition().rules().stream()
        .noneMatch(
            it -> it.rule().name().equals(ended.name()) && it.installedAt() >= ended.endedAt())) {
      add(ended.name(), RuleCounts.INEXACT);
    }
  }

  private void noteMatch(Slot slot, int alternative) {
    for (Rule rule : rulesOf(slot)) {
      String text = selectorIn(rule, slot).alternatives().get(alternative).text();
      add(rule.name(), new RuleCounts(0, 0, 0, 0, List.of(text), List.of()));
    }
  }

  private List<Rule> rulesOf(Slot slot) {
    return plan.edition().rules().stream()
        .map(InstalledRule::rule)
        .filter(rule -> slot.rules.contains(rule.name()))
        .toList();
  }

  /** Rules that share a history may each spell it with their own variables. */
  private static Selector selectorIn(Rule rule, Slot slot) {
    History history = rule.history();
    if (slot.check != null || history == null) {
      return slot.selector;
    }
    return slot.part == Slot.Part.HISTORY_UNTIL && history.until() != null
        ? history.until()
        : history.from();
  }

  private void add(String rule, RuleCounts more) {
    byRule.merge(rule, more, RuleCounts::plus);
  }

  Map<String, RuleCounts> take() {
    Map<String, RuleCounts> taken = byRule;
    byRule = new HashMap<>();
    return taken;
  }
}

package io.causeline.ledger.store;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldDeclarations;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.InstalledClause;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The clauses that were installed at the upgrade. A report of 0.6.0 names no fingerprint, so it can
 * only be of a clause that is as old as itself. They are stored before the rules first change.
 */
record ClauseAges(List<Age> all) {
  /**
   * Times are microseconds of cluster time.
   *
   * @param sameSince it has been as it is since then
   * @param triggerSince a clause with its wording has been this one since then
   */
  record Age(String rule, String fingerprint, long sameSince, long triggerSince) {}

  static ClauseAges of(StoredRules rules, int entryFormat, Database.Source stored) {
    Map<String, OldDeclarations> declarations = new HashMap<>();
    return Objects.requireNonNullElseGet(
        stored.get(Layout.CLAUSE_AGES, ClauseAges.class),
        () ->
            new ClauseAges(
                rules.rules().stream()
                    .flatMap(rule -> agesOf(rule, rules, entryFormat, stored, declarations))
                    .toList()));
  }

  /** Call it before each change of the rules. Those of 0.1.0 first have their clauses named. */
  static void keep(StoredRules rules, int entryFormat, Database.Writing writing) {
    if (!writing.has(Layout.CLAUSE_AGES)
        && !rules.rules().isEmpty()
        && rules.rules().stream().noneMatch(rule -> rule.clauses().isEmpty())) {
      writing.put(Layout.CLAUSE_AGES, of(rules, entryFormat, writing));
    }
  }

  /** The fingerprints that the clause of a report from that time may have. */
  List<String> asOldAs(long time, String rule, boolean wordingIsKnown) {
    return all.stream()
        .filter(it -> it.rule.equals(rule))
        .filter(it -> it.sameSince <= time || (wordingIsKnown && it.triggerSince <= time))
        .map(Age::fingerprint)
        .toList();
  }

  /**
   * Switching a rule on gives its clauses a new time, but they are as old as the edit before that.
   * The rule's own time outlasts every edit that keeps a clause, and so keeps the trigger.
   */
  private static Stream<Age> agesOf(
      Installed rule,
      StoredRules rules,
      int entryFormat,
      Database.Source stored,
      Map<String, OldDeclarations> declarations) {
    String set = rules.tagsOf(rule.name()).set();
    NavigableSet<Long> edits = new TreeSet<>();
    SetHistory.read(stored, set, 0).forEach(it -> edits.add(Times.micros(it.appliedAt())));
    List<Age> ages = new ArrayList<>();
    for (InstalledClause clause : rule.clauses()) {
      long time = clause.installedAt();
      long sameSince = Objects.requireNonNullElse(edits.floor(time), time);
      long triggerSince = edits.contains(time) ? time : rule.installedAt();
      if (triggerSince < sameSince && OldEntries.readsOldDeclarations(entryFormat)) {
        OldDeclarations ofSet =
            declarations.computeIfAbsent(
                set, name -> new OldDeclarations(SetHistory.readWithTexts(stored, name)));
        long declared = ofSet.sameSince(rule.name(), ages.size() + 1, sameSince);
        triggerSince = Math.max(triggerSince, declared);
      }
      ages.add(new Age(rule.name(), clause.fingerprint(), sameSince, triggerSince));
    }
    return ages.stream();
  }
}

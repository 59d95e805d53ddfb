package io.causeline.ledger;

import io.causeline.report.Findings;
import io.causeline.report.RuleCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Merges one write's findings into the database and the head. */
final class FindingsWriter {
  private FindingsWriter() {}

  static void add(Findings findings, RuleBook rules, Head head, Database.Writing writing) {
    GapWriter gaps = new GapWriter(head, writing);
    findings.reports().stream()
        .map(PackedReport::of)
        .forEach(new ReportWriter(head, writing, gaps)::add);
    findings.gaps().forEach(gaps::add);
    findings.cleared().forEach(gaps::clear);
    if (!findings.counts().isEmpty()) {
      Map<String, RuleCounts> counts = new HashMap<>(head.counts);
      boolean counted = isOvertaken(findings.checkedThrough(), head);
      findings
          .counts()
          .forEach(
              (rule, more) ->
                  counts.merge(rule, counted ? more.withoutNumbers() : more, RuleCounts::plus));
      counts.keySet().removeIf(rule -> rules.find(rule).isEmpty());
      head.counts = Map.copyOf(counts);
    }
    head.openSince =
        head.openSince
            .mergedWith(findings.openSince())
            .retaining(rule -> rules.find(rule).isPresent());
    List<Long> through = new ArrayList<>(head.checkedThrough);
    findings
        .checkedThrough()
        .forEach((part, time) -> through.set(part, Math.max(through.get(part), time)));
    if (!through.equals(head.checkedThrough)) {
      head.checkedThrough = List.copyOf(through);
    }
  }

  /** A monitor that was paused or cut off may write what its successor has since counted. */
  private static boolean isOvertaken(Map<Integer, Long> progress, Head head) {
    return !progress.isEmpty()
        && progress.entrySet().stream()
            .allMatch(part -> part.getValue() <= head.checkedThrough.get(part.getKey()));
  }
}

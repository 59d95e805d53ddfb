package io.causeline.cli.reports;

import io.causeline.api.GapSurvey;
import io.causeline.api.export.ChainLayout;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.HangsOn;
import io.causeline.report.Incident;
import io.causeline.report.Remark;
import io.causeline.report.Report;
import io.causeline.report.Trace;
import io.causeline.report.Triage;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.report.outline.Outline;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports and gaps as a person reads them in a terminal. Users' text is escaped. */
public final class ReportText {
  private static final int LISTED_MOST = 8;

  private final StringBuilder text = new StringBuilder();

  private ReportText(String headline) {
    text.append(Text.safe(headline)).append('\n');
  }

  public static String of(Report report) {
    return of("VIOLATION", report);
  }

  public static String of(String label, Report report) {
    return of(label, report, false);
  }

  /** If {@code full}, no event is folded. */
  static String of(String label, Report report, boolean full) {
    ReportText page = new ReportText(label + " " + report.rule() + ": " + report.summary());
    page.fact("id", report.id());
    page.fact("clause " + report.clause(), report.clauseText().replaceAll("\\s*\\n\\s*", " "));
    page.fact("missing", report.matches().isEmpty() ? report.missing() : null);
    Outline outline = full ? Outline.whole(report) : Outline.of(report);
    OutlineText chain = new OutlineText(outline, report.events(), report.links());
    outline.why().stream().limit(LISTED_MOST).forEach(finding -> page.fact("why", finding));
    String unmatched =
        report.hangsOn() == null
            ? "no event has ever matched that pattern; is it misspelt?"
            : "no event had matched that pattern by then; it is misspelt, or the gap hid them";
    page.fact("beware", report.neverMatched() && report.matches().isEmpty() ? unmatched : null);
    page.fact("with", report.bindings().isEmpty() ? null : ChainLayout.values(report.bindings()));
    page.fact("settled", dated(report.settledAt(), report.wallClocksAheadMs()));
    Trace.of(report.events()).stream()
        .limit(LISTED_MOST)
        .forEach(it -> page.fact("trace", it.id() + (it.sampled() ? "" : " (not sampled)")));
    HangsOn doubt = report.hangsOn();
    page.fact("hangs on", doubt == null ? null : "gap " + doubt.gap() + ": " + doubt.reason());
    report.assumptions().forEach(assumption -> page.fact("assumes", inWords(assumption, report)));
    page.fact("triage", report.triage() == null ? null : inWords(report.triage()));
    page.fact("chain", report.complete() ? null : incomplete(chain));
    page.fact("folded", chain.foldedCount());
    return page.text + "\n" + events(chain) + chain.legend() + "\n";
  }

  /** A report of a release before 0.8.0 does not say where. */
  private static String incomplete(OutlineText chain) {
    Map<String, List<Integer>> rows = new LinkedHashMap<>();
    for (Outline.Row row : chain.outline.rows()) {
      Event event = chain.eventOf(row);
      for (Remark remark : event == null ? List.<Remark>of() : event.remarks()) {
        if (event != null && remark.kind() == Remark.Kind.CUT) {
          rows.computeIfAbsent(remark.text(), none -> new ArrayList<>())
              .add(chain.number(event.id()));
        }
      }
    }
    return rows.isEmpty()
        ? "incomplete: its earliest causes are not known"
        : rows.entrySet().stream()
            .map(cut -> "row " + listed(cut.getValue()) + ": " + cut.getKey())
            .collect(Collectors.joining("; at ", "incomplete at ", ""));
  }

  /** The same, followed by the rule as it was written when the report was made. */
  public static String withRule(Report report, boolean full) {
    String rule = report.ruleText();
    return of("VIOLATION", report, full) + (rule == null ? "" : "\n" + rule.strip() + "\n");
  }

  private static String inWords(Triage triage) {
    return switch (triage) {
      case SHADOW -> "quiet: it is a shadow rule's";
      case MUTED -> "quiet: its group was muted";
      case RESOLVED -> "quiet: it is from before its group was resolved";
      case WAITING -> "quiet for now: a late match may yet show it to be a known bug";
      case REGRESSED -> "regressed: its group had been resolved";
    };
  }

  private static String inWords(String assumption, Report report) {
    return switch (assumption) {
      case Report.HISTORY ->
          "the rule's history statement"
              + (report.noLossDiscounted() ? ", which discounted no loss" : "");
      case Report.NO_OUTSIDE_ORDER ->
          "no outside order: nothing unseen, such as a database, ordered the events"
              + (report.noRootBetween() ? " in mid-flow" : "");
      case Report.NO_UNMONITORED_JVM ->
          "no unmonitored JVM: none beyond a call, a topic or a journal had the missing event";
      case Report.NODES_GONE ->
          "nodes gone: a silent node that was declared gone had really stopped";
      case Report.SINGLE_INCARNATION ->
          "a single incarnation: the entity did not also run on a node whose records are missing";
      default -> assumption;
    };
  }

  public static String of(Incident incident) {
    return of(incident, Optional.empty(), new GapSurvey());
  }

  /** The fault once, and then for each rule what else it left unchecked. */
  static String of(Incident incident, Optional<LeftTriggers.Count> left, GapSurvey survey) {
    Gap head = incident.head();
    List<Gap> others =
        incident.parts().stream().skip(1).filter(part -> !part.isWithdrawn()).toList();
    Map<String, Gap> byRule = new TreeMap<>();
    Map<String, Set<Map<String, Object>>> keys = new HashMap<>();
    for (Gap part : others) {
      for (String rule : part.rules()) {
        byRule.merge(rule, part.withKeys(null).withSuspects(List.of()), Gap::mergedWith);
        keys.computeIfAbsent(rule, unused -> new HashSet<>())
            .addAll(Objects.requireNonNullElse(part.keys(), List.of()));
      }
    }
    Table table = new Table("also unchecked", "from", "to", "triggers");
    byRule.forEach(
        (rule, all) -> {
          int named = keys.getOrDefault(rule, Set.of()).size();
          boolean unnamed =
              others.stream().anyMatch(part -> part.keys() == null && part.rules().contains(rule));
          boolean unread =
              others.stream()
                  .anyMatch(part -> survey.lacksKeysOf(part) && part.rules().contains(rule));
          String of =
              named == 0
                  ? unread ? "of listed keys" : ""
                  : (unread ? "of at least " : "of ") + Text.count(named, "key");
          String more = !unnamed ? "" : of.isEmpty() ? "not listed by key" : ", and unlisted ones";
          table.row(rule, all.from(), all.to() == null ? "" : all.to(), of + more);
        });
    ReportText page = heading(head, incident.parts(), survey);
    left.filter(count -> count.triggers() > 0)
        .map(
            count ->
                (count.isShared() ? "at most " : "")
                    + Text.count(count.triggers(), "trigger")
                    + " of its rules and time, seen and unchecked"
                    + (count.isWhole() ? "" : " so far"))
        .ifPresent(count -> page.fact("left", count));
    return page.text + (byRule.isEmpty() ? "" : "\n" + table.toString().indent(2));
  }

  /** Readers hold a time against their own logs, and give it back to searches in cluster time. */
  private static String dated(Instant time, long wallClocksAheadMs) {
    return wallClocksAheadMs == 0
        ? time.toString()
        : time.plusMillis(wallClocksAheadMs) + " (" + time + " in cluster time)";
  }

  public static String of(Gap gap) {
    return heading(gap, List.of(gap), new GapSurvey()).text.toString();
  }

  /** A notice has lost its gap's keys, which must not read as a gap of every key. */
  static String ofNotice(Gap gap) {
    ReportText page = heading(gap, List.of(gap), new GapSurvey());
    page.fact("keys", "perhaps only some; this is a notice, and the gap follows in its turn");
    return page.text.toString();
  }

  /** It has the suspects of all these parts, which may be of other rules. */
  private static ReportText heading(Gap gap, List<Gap> parts, GapSurvey survey) {
    ReportText page = new ReportText((gap.to() == null ? "OPEN GAP " : "GAP ") + gap.reason());
    page.fact("id", gap.id());
    page.fact("from", dated(gap.from(), gap.wallClocksAheadMs()));
    page.fact("to", gap.to() == null ? null : dated(gap.to(), gap.wallClocksAheadMs()));
    page.fact("rules", listed(gap.rules()));
    page.fact(
        "nodes", gap.beforeJoining() ? "only those that had not joined" : listed(gap.nodes()));
    page.fact(
        "keys",
        gap.keys() == null
            ? null
            : survey.lacksKeysOf(gap)
                ? "shown by 'causeline gaps %s'".formatted(gap.id())
                : listed(
                    gap.keys().stream().map(key -> "(" + ChainLayout.values(key) + ")").toList()));
    page.fact("key ranges", listed(gap.keyRanges()));
    page.fact("since", gap.isWithdrawn() ? "no report was late" : checkedLate(gap));
    page.fact("suspects", suspectsByRule(gap, parts, survey));
    return page;
  }

  private static @Nullable String suspectsByRule(Gap gap, List<Gap> parts, GapSurvey survey) {
    Map<String, Integer> counts = new TreeMap<>();
    for (Gap part : parts) {
      part.suspects().forEach(suspect -> counts.merge(suspect.rule(), 1, Integer::sum));
      if (survey.unreadSuspectsOf(part) > 0) {
        counts.merge(
            String.join(" or ", part.rules()), survey.unreadSuspectsOf(part), Integer::sum);
      }
    }
    if (counts.isEmpty()) {
      return null;
    }
    return counts.keySet().equals(Set.copyOf(gap.rules())) && counts.size() == 1
        ? String.valueOf(counts.get(gap.rules().get(0)))
        : counts.entrySet().stream()
            .map(it -> it.getValue() + " of " + it.getKey())
            .collect(Collectors.joining(", "));
  }

  private static @Nullable String checkedLate(Gap gap) {
    long unchecked = gap.checkedLate().values().stream().mapToLong(Long::longValue).sum();
    return gap.checkedLate().isEmpty()
        ? null
        : "checked late in %d of %d key ranges, which left %s unchecked"
            .formatted(
                gap.checkedLate().size(),
                gap.keyRanges() == null ? Keys.PARTITIONS : gap.keyRanges().size(),
                Text.count(unchecked, "trigger"));
  }

  static @Nullable String listed(@Nullable List<?> items) {
    if (items == null) {
      return null;
    }
    String rest =
        items.size() > LISTED_MOST ? " and " + (items.size() - LISTED_MOST) + " more" : "";
    return items.stream()
        .limit(LISTED_MOST)
        .map(String::valueOf)
        .collect(Collectors.joining(", ", "", rest));
  }

  private void fact(String name, @Nullable Object value) {
    if (value != null) {
      text.append("  %-10s  %s\n".formatted(name, Text.safe(value.toString())));
    }
  }

  private static Table events(OutlineText chain) {
    Table table = new Table("#", "after", "ms", "node", "actor", "step", "event");
    Instant start = null;
    for (Outline.Row row : chain.outline.rows()) {
      Event event = chain.eventOf(row);
      if (event == null) {
        table.row("...", "", "", "", "", "", chain.what(row));
        continue;
      }
      start = start == null ? event.time() : start;
      double millis = ChronoUnit.MICROS.between(start, event.time()) / 1e3;
      table.row(
          chain.number(event.id()),
          chain.after(event),
          String.format(Locale.ROOT, "%+.1f", millis),
          event.node(),
          event.who(),
          event.step(),
          chain.what(row));
    }
    return table;
  }
}

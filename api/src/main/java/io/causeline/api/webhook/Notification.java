package io.causeline.api.webhook;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.api.PageAddress;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of one webhook call. It holds no chains and no keys, so that a flood stays small.
 *
 * @param text the whole in a few lines, for a person
 * @param cleared the ids of suspects that have proved to be no violations
 * @param confirmed the ids of suspects that have become quiet reports
 */
public record Notification(
    int version,
    String text,
    List<Group> reports,
    List<Gap> gaps,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Group> suspects,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> cleared,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> confirmed) {
  private static final int VERSION = 1;
  private static final int TEXT_LINES = 10;

  /** What the reports of one group have in common. */
  record Kind(
      String rule,
      int clause,
      List<String> assumptions,
      boolean neverMatched,
      boolean noLossDiscounted,
      boolean noRootBetween,
      boolean regressed,
      boolean suspected,
      @Nullable String gap) {}

  /**
   * Reports of one kind.
   *
   * @param summary the first report's if the receiver may have values; otherwise its line of text
   * @param ruleText null unless the receiver may have values, since a rule can spell them out
   * @param gap for suspects, the one on which they hang
   * @param link the first one's address on the web page
   */
  public record Group(
      String rule,
      String set,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels,
      int clause,
      String summary,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> assumptions,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean neverMatched,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noLossDiscounted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noRootBetween,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean regressed,
      @Nullable String ruleText,
      @Nullable String gap,
      List<String> ids,
      String link) {

    public Group {
      labels = Objects.requireNonNullElse(labels, Map.of());
      assumptions = Objects.requireNonNullElse(assumptions, List.of());
    }
  }

  /** {@code page} is the {@link PageAddress#root}. */
  static Notification of(List<News> news, boolean withValues, StoredRules rules, String page) {
    Map<Kind, Map<String, News.OfReport>> reports = new LinkedHashMap<>();
    Map<Kind, Map<String, News.OfReport>> suspects = new LinkedHashMap<>();
    List<String> cleared = new ArrayList<>();
    List<String> confirmed = new ArrayList<>();
    Map<String, Gap> gaps = new LinkedHashMap<>();
    for (News item : news) {
      if (item instanceof News.OfReport report) {
        addTo(reports, report);
      } else if (item instanceof News.OfSuspect suspect) {
        addTo(suspects, suspect.report());
      } else if (item instanceof News.OfCleared) {
        cleared.add(item.id());
      } else if (item instanceof News.OfConfirmed) {
        confirmed.add(item.id());
      } else if (item instanceof News.OfGap gap) {
        gaps.put(item.id(), gap.gap());
      }
    }
    List<String> lines =
        Stream.of(
                lines(reports, page),
                Incident.of(gaps.values()).stream().map(Notification::line),
                lines(suspects, page),
                count("suspects cleared", cleared),
                count("suspects that became quiet reports", confirmed))
            .flatMap(some -> some)
            .toList();
    int shown = Math.min(lines.size(), TEXT_LINES);
    String rest = shown < lines.size() ? "\nand " + (lines.size() - shown) + " more" : "";
    return new Notification(
        VERSION,
        String.join("\n", lines.subList(0, shown)) + rest,
        groups(reports, withValues, rules, page),
        List.copyOf(gaps.values()),
        groups(suspects, withValues, rules, page),
        cleared,
        confirmed);
  }

  private static Stream<String> count(String what, List<String> ids) {
    return ids.isEmpty() ? Stream.empty() : Stream.of(what + ": " + ids.size());
  }

  private static void addTo(Map<Kind, Map<String, News.OfReport>> byKind, News.OfReport report) {
    byKind.computeIfAbsent(report.kind(), it -> new LinkedHashMap<>()).put(report.id(), report);
  }

  private static Stream<String> lines(Map<Kind, Map<String, News.OfReport>> byKind, String page) {
    return byKind.entrySet().stream()
        .map(
            it ->
                line(it.getKey(), it.getValue().size())
                    + " "
                    + link(it.getValue().values().iterator().next(), page));
  }

  private static String link(News.OfReport report, String page) {
    return PageAddress.of(page, report.id(), report.kind().suspected());
  }

  private static List<Group> groups(
      Map<Kind, Map<String, News.OfReport>> byKind,
      boolean withValues,
      StoredRules rules,
      String page) {
    return byKind.values().stream()
        .map(it -> group(List.copyOf(it.values()), withValues, rules, page))
        .toList();
  }

  /** Stands in for something that the receiver will not take. */
  static Notification ofRefused(String what, int status) {
    String text = "This receiver refused %s with HTTP %d. The leader's log has its id.";
    return new Notification(
        VERSION,
        text.formatted(what, status),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  private static Group group(
      List<News.OfReport> reports, boolean withValues, StoredRules rules, String page) {
    News.OfReport first = reports.get(0);
    Kind kind = first.kind();
    RuleTags tags = rules.tagsOf(kind.rule());
    return new Group(
        kind.rule(),
        tags.set(),
        tags.labels(),
        kind.clause(),
        withValues ? first.summary() : line(kind, reports.size()),
        kind.assumptions(),
        kind.neverMatched(),
        kind.noLossDiscounted(),
        kind.noRootBetween(),
        kind.regressed(),
        withValues ? first.ruleText() : null,
        kind.gap(),
        reports.stream().map(News::id).toList(),
        link(first, page));
  }

  // Chat tools read the text as markup, so it has none of the application's names or values.
  private static String line(Kind kind, int count) {
    return "%s, clause %d: %d ".formatted(kind.rule(), kind.clause(), count)
        + (kind.suspected() ? "suspected" : "violated")
        + (kind.regressed() ? " in a group that was resolved" : "")
        + (kind.gap() == null ? "" : " under gap " + kind.gap())
        + (kind.assumptions().isEmpty()
            ? ""
            : ", assuming " + String.join(" and ", kind.assumptions()))
        + (kind.neverMatched() ? "; the missing pattern has never matched anything" : "");
  }

  private static String line(Incident incident) {
    Gap gap = incident.head();
    if (!gap.id().equals(incident.id())) {
      return "gap %s: more triggers are unchecked".formatted(incident.id());
    }
    return "gap %s: unchecked from %s%s"
        .formatted(gap.id(), gap.from(), gap.to() == null ? ", still open" : " to " + gap.to());
  }
}

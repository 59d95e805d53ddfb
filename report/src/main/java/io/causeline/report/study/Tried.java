package io.causeline.report.study;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some rules would have found.
 *
 * @param from no earlier than the records reach
 * @param to every trigger up to then is counted
 * @param messages how many were read, with those outside that time that its triggers needed
 * @param warnings of the file's names that the catalog lacks
 */
public record Tried(
    Instant from,
    Instant to,
    @Nullable Instant recordsFrom,
    long messages,
    List<OfRule> rules,
    List<String> notes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
  public Tried {
    warnings = warnings == null ? List.of() : warnings;
  }

  public Tried(
      Instant from,
      Instant to,
      @Nullable Instant recordsFrom,
      long messages,
      List<OfRule> rules,
      List<String> notes) {
    this(from, to, recordsFrom, messages, rules, notes, List.of());
  }

  public Tried warningOf(List<String> doubts) {
    return new Tried(from, to, recordsFrom, messages, rules, notes, doubts);
  }

  /**
   * One rule's result. Its counts are as in {@code RuleCounts}, and null if it cannot be judged.
   *
   * @param from later than the trial's own if agents began to record the rule's events only then
   * @param gaps why triggers are unchecked, and which records are missing
   * @param violations the first few thousand
   * @param suspect one of the unchecked triggers that look like violations
   */
  public record OfRule(
      String rule,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long triggers,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long held,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long violated,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long unchecked,
      @Nullable Long open,
      @Nullable String cannotBeJudged,
      @Nullable Instant from,
      @Nullable Instant to,
      List<Unseen> gaps,
      List<String> notes,
      List<Group> groups,
      List<Violation> violations,
      @Nullable Report suspect) {

    public static OfRule unjudged(String rule, String why) {
      return new OfRule(
          rule, null, null, null, null, null, why, null, null, List.of(), List.of(), List.of(),
          List.of(), null);
    }

    /** It never says "0 violated", which would read as "held" of what is unchecked or unseen. */
    public String inWords() {
      if (cannotBeJudged != null) {
        return "cannot be judged: " + cannotBeJudged;
      }
      RuleCounts counts = counts();

      String verdicts =
          Stream.of(
                  counts.held() + " held",
                  counts.violated() + " violated",
                  counts.unchecked()
                      + " unchecked"
                      + (suspect == null ? "" : " (some look violated)"),
                  counts.open() + " still open")
              .filter(it -> !it.startsWith("0 "))
              .collect(Collectors.joining(", "));
      return (counts.triggers() == 0
              ? "no trigger"
              : counts.triggers() + (counts.triggers() == 1 ? " trigger" : " triggers"))
          + (gaps.stream().anyMatch(Unseen::hidesTriggers) ? " in what could be seen" : "")
          + (verdicts.isEmpty() ? "" : ": " + verdicts);
    }

    /** All 0 if it cannot be judged. */
    public RuleCounts counts() {
      return triggers == null || held == null || violated == null || unchecked == null
          ? RuleCounts.NONE
          : new RuleCounts(triggers, held, violated, unchecked, List.of(), List.of());
    }
  }

  /**
   * The gaps that have one reason, from the first one's start to the last one's end.
   *
   * @param hidesTriggers whether triggers may be missing from the counts too
   */
  public record Unseen(String reason, Instant from, Instant to, boolean hidesTriggers) {}

  /**
   * Violations that look like one bug, as the stored reports' groups do. Only a rule's first few
   * hundred are grouped.
   *
   * @param example null once a trial holds too many chains
   */
  public record Group(
      String id, int clause, long count, Instant first, Instant last, @Nullable Report example) {}

  /** It has the id that the rule would give its report if it were installed. */
  public record Violation(
      String id, @Nullable String group, Instant settledAt, Map<String, Object> bindings) {}
}

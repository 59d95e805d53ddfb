package io.causeline.report.study;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rules that the flows of one field suggest.
 *
 * @param flows how many were mined
 * @param declarations what a file of these rules must begin with
 * @param proposals the best first
 * @param keys only if no key was given: the fields that look like one
 */
public record Suggested(
    long flows,
    String declarations,
    List<Proposal> proposals,
    List<LikelyKey> keys,
    List<String> notes) {

  /** What a proposal rests on. They are ranked in this order. */
  public enum Kind {
    @JsonProperty("race")
    RACE,
    @JsonProperty("exception")
    EXCEPTION,
    @JsonProperty("always")
    ALWAYS
  }

  /**
   * One rule, with what speaks for it.
   *
   * @param text a shadow rule
   * @param evidence sentences that hold only names and counts
   * @param score its counts on time that it was not mined from
   * @param example one violation, or else one suspect
   */
  public record Proposal(
      String rule,
      Kind kind,
      String text,
      List<String> evidence,
      RuleCounts score,
      @Nullable Report example) {}

  /** {@code isShown} says whether a {@code show} records it already. */
  public record LikelyKey(String field, int messages, int kinds, boolean isShown) {}
}

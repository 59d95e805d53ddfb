package io.causeline.verifier;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;

/**
 * What the log says of the monitors' work.
 *
 * @param violations each is reported, under a gap or missed
 * @param reportedInTime those whose report itself, and not only a gap, was seen within 10 s
 * @param underGapBesidesStreams see {@code uncheckedBesidesStreams}
 * @param suspected violations that have a suspect and no report
 * @param doubtful reports that the log can neither confirm nor refute
 * @param unjudged triggers under a timely gap that were too costly to judge; violations among them
 *     are not counted
 * @param nearCutLogs violations and reports that the lost end of a log could change; they are not
 *     counted either
 * @param unchecked triggers, counted once for each clause, that are under a gap or that checking
 *     never reached
 * @param uncheckedBesidesStreams the same, without those of {@code caused by} and {@code cause}
 *     whose causes reach a stream
 * @param uncheckedShare of all triggers
 * @param neverCheckedShare the same, without those that all their gaps show to be checked late
 * @param arrivedToldShare of the violations whose own events no lost machine took with it, those
 *     that have a report, or a suspect with a true and whole chain
 * @param laterTriggers those of flows that began after the witness of a lost machine spoke, and met
 *     no later loss
 * @param laterNeverCheckedShare of those
 * @param watched false if no watcher ran, so that delays end when reports were acknowledged
 * @param details the first few failures of each kind, in words
 */
public record Outcome(
    long messages,
    long triggers,
    long violations,
    long reported,
    long reportedInTime,
    long underGap,
    long underGapBesidesStreams,
    long suspected,
    long missed,
    @JsonProperty("false") long falseReports,
    long falseLinks,
    long shortChains,
    long late,
    long changed,
    long doubtful,
    long unjudged,
    long nearCutLogs,
    long gaps,
    long unchecked,
    long uncheckedBesidesStreams,
    double uncheckedShare,
    double neverCheckedShare,
    double arrivedToldShare,
    long laterTriggers,
    double laterNeverCheckedShare,
    long delayP99Ms,
    long delayMaxMs,
    boolean watched,
    List<RuleOutcome> rules,
    List<Period> periods,
    List<LateSpan> lateSpans,
    List<String> details) {

  /**
   * One rule's share.
   *
   * @param violated triggers, as the monitors count them: a concurrent pair can have two
   */
  public record RuleOutcome(
      String name, long triggers, long violated, long violations, long reported, long unchecked) {}

  /** The triggers of 10 s from that second of the log on, and the violations that settled then. */
  public record Period(
      int second,
      long triggers,
      long unchecked,
      long violations,
      long reportedInTime,
      long reported,
      long suspected) {}

  /** From a late violation's settling to the first word of it, in the log's time. */
  public record LateSpan(Instant settledAt, Instant seenAt) {}

  /** Such a run breaks no promise, but it shows none to be kept either. */
  @JsonProperty
  public boolean nothingChecked() {
    return unchecked == triggers && reported == 0;
  }

  /** Of all violations, those that became reports. */
  @JsonProperty
  public double reportedShare() {
    return violations == 0 ? 1 : (double) reported / violations;
  }

  /** Of all violations, those that became reports within 10 s. */
  @JsonProperty
  public double reportedInTimeShare() {
    return violations == 0 ? 1 : (double) reportedInTime / violations;
  }

  @JsonIgnore
  public boolean passed() {
    return !nothingChecked()
        && missed + falseReports + falseLinks + shortChains + late + changed == 0;
  }
}

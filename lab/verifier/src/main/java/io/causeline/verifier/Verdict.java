package io.causeline.verifier;

import java.util.Map;

/** What became of a trigger that did not simply hold. Times are on the log's clock. */
public sealed interface Verdict {
  String rule();

  /** The values of the {@code when} variables, by name. */
  Map<String, Object> bindings();

  /** The node of the trigger. */
  String node();

  /** The time of the trigger. */
  long micros();

  /**
   * A violation that the log is certain of.
   *
   * @param inTime whether its report, and not only a gap, was seen within 10 s
   */
  record Violated(
      String rule,
      int clause,
      Map<String, Object> bindings,
      String node,
      long micros,
      boolean reported,
      boolean inTime,
      boolean suspected)
      implements Verdict {}

  /**
   * A trigger under a gap.
   *
   * @param openUntil when its window closed, or a match decided it
   * @param listedByKey whether a gap that covers it lists its key
   */
  record Unchecked(
      String rule,
      Map<String, Object> bindings,
      String node,
      long micros,
      long openUntil,
      boolean listedByKey)
      implements Verdict {}
}

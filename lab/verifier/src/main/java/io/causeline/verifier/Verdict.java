package io.causeline.verifier;

import io.causeline.report.HangsOn;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
   * @param hangsOn what its suspect says, if it has one
   * @param ownEvents those that make it a violation: the events of the {@code when}, the forbidden
   *     ones, those of an {@code unless} that cancel a match, and the steps or the end of history
   *     that closed the window. The paths between them are left out
   */
  record Violated(
      String rule,
      int clause,
      Map<String, Object> bindings,
      String node,
      long micros,
      boolean reported,
      boolean inTime,
      boolean suspected,
      @Nullable HangsOn hangsOn,
      List<OwnEvent> ownEvents)
      implements Verdict {}

  /** Where and when one event of a violation happened. */
  record OwnEvent(String node, long micros) {}

  /**
   * A trigger under a gap.
   *
   * @param openUntil when its window closed, or a match decided it
   * @param listedByKey whether a gap that covers it lists its key
   * @param isStillOpen whether the run ended with too few matches, and before the window did
   */
  record Unchecked(
      String rule,
      int clause,
      Map<String, Object> bindings,
      String node,
      long micros,
      long openUntil,
      boolean listedByKey,
      boolean isStillOpen)
      implements Verdict {}
}

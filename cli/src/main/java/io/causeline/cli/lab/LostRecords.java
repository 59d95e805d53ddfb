package io.causeline.cli.lab;

import io.causeline.report.HangsOn;
import io.causeline.verifier.Verdict;
import java.util.Set;

/**
 * What a lost machine recorded after it was last heard, and while others could still reach it. Only
 * that lets a violation of the reference rules be a suspect.
 */
record LostRecords(String node, long from, long to) {
  private static final Set<String> LOOKING_BACK =
      Set.of("customs-quorum", "claim-paid", "lost-label-copied");
  private static final long LOOK_BACK_MICROS = 60_000_000;
  private static final long CLAIM_CLOSED_MICROS = 5_000_000;

  /** Whether they may hold the stop of a twin of this claim. */
  boolean mayHoldStopOf(Verdict.Violated violation) {
    return violation.rule().equals("claim-closed")
        && excuse(violation, violation.micros(), violation.micros() + CLAIM_CLOSED_MICROS);
  }

  boolean mayHoldEarlierEventOf(Verdict.Violated violation) {
    return LOOKING_BACK.contains(violation.rule())
        && excuse(violation, violation.micros() - LOOK_BACK_MICROS, violation.micros());
  }

  /** The window must overlap this loss, and the suspect must say that it hangs on it. */
  private boolean excuse(Verdict.Violated violation, long opens, long closes) {
    HangsOn hangsOn = violation.hangsOn();
    return hangsOn != null && node.equals(hangsOn.node()) && opens <= to && closes >= from;
  }
}

package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a gap is there, for programs. Its reason says so for people. docs/json.md lists them. */
public enum Cause {
  // A node's own records are missing.
  NODE_SILENT,
  NODE_KILLED,
  UNCLEAN_EXIT,
  RING_FULL,
  SWITCHED_OFF,
  RAN_UNHEARD,
  PEER_WITHOUT_AGENT,
  CANNOT_RECORD,
  HOOK_FAILED,
  KIND_UNKNOWN,
  NOT_FOLLOWED,
  OUTCOME_LOST,
  BAD_RECORDS,
  CLOCK_WRONG,
  NOT_RECORDED,

  // The monitors did not check a time.
  BEHIND,
  SKIPPED,
  FORGOTTEN,
  OUTAGE,
  RECOVERY,
  NOT_STORED,
  RULE_OFF,
  RULE_CHANGED,

  // Single triggers could not be decided.
  NEAR_LOSS,
  NEAR_SKIP,
  ORDER_UNKNOWN,
  HAND_OFF,
  CROSSING,
  UNMONITORED_WRITER,
  CLOSE_CALL,
  UNDECIDED,
  OUTSIDE_HISTORY,
  UNREADABLE,
  NEVER_RECORDED,
  UNKNOWN_CLASS,
  EXPIRED,
  OVER_BUDGET,
  SLOW_SEARCH,
  COSTLY_RULE,
  FLOOD;

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

package io.causeline.engine.gap;

import io.causeline.report.Cause;
import io.causeline.wire.LossCause;
import org.jspecify.annotations.Nullable;

/** Why a gap is there: its cause for programs, and its text for people. */
record Reason(@Nullable Cause cause, String text) {
  /** For a further statement of a gap, whose reason the ledger keeps. */
  static final Reason AS_STORED = new Reason(null, "");

  static Reason of(LossCause loss) {
    return new Reason(causeOf(loss), loss.text());
  }

  static Reason ofNode(String node, LossCause loss) {
    return new Reason(causeOf(loss), node + ": " + loss.text());
  }

  static Reason ofSilence(String node) {
    return new Reason(Cause.NODE_SILENT, node + " fell silent");
  }

  static Cause causeOf(LossCause loss) {
    return switch (loss.kind()) {
      case NOT_RECORDED -> Cause.NOT_RECORDED;
      case CANNOT_RECORD -> Cause.CANNOT_RECORD;
      case RING_FULL -> Cause.RING_FULL;
      case SWITCHED_OFF -> Cause.SWITCHED_OFF;
      case RAN_UNHEARD -> Cause.RAN_UNHEARD;
      case PEER_WITHOUT_AGENT, PEER_LEFT_BEHIND -> Cause.PEER_WITHOUT_AGENT;
      case DID_NOT_ARRIVE -> Cause.NODE_SILENT;
      case CLOCK_WRONG -> Cause.CLOCK_WRONG;
      case BATCH_UNREADABLE, RECORD_UNUSABLE -> Cause.BAD_RECORDS;
      case SKIPPED -> Cause.SKIPPED;
      case FORGOTTEN -> Cause.FORGOTTEN;
      case KILLED -> Cause.NODE_KILLED;
      case HOOK_FAILED -> Cause.HOOK_FAILED;
      case UNCLEAN_EXIT -> Cause.UNCLEAN_EXIT;
      case KIND_UNKNOWN -> Cause.KIND_UNKNOWN;
      case NOT_FOLLOWED -> Cause.NOT_FOLLOWED;
      case OUTCOME_LOST -> Cause.OUTCOME_LOST;
    };
  }
}

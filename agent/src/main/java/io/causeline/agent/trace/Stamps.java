package io.causeline.agent.trace;

import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.Stamp;

/**
 * The two stamps that name no record. Zero and zero, the state of any envelope that no hook has
 * seen, means that the past is unknown. Zero and {@link #NO_PAST} means that there is none: it
 * becomes a root record only if it reaches an application actor, which most such messages never do.
 */
public final class Stamps {
  public static final long NO_PAST = 1;

  private Stamps() {}

  public static boolean hasNoPast(long record, long tick) {
    return record == Stamp.NONE && tick == NO_PAST;
  }

  /** The first long of a stamp that is kept. An unknown past gets the present as its date. */
  public static long dated(long record, long tick) {
    return isUndated(record, tick) ? Node.recorder().unknownNow() : record;
  }

  public static boolean isUndated(long record, long tick) {
    return record == Stamp.UNKNOWN || (record == Stamp.NONE && tick != NO_PAST);
  }

  /** Whether the send has no record of its own, and names its sender's latest. */
  public static boolean isPlainSend(long record, long tick) {
    return Stamp.isRecord(record) && Stamp.index(tick) != 0;
  }

  @ForceInline
  public static boolean isBlank(Carrier carrier) {
    return carrier.causelineRecord() == Stamp.NONE && carrier.causelineTick() == 0;
  }

  @ForceInline
  public static void copy(Carrier from, Carrier to) {
    to.causelineCarry(from.causelineRecord(), from.causelineTick(), from.causelinePayload());
  }
}

package io.causeline.recorder.shipper.spool;

import io.causeline.recorder.shipper.clock.UnmeasuredSpan;
import io.causeline.recorder.shipper.link.Uplink;
import io.causeline.wire.Notice;

/** The batches that an {@link Uplink} can send, by number. */
public interface Batches {
  /** The first batch that is still here. */
  long oldest();

  /** The number that follows the latest batch. */
  long next();

  /** The latest batch's watermark. */
  long watermark();

  byte[] get(long number);

  /** Makes every batch from this one to the latest state a clock error of at least this much. */
  void widenClockError(long from, int micros);

  /** Lets the batches state a smaller clock error. One that stays too large is still true. */
  default void narrowClockError(UnmeasuredSpan unmeasured) {}

  /** Has a batch that is yet to be sent tell of a standstill. Times from a tape need none. */
  default void tell(long batch, Notice.Standstill standstill) {}
}

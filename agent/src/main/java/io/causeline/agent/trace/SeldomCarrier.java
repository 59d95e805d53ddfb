package io.causeline.agent.trace;

import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * A carrier that is made often and stamped seldom, as a stream's own signals are. It gains one
 * reference in place of three fields, which mostly leaves its size as it was.
 */
public interface SeldomCarrier extends Carrier, Holder {
  /** What it holds once it is stamped. */
  record Carried(long record, long tick, @Nullable Object payload) {}

  @Override
  default long causelineRecord() {
    return causelineHeld() instanceof Carried stamp ? stamp.record : Stamp.NONE;
  }

  @Override
  default long causelineTick() {
    return causelineHeld() instanceof Carried stamp ? stamp.tick : 0;
  }

  @Override
  default @Nullable Object causelinePayload() {
    return causelineHeld() instanceof Carried stamp ? stamp.payload : null;
  }

  @Override
  default void causelineCarry(long record, long tick, @Nullable Object payload) {
    causelineHold(new Carried(record, tick, payload));
  }
}

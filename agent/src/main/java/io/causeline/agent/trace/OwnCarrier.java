package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/** A carrier of the agent's own. */
public class OwnCarrier implements Carrier {
  public long record;
  public long tick;
  public @Nullable Object payload;

  @Override
  public final long causelineRecord() {
    return record;
  }

  @Override
  public final long causelineTick() {
    return tick;
  }

  @Override
  public final @Nullable Object causelinePayload() {
    return payload;
  }

  @Override
  public final void causelineCarry(long record, long tick, @Nullable Object payload) {
    this.record = record;
    this.tick = tick;
    this.payload = payload;
  }
}

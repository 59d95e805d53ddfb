package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/** Something that carries a stamp. The weaver makes envelopes and buffer nodes implement it. */
public interface Carrier {
  long causelineRecord();

  long causelineTick();

  /** The message as it was sent, without its wrappers; null if only the receiver can name it. */
  @Nullable Object causelinePayload();

  void causelineCarry(long record, long tick, @Nullable Object payload);
}

package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/** A framework object with one added field, so that the agent's state is collected with it. */
public interface Holder {
  @Nullable Object causelineHeld();

  void causelineHold(@Nullable Object state);
}

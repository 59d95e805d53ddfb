package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/** A future or a task, to which the weaver has added room for what the agent knows of it. */
public interface Noted {
  @Nullable Object causelineOutcome();

  /** The turn that made it; see {@link Frame#turn}. */
  long causelineMaker();

  void causelineMadeBy(long turn);
}

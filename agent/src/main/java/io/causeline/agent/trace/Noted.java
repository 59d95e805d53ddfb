package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/** A future or a task, to which the weaver has added room for what the agent knows of it. */
public interface Noted {

  @Nullable Object causelineOutcome();

  /** Replaces the outcome if it is still {@code expected}. */
  boolean causelineSwap(@Nullable Object expected, @Nullable Object outcome);

  /** Sets the outcome where no other thread can be setting it. */
  void causelineNote(@Nullable Object outcome);

  /** The turn that made it; see {@code Frame.turn}. */
  long causelineMaker();

  void causelineMadeBy(long turn);
}

package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Parcel;

/** What the core must tell or ask the actor of a stream, whose {@code elements} this is. */
public interface RunsStream {
  /** Who takes this message: the actor, or a part of it that has an order of its own. */
  TracedActor takerOf(Parcel envelope);

  /**
   * Notes that a stage has read a complete future.
   *
   * @param made whether it has made that future in this turn
   */
  void noteRead(Object future, boolean made);
}

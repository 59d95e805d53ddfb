package io.causeline.agent.trace;

/** A message's place in a typed actor's stash. */
public interface Stashed extends Parcel {
  /** Whether the actor comes after the message's send already. */
  boolean causelineSeen();

  void causelineSeen(boolean seen);
}

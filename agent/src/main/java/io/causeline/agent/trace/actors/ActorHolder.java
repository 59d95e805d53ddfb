package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Holder;

/** The framework's own object for an actor, which holds the agent's {@link TracedActor}. */
public interface ActorHolder extends Holder {
  /** Whether the actor only moves the framework's bytes, so that its messages need no hooks. */
  boolean causelineQuiet();

  void causelineQuiet(boolean quiet);
}

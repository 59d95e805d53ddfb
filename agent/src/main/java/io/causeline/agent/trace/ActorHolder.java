package io.causeline.agent.trace;

/** The framework's own object for an actor, which holds the agent's {@link Cell}. */
public interface ActorHolder extends Holder {
  /** Whether the actor only moves the framework's bytes, so that its messages need no hooks. */
  boolean causelineQuiet();

  void causelineQuiet(boolean quiet);
}

package io.causeline.agent.trace;

/** The framework's own object for an actor, which holds the agent's {@code TracedActor}. */
public interface ActorHolder extends Holder, Quiet {}

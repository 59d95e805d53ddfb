package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Holder;

/** The framework's own object for an actor, which holds the agent's {@link TracedActor}. */
public interface ActorHolder extends Holder, Quiet {}

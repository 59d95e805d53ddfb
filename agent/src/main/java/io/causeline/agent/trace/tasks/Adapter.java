package io.causeline.agent.trace.tasks;

/** A fork-join task that only runs a {@link Runnable}. */
public interface Adapter {
  Object causelineAdapted();
}

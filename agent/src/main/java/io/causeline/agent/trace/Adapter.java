package io.causeline.agent.trace;

/** A fork-join task that only runs a {@link Runnable}. */
public interface Adapter {
  Object causelineAdapted();
}

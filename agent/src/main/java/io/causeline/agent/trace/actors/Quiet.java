package io.causeline.agent.trace.actors;

/** A receiver of messages that may only move the framework's bytes, and then needs no hooks. */
public interface Quiet {
  boolean causelineQuiet();

  void causelineQuiet(boolean quiet);
}

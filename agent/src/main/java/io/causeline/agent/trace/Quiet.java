package io.causeline.agent.trace;

/** A receiver of messages that may only move the framework's bytes, and then needs no hooks. */
public interface Quiet {
  boolean causelineQuiet();

  void causelineQuiet(boolean quiet);
}

package io.causeline.monitor.intake;

import io.causeline.wire.protocol.AgentMessage;

/** One agent's connection. It never waits. */
public interface AgentLink {
  /** The messages share one write. */
  void send(AgentMessage... messages);

  /** Stops reading from the agent, or reads on. What has been read already still arrives. */
  void setPaused(boolean paused);

  /** Closes the connection after what has been sent. */
  void close();
}

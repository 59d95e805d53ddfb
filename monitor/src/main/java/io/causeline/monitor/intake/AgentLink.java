package io.causeline.monitor.intake;

import io.causeline.wire.protocol.Frame;

/** One agent's connection. It never waits. */
public interface AgentLink {
  void send(Frame frame);

  /** Closes the connection after what has been sent. */
  void close();
}

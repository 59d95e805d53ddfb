package io.causeline.monitor.peer;

/** Carries messages to other monitors, by name. Any thread may call it, and it never waits. */
@FunctionalInterface
public interface PeerLinks {

  /**
   * Keeps the order of one thread's messages but for heartbeats and confirmations, and drops some
   * if the peer is down or slow. The body must not change afterwards.
   */
  void send(String peer, Topic topic, byte[] body);
}

package io.causeline.monitor.peer;

/** Carries messages to other monitors, by name. Any thread may call it, and it never waits. */
public interface PeerLinks {

  /**
   * Keeps the order of one thread's messages of a topic, and drops some if the peer is down or
   * slow. The body must not change afterwards.
   */
  void send(String peer, Topic topic, byte[] body);

  /** Whether messages for the peer are queued up. Sending them again would only add to that. */
  default boolean isBackedUp(String peer) {
    return false;
  }
}

package io.causeline.monitor.peer;

/** Carries messages to other monitors, by name. Any thread may call it, and it never waits. */
@FunctionalInterface
public interface PeerLinks {

  /** Keeps the order of one thread's messages, but drops some if the peer is down or slow. */
  void send(String peer, PeerMessage message);
}

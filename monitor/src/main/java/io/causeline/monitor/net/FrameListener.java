package io.causeline.monitor.net;

/** Takes what one accepted connection brings. It throws to have that closed and counted as bad. */
interface FrameListener {
  /** Called on the socket's own thread. Returns false to leave the frame to {@link #received}. */
  boolean takeAtOnce(int type, byte[] body);

  /** Called on the exchange thread, as is {@link #closed}. */
  default void received(int type, byte[] body) {}

  void closed();
}

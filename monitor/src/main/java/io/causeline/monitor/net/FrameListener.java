package io.causeline.monitor.net;

/** Takes what one accepted connection brings. Every call is made on the exchange thread. */
interface FrameListener {
  /** Throws to have the connection closed and counted as bad. */
  void received(int type, byte[] body);

  void closed();
}

package io.causeline.truth;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** Tells other machines the time: a datagram of two longs comes back with the second set to now. */
public final class TimeServer implements AutoCloseable {
  static final int PACKET_BYTES = 2 * Long.BYTES;

  private final DatagramSocket socket;

  public TimeServer(InetSocketAddress address, TruthClock clock) throws IOException {
    socket = new DatagramSocket(address);
    var thread = new Thread(() -> serve(clock), "truth-time-server");
    thread.setDaemon(true);
    thread.start();
  }

  public int port() {
    return socket.getLocalPort();
  }

  private void serve(TruthClock clock) {
    byte[] bytes = new byte[PACKET_BYTES];
    while (!socket.isClosed()) {
      try {
        var packet = new DatagramPacket(bytes, bytes.length);
        socket.receive(packet);
        ByteBuffer.wrap(bytes).putLong(Long.BYTES, clock.micros());
        socket.send(packet);
      } catch (IOException expected) {
        // Either the socket was closed, or one answer was lost and its client will ask again.
      }
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}

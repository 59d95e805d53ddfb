package io.causeline.truth;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * This machine's monotonic clock plus its offset from a {@link TimeServer}. Each probe confines the
 * offset to an interval as wide as its round trip. The offset moves only when a probe excludes it,
 * so a slow probe on a busy machine does no harm, and drift is still followed.
 */
final class MeasuredClock implements TruthClock {
  private static final int FIRST_PROBES = 32;
  private static final int PROBE_TIMEOUT_MILLIS = 500;

  private final DatagramSocket socket;
  private volatile long offset;
  private volatile long error = Long.MAX_VALUE;

  private record Probe(long lowestOffset, long highestOffset) {
    long halfWidth() {
      return (highestOffset - lowestOffset + 1) / 2;
    }
  }

  private MeasuredClock(DatagramSocket socket) {
    this.socket = socket;
  }

  static MeasuredClock following(String hostAndPort) throws IOException {
    URI server = URI.create("udp://" + hostAndPort);
    var socket = new DatagramSocket();
    socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
    socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
    var clock = new MeasuredClock(socket);
    clock.calibrate(hostAndPort);
    var thread = new Thread(clock::followDrift, "truth-clock");
    thread.setDaemon(true);
    thread.start();
    return clock;
  }

  @Override
  public long micros() {
    return System.nanoTime() / 1_000 + offset;
  }

  @Override
  public long errorMicros() {
    return error;
  }

  private void calibrate(String server) throws IOException {
    IOException failure = null;
    for (int i = 0; i < FIRST_PROBES; i++) {
      try {
        Probe probe = probe();
        if (probe.halfWidth() < error) {
          error = probe.halfWidth();
          offset = probe.lowestOffset + probe.halfWidth();
        }
      } catch (IOException lost) {
        failure = lost;
      }
    }
    if (error == Long.MAX_VALUE) {
      socket.close();
      throw new IOException("No answer from the time server at " + server, failure);
    }
  }

  private void followDrift() {
    while (!socket.isClosed()) {
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      try {
        Probe probe = probe();
        offset = Math.max(probe.lowestOffset, Math.min(probe.highestOffset, offset));
      } catch (IOException expected) {
        // During a partition the last offset stands.
      }
    }
  }

  private Probe probe() throws IOException {
    byte[] bytes = new byte[TimeServer.PACKET_BYTES];
    var packet = new DatagramPacket(bytes, bytes.length);
    ByteBuffer view = ByteBuffer.wrap(bytes);
    long asked = System.nanoTime();
    view.putLong(0, asked);
    socket.send(packet);
    do {
      socket.receive(packet);
    } while (view.getLong(0) != asked);
    long serverTime = view.getLong(Long.BYTES);
    return new Probe(serverTime - System.nanoTime() / 1_000, serverTime - asked / 1_000);
  }
}

package io.causeline.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.causeline.recorder.base.OwnThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** Relays connections by way of loopback, and holds every byte back for half a round trip. */
final class SlowLink implements AutoCloseable {
  /** One with no bytes ends the stream. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  private record Chunk(long dueNanos, byte[] bytes) {}

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final long oneWayNanos;
  private final Map<InetSocketAddress, ServerSocket> entrances = new ConcurrentHashMap<>();

  SlowLink(Duration roundTrip) {
    oneWayNanos = roundTrip.toNanos() / 2;
  }

  /** Where to connect in order to reach the target by this link. */
  InetSocketAddress entranceFor(InetSocketAddress target) {
    return (InetSocketAddress)
        entrances.computeIfAbsent(target, this::listen).getLocalSocketAddress();
  }

  private ServerSocket listen(InetSocketAddress target) {
    try {
      var entrance = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
      untilClosed(
          () -> {
            while (true) {
              Socket near = entrance.accept();
              untilClosed(() -> relay(near, target));
            }
          });
      return entrance;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void relay(Socket near, InetSocketAddress target)
      throws IOException, InterruptedException {
    try (near;
        var far = new Socket(target.getAddress(), target.getPort())) {
      untilClosed(() -> carry(near, far));
      carry(far, near);
    }
  }

  private void carry(Socket from, Socket to) throws IOException, InterruptedException {
    BlockingQueue<Chunk> onTheWay = new LinkedBlockingQueue<>();
    untilClosed(() -> read(from, onTheWay));
    to.setTcpNoDelay(true);
    for (Chunk chunk = onTheWay.take(); chunk.bytes.length > 0; chunk = onTheWay.take()) {
      NANOSECONDS.sleep(chunk.dueNanos - System.nanoTime());
      to.getOutputStream().write(chunk.bytes);
    }
    to.shutdownOutput();
  }

  private void read(Socket from, BlockingQueue<Chunk> onTheWay) throws IOException {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        onTheWay.add(new Chunk(System.nanoTime() + oneWayNanos, Arrays.copyOf(buffer, count)));
      }
    } finally {
      onTheWay.add(new Chunk(0, new byte[0]));
    }
  }

  private static void untilClosed(Task task) {
    Runnable quietly =
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException closed) {
            // The agent sees its connection end, and makes another.
          }
        };
    OwnThreads.daemon(quietly, "slow-link").start();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket entrance : entrances.values()) {
      entrance.close();
    }
  }
}

package io.causeline.bench.real;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * A proxy on loopback that delays what Artery sends to each JVM. It runs from its source file:
 *
 * <pre>java SlowHops.java slow|starved FIRST_PORT FIRST_BOUND_PORT JVMS FROM_SECOND TO_SECOND SEED
 * </pre>
 *
 * Outside those epoch seconds nothing is delayed, so that the cluster can form and end.
 */
public final class SlowHops {
  /** The JVMs' delays are spread evenly from 0 to twice this. */
  private static final double SLOW_MEAN_MS = 200;

  /** A starved JVM's backlog moves towards a new length so often. */
  private static final long BACKLOG_EVERY_MS = 8_000;

  // Those lengths are log-normal, as in JVMs that were measured on crowded cores.
  private static final double BACKLOG_MEDIAN_MS = 500;
  private static final double BACKLOG_SIGMA = 1.3;
  private static final double BACKLOG_MS_MAX = 8_000;

  private record Chunk(long due, ByteBuffer bytes) {}

  /** Artery's connections carry bytes one way only. */
  private record Route(int jvm, SocketChannel from, SocketChannel to, Queue<Chunk> waiting) {}

  private final boolean starved;
  private final int firstBoundPort;
  private final int jvms;
  private final long fromMs;
  private final long toMs;
  private final long seed;
  private final Selector selector = Selector.open();
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
  private final List<Route> routes = new ArrayList<>();

  private SlowHops(String[] args) throws IOException {
    starved = args[0].equals("starved");
    firstBoundPort = Integer.parseInt(args[2]);
    jvms = Integer.parseInt(args[3]);
    fromMs = 1_000 * Long.parseLong(args[4]);
    toMs = 1_000 * Long.parseLong(args[5]);
    seed = Long.parseLong(args[6]);
    for (int jvm = 0; jvm < jvms; jvm++) {
      ServerSocketChannel.open()
          .bind(local(Integer.parseInt(args[1]) + jvm), 200)
          .configureBlocking(false)
          .register(selector, SelectionKey.OP_ACCEPT, jvm);
    }
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    for (var proxy = new SlowHops(args); ; Thread.sleep(1)) {
      proxy.selector.selectNow(proxy::take);
      proxy.routes.removeIf(route -> !passOn(route));
    }
  }

  private void take(SelectionKey key) {
    try {
      if (key.channel() instanceof ServerSocketChannel server) {
        connect(server.accept(), (Integer) key.attachment());
      } else {
        read((Route) key.attachment());
      }
    } catch (IOException closed) {
      // Artery connects again.
    }
  }

  private void connect(SocketChannel from, int jvm) throws IOException {
    try {
      SocketChannel to = SocketChannel.open(local(firstBoundPort + jvm));
      to.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      var route = new Route(jvm, from, to, new ArrayDeque<>());
      from.configureBlocking(false).register(selector, SelectionKey.OP_READ, route);
      routes.add(route);
    } catch (IOException notYetListening) {
      from.close();
    }
  }

  private void read(Route route) throws IOException {
    int count = -1;
    try {
      count = route.from.read(buffer.clear());
    } finally {
      if (count < 0) {
        route.from.close();
      }
    }
    if (count > 0) {
      long now = System.currentTimeMillis();
      ByteBuffer bytes = ByteBuffer.allocate(count).put(buffer.flip()).flip();
      route.waiting.add(new Chunk(now + (long) delayMs(route.jvm, now), bytes));
    }
  }

  /** Writes what is due, and returns whether the route is still open. */
  private static boolean passOn(Route route) {
    try {
      long now = System.currentTimeMillis();
      for (Chunk next; (next = route.waiting.peek()) != null && next.due <= now; ) {
        route.to.write(next.bytes);
        if (next.bytes.hasRemaining()) {
          break;
        }
        route.waiting.remove();
      }
      if (route.from.isOpen() || !route.waiting.isEmpty()) {
        return true;
      }
    } catch (IOException gone) {
      // Its JVM has exited.
    }
    try (SocketChannel from = route.from;
        SocketChannel to = route.to) {
      return false;
    } catch (IOException closed) {
      return false;
    }
  }

  private double delayMs(int jvm, long now) {
    if (now < fromMs || now > toMs) {
      return 0;
    } else if (!starved) {
      return SLOW_MEAN_MS * (2 * jvm + 1) / jvms;
    }
    long period = (now - fromMs) / BACKLOG_EVERY_MS;
    double part = (double) ((now - fromMs) % BACKLOG_EVERY_MS) / BACKLOG_EVERY_MS;
    return (1 - part) * backlogMs(jvm, period) + part * backlogMs(jvm, period + 1);
  }

  private double backlogMs(int jvm, long period) {
    double normal = new SplittableRandom((seed * 1_000 + jvm) * 1_000 + period).nextGaussian();
    double length = BACKLOG_MEDIAN_MS * Math.exp(BACKLOG_SIGMA * normal);
    return period == 0 ? 0 : Math.min(BACKLOG_MS_MAX, length);
  }

  private static InetSocketAddress local(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}

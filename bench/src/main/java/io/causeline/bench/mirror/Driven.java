package io.causeline.bench.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.bench.agent.app.Freight;
import io.causeline.bench.agent.app.Hop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * One node of an application that {@code bench/mirror} drives through standard input. Latencies go
 * to a mapped file, so that this JVM computes and compiles nothing for the benchmark's sake.
 */
final class Driven {
  private static final int FLOWS_MAX = 1 << 17;
  private static final int LONGS_A_PAGE = 512;
  private static final long ARRIVAL_WAIT_NANOS = 150_000_000_000L;

  private final AtomicInteger claimed = new AtomicInteger();
  private final AtomicInteger written = new AtomicInteger();
  private final LongBuffer results;
  private final LongConsumer application;

  private Driven(String name, int port, int peerPort, String resultsFile) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(resultsFile, "rw")) {
      results =
          file.getChannel()
              .map(FileChannel.MapMode.READ_WRITE, 0, 2L * Long.BYTES * FLOWS_MAX)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
    }
    for (int at = 0; at < results.capacity(); at += LONGS_A_PAGE) {
      results.put(at, 0);
    }
    application =
        switch (name) {
          case "sharded" -> new Stations(new ClusterNode(port, peerPort), this::arrived);
          case "bookings" -> new Bookings(new ClusterNode(port, peerPort), this::arrived);
          case "accounts" -> new Accounts(new ClusterNode(port, peerPort), this::arrived);
          case "remote" -> new Freight(200, 2, Hop.PER_FLOW, 0, port, peerPort, this::arrived);
          case "local" -> new Freight(50_000, 3, Hop.PER_FLOW, 20_000, 0, 0, this::arrived);
          default -> throw new IllegalArgumentException("no application is named " + name);
        };
  }

  /**
   * Arguments: the application, this node's port, its peer's, and the file. A line of input is
   * {@code gc}, or the numbers of an {@link Arrivals}.
   */
  public static void main(String[] args) throws IOException {
    Driven node =
        new Driven(args[0], Integer.parseInt(args[1]), Integer.parseInt(args[2]), args[3]);
    System.out.println("= ready");
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = commands.readLine()) != null; ) {
      if (line.equals("gc")) {
        System.gc();
      } else {
        long[] numbers = Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
        node.run(new Arrivals(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]));
      }
    }
    System.exit(0);
  }

  private void arrived(long dueAt) {
    long now = System.nanoTime();
    int index = claimed.getAndIncrement();
    results.put(2 * index, dueAt).put(2 * index + 1, now - dueAt);
    written.incrementAndGet();
  }

  /** Answers with how many flows started, and how many arrived. */
  private void run(Arrivals arrivals) {
    claimed.set(0);
    written.set(0);
    int started = arrivals.start(application);
    long deadline = System.nanoTime() + ARRIVAL_WAIT_NANOS;
    while (written.get() < started && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(5_000_000);
    }
    System.out.println("= " + started + " " + written.get());
  }
}

package io.causeline.bench.agent;

import io.causeline.bench.agent.app.Freight;
import io.causeline.bench.agent.app.Hop;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The application's side of a {@link Trial}: Poisson arrivals, each timed from when it was due.
 * With two arms, they take turns in pairs of short blocks, in random order within each pair.
 */
final class OpenLoop {
  private static final long SECOND = 1_000_000_000;
  private static final long BLOCK_NANOS = 134_000_000;
  private static final long WINDOW_NANOS = 16 * BLOCK_NANOS;
  private static final int WARM_UP_RATE = 37_500;
  private static final double INJECTED_SHARE = 0.03;

  private final Random random = new Random();
  private final boolean remote;
  private final Arm[] arms;

  /** One copy of the application, and its latencies. */
  private static final class Arm {
    private static final int FLOWS_MAX = 1 << 21;

    final long[] dueAt = new long[FLOWS_MAX];
    final long[] latency = new long[FLOWS_MAX];
    final AtomicInteger arrivals = new AtomicInteger();
    LongConsumer freight = unused -> {};
    int started;
    volatile long injectedNanos;

    void arrived(long due) {
      long now = System.nanoTime();
      for (long end = now + injectedNanos; now - end < 0; ) {
        now = System.nanoTime();
      }
      int index = arrivals.getAndIncrement();
      dueAt[index] = due;
      latency[index] = now - due;
    }

    double quantile(long from, long to, double share) {
      double[] latencies =
          IntStream.range(0, arrivals.get())
              .filter(flow -> dueAt[flow] - from >= 0 && dueAt[flow] - to < 0)
              .mapToDouble(flow -> latency[flow])
              .toArray();
      return Statistics.quantile(latencies, share);
    }
  }

  private OpenLoop(int armCount, int port, int peerPort, int actors)
      throws ReflectiveOperationException {
    remote = port != 0;
    arms = new Arm[armCount];
    // Whichever is made first gets the older part of the heap, so that is left to chance.
    int first = random.nextInt(armCount);
    for (int made = 0; made < armCount; made++) {
      int index = (first + made) % armCount;
      Class<?> type = armCount == 1 ? Freight.class : copyOfFreight(index);
      Arm arm = new Arm();
      Object[] settings = {
        actors,
        remote ? 2 : 3,
        Hop.PER_FLOW,
        remote ? 0 : 20_000,
        remote ? port + index : 0,
        remote ? peerPort + index : 0,
        (LongConsumer) arm::arrived
      };
      arm.freight = (LongConsumer) type.getConstructors()[0].newInstance(settings);
      arms[index] = arm;
    }
  }

  /**
   * Arguments: arms, port, peer's port, rate (0 for the peer), seconds, actors, whether to add a
   * delay.
   */
  public static void main(String[] args) throws ReflectiveOperationException, IOException {
    int[] numbers = Arrays.stream(args).limit(6).mapToInt(Integer::parseInt).toArray();
    OpenLoop loop = new OpenLoop(numbers[0], numbers[1], numbers[2], numbers[5]);
    System.out.println("ready");
    if (numbers[3] > 0) {
      System.in.read();
      loop.measure(numbers[3], numbers[4] * SECOND, Boolean.parseBoolean(args[6]));
    }
    System.in.readAllBytes();
    System.exit(0);
  }

  private static Class<?> copyOfFreight(int arm) throws ClassNotFoundException {
    URL[] jar = {Freight.class.getProtectionDomain().getCodeSource().getLocation()};
    String name = arm == 0 ? Unweaver.PLAIN_LOADER : "watched";
    return new URLClassLoader(name, jar, ClassLoader.getPlatformClassLoader())
        .loadClass(Freight.class.getName());
  }

  private void measure(int rate, long nanos, boolean inject) {
    // At the low rate alone, the compiler would still be at work minutes later.
    generate(WARM_UP_RATE / 10, SECOND);
    generate(
        WARM_UP_RATE, Integer.getInteger("warmUpSeconds", remote ? 8 : 3) * SECOND * arms.length);
    System.gc();
    System.out.println("warm");
    long settleFrom = generate(rate, WINDOW_NANOS);
    if (inject) {
      double p99 = arms[0].quantile(settleFrom + WINDOW_NANOS / 4, System.nanoTime(), 0.99);
      arms[1].injectedNanos = (long) (INJECTED_SHARE * p99);
    }
    int windows = Math.max(1, (int) Math.round((double) nanos / WINDOW_NANOS));
    long background = SenderClock.nanos();
    int flowsBefore = arms[arms.length - 1].started;
    System.out.println("measuring");
    long from = generate(rate, windows * WINDOW_NANOS);
    double senderShare = (SenderClock.nanos() - background) / (double) (System.nanoTime() - from);
    long messages = (long) Hop.PER_FLOW * (arms[arms.length - 1].started - flowsBefore);
    System.out.println("load " + messages + " " + senderShare);
    long span = arms.length == 1 ? windows * WINDOW_NANOS : WINDOW_NANOS;
    System.out.println(
        IntStream.range(0, arms.length == 1 ? 1 : windows)
            .mapToObj(window -> from + window * span)
            .flatMap(start -> Arrays.stream(arms).map(arm -> percentiles(arm, start, span)))
            .collect(Collectors.joining(" ", "latency ", "")));
  }

  private static String percentiles(Arm arm, long from, long span) {
    return DoubleStream.of(0.5, 0.99)
        .mapToObj(share -> String.valueOf(Math.round(arm.quantile(from, from + span, share))))
        .collect(Collectors.joining(" "));
  }

  /** Runs for this long at this many messages a second a node, and returns when it began. */
  private long generate(int rate, long nanos) {
    double meanGap = (double) SECOND * Hop.PER_FLOW / (remote ? 2 * rate : rate);
    int[] order = random.ints(nanos / BLOCK_NANOS / 2 + 1, 0, 2).toArray();
    long from = System.nanoTime();
    for (long at = 0; at < nanos; at -= (long) (meanGap * Math.log(1 - random.nextDouble()))) {
      int block = (int) (at / BLOCK_NANOS);
      Arm arm = arms[(block + order[block / 2]) % arms.length];
      awaitTime(from + at);
      arm.started++;
      arm.freight.accept(from + at);
    }
    awaitArrivals();
    return from;
  }

  /** A remote node needs its cores for Artery, and cannot spare one to spin. */
  private void awaitTime(long time) {
    for (long left; (left = time - System.nanoTime()) > 0; ) {
      if (remote) {
        LockSupport.parkNanos(left);
      } else {
        Thread.onSpinWait();
      }
    }
  }

  private void awaitArrivals() {
    long deadline = System.nanoTime() + 30 * SECOND;
    while (Arrays.stream(arms).anyMatch(arm -> arm.arrivals.get() < arm.started)) {
      if (System.nanoTime() - deadline > 0) {
        System.err.println("some flows never arrived");
        System.exit(1);
      }
      LockSupport.parkNanos(1_000_000);
    }
    // The last to arrive has claimed its place, but may not have filled it.
    LockSupport.parkNanos(5_000_000);
  }
}

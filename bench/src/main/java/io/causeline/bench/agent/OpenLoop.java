package io.causeline.bench.agent;

import io.causeline.bench.agent.app.Freight;
import io.causeline.bench.agent.app.Hop;
import io.causeline.bench.mirror.Arrivals;
import java.io.IOException;
import java.util.Arrays;

/** The application's side of a {@link Trial}. */
final class OpenLoop {
  private static final long SECOND = 1_000_000_000;
  private static final int WARM_UP_RATE = 37_500;

  private final int nodes;
  private final Freight freight;

  private OpenLoop(int port, int peerPort, int actors) {
    boolean remote = port != 0;
    nodes = remote ? 2 : 1;
    freight =
        new Freight(
            actors, remote ? 2 : 3, Hop.PER_FLOW, remote ? 0 : 20_000, port, peerPort, due -> {});
  }

  /** Arguments: port, peer's port, rate (0 for the peer), seconds, actors. */
  public static void main(String[] args) throws IOException {
    int[] numbers = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    OpenLoop loop = new OpenLoop(numbers[0], numbers[1], numbers[4]);
    System.out.println("ready");
    if (numbers[2] > 0) {
      System.in.read();
      loop.measure(numbers[2], numbers[3]);
    }
    System.in.readAllBytes();
    System.exit(0);
  }

  private void measure(int rate, int seconds) {
    // At the low rate alone, the compiler would still be at work minutes later.
    generate(WARM_UP_RATE / 10, 1);
    generate(WARM_UP_RATE, 4 * nodes);
    generate(rate, 2);
    long background = SenderClock.nanos();
    System.out.println("measuring");
    long messages = Hop.PER_FLOW * generate(rate, seconds);
    double senderShare = (SenderClock.nanos() - background) / (double) (seconds * SECOND);
    System.out.println("load " + messages + " " + senderShare);
  }

  /** Runs at this many messages a second a node, and returns how many flows it started. */
  private long generate(int rate, int seconds) {
    long now = System.nanoTime();
    return new Arrivals(rate * nodes / Hop.PER_FLOW, now, now, seconds * SECOND, 0).start(freight);
  }
}

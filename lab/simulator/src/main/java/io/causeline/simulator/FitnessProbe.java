package io.causeline.simulator;

import io.causeline.workload.World;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Tests this machine's cores and links, and answers the other machines' tests until it is closed.
 */
final class FitnessProbe implements AutoCloseable {
  /** It is more than any one packet, because some faulty links pass only small ones. */
  private static final int BYTES_MIN = 1 << 16;

  private static final int LINKS_AT_ONCE = 32;
  private static final int TRIES = 3;
  private static final int LINK_MILLIS_MAX = 5_000;
  private static final long SPIN_NANOS = Duration.ofMillis(500).toNanos();

  private final ServerSocket server = new ServerSocket();
  private final ExecutorService answering = Executors.newCachedThreadPool(FleetProtocol::daemon);
  private final AtomicLong slowestMillis = new AtomicLong();
  private final AtomicLong spun = new AtomicLong();

  FitnessProbe(String address) throws IOException {
    server.bind(FleetProtocol.resolve(address), 1 << 10);
    answering.execute(this::accept);
  }

  /**
   * Each pair of machines is tested once, both ways, by the one that has the other next in the
   * ring.
   */
  Fitness run(String self, List<String> machines, List<String> monitors, double peakRate) {
    long speed =
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
            .parallel()
            .mapToLong(core -> spin())
            .sum();
    int count = machines.size();
    int bytes = (int) Math.max(BYTES_MIN, peakRate * Envelope.BYTES_TYPICAL / count / count);
    int own = machines.indexOf(self);
    List<String> next =
        IntStream.rangeClosed(1, count / 2).mapToObj(i -> machines.get((own + i) % count)).toList();
    List<String> badLinks = failing(next, bytes);
    return new Fitness(speed, slowestMillis.get(), badLinks, failing(monitors, 0));
  }

  @Override
  public void close() throws IOException {
    server.close();
    answering.shutdownNow();
  }

  private long spin() {
    long rounds = 0;
    long value = 1;
    for (long end = System.nanoTime() + SPIN_NANOS; System.nanoTime() - end < 0; rounds++) {
      for (int i = 0; i < 1_000; i++) {
        value = World.mix(value + i);
      }
    }
    // The compiler would drop a loop whose result nobody reads.
    spun.set(value);
    return rounds;
  }

  /** A link is tried again only after all have had their turn, when the network is calmer. */
  private List<String> failing(List<String> addresses, int bytes) {
    List<String> failed = addresses;
    for (int attempt = 0; attempt < TRIES; attempt++) {
      failed = failingOnce(failed, bytes);
    }
    return failed;
  }

  private List<String> failingOnce(List<String> addresses, int bytes) {
    ExecutorService threads = Executors.newFixedThreadPool(LINKS_AT_ONCE, FleetProtocol::daemon);
    List<CompletableFuture<Boolean>> tests =
        addresses.stream()
            .map(address -> CompletableFuture.supplyAsync(() -> carries(address, bytes), threads))
            .toList();
    threads.shutdown();
    return IntStream.range(0, tests.size())
        .filter(i -> !tests.get(i).join())
        .mapToObj(addresses::get)
        .toList();
  }

  /** With no bytes, it only connects. */
  private boolean carries(String address, int bytes) {
    long began = System.nanoTime();
    try (var socket = new Socket()) {
      socket.connect(FleetProtocol.resolve(address), LINK_MILLIS_MAX);
      if (bytes > 0) {
        // A write has no time limit of its own.
        CompletableFuture.delayedExecutor(LINK_MILLIS_MAX, TimeUnit.MILLISECONDS, answering)
            .execute(() -> FleetProtocol.abort(socket));
        new DataOutputStream(socket.getOutputStream()).writeInt(bytes);
        send(socket, bytes);
        receive(socket, bytes);
        slowestMillis.accumulateAndGet((System.nanoTime() - began) / 1_000_000, Math::max);
      }
      return true;
    } catch (IOException broken) {
      return false;
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        answering.execute(() -> answer(socket));
      }
    } catch (IOException closed) {
      // The tests are over.
    }
  }

  private static void answer(Socket socket) {
    try (socket) {
      socket.setSoTimeout(LINK_MILLIS_MAX);
      int bytes = new DataInputStream(socket.getInputStream()).readInt();
      receive(socket, bytes);
      send(socket, bytes);
    } catch (IOException broken) {
      // The machine that asked reports it.
    }
  }

  private static void send(Socket socket, int bytes) throws IOException {
    byte[] block = new byte[BYTES_MIN];
    for (int left = bytes; left > 0; left -= block.length) {
      socket.getOutputStream().write(block, 0, Math.min(left, block.length));
    }
  }

  private static void receive(Socket socket, int bytes) throws IOException {
    byte[] block = new byte[BYTES_MIN];
    var in = new DataInputStream(socket.getInputStream());
    for (int left = bytes; left > 0; left -= block.length) {
      in.readFully(block, 0, Math.min(left, block.length));
    }
  }
}

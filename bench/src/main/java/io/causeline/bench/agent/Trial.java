package io.causeline.bench.agent;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * One run of {@link OpenLoop}, in one JVM or two.
 *
 * @param rate messages a second a node
 */
record Trial(boolean remote, int actors, int rate, int seconds) {
  /** Below the ports that the kernel hands out, and apart from those of other runs. */
  private static final int FIRST_PORT = 21_000;

  private static final int PORTS = 4_000;
  private static final AtomicInteger TRIALS = new AtomicInteger();

  /**
   * What a trial measured.
   *
   * @param senderShare of one core, in the JVM that starts the flows
   */
  record Outcome(double bytesPerMessage, double senderShare) {}

  static int cores(boolean remote) {
    return remote ? Lanes.REMOTE_CORES : Lanes.LOCAL_CORES;
  }

  Outcome run(Jvm.Cores cores) throws Exception {
    try (Sink sink = new Sink()) {
      List<String> flags = List.of(Jvm.causeline(sink));
      int port = remote ? twoFreePorts() : 0;
      try (Jvm source = start(remote ? cores.half(0) : cores, flags, port, port + 1, rate);
          Jvm peer = remote ? start(cores.half(1), flags, port + 1, port, 0) : null) {
        if (peer != null) {
          peer.await("ready");
        }
        return observe(source, sink);
      }
    }
  }

  private static int twoFreePorts() {
    return IntStream.generate(() -> FIRST_PORT + 2 * TRIALS.getAndIncrement() % PORTS)
        .limit(PORTS)
        .filter(first -> IntStream.range(first, first + 2).allMatch(Trial::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private Jvm start(Jvm.Cores cores, List<String> flags, int port, int peerPort, int ownRate)
      throws IOException {
    return new Jvm(cores, flags, OpenLoop.class, port, peerPort, ownRate, seconds, actors);
  }

  private Outcome observe(Jvm source, Sink sink) throws IOException {
    source.await("ready");
    source.go();
    source.await("measuring");
    sink.resetCounts();
    double[] load = source.await("load");
    double messages = load[0];
    // A step is one record, and with sends and roots a message makes about 1.4.
    double records = sink.records.get() / messages;
    if (sink.losses.get() > 0 || records < 1.3 || records > 1.6) {
      throw new IllegalStateException(
          this + " shipped " + records + " records a message, with " + sink.losses + " losses");
    }
    return new Outcome(sink.bytes.get() / messages, load[1]);
  }
}

package io.causeline.bench.agent;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * One run of {@link OpenLoop}, in one JVM or two.
 *
 * @param rate messages a second a node
 */
record Trial(
    boolean remote, int actors, int rate, Treatment treatment, boolean paired, int seconds) {
  /** Below the ports that the kernel hands out, and apart from those of other runs. */
  private static final int FIRST_PORT = 21_000;

  private static final int PORTS = 4_000;
  private static final AtomicInteger TRIALS = new AtomicInteger();

  /** What is done to the second arm of a paired run, or to the only arm of a separate one. */
  enum Treatment {
    NONE,
    AGENT,
    AGENT_WITH_MONITORS_STALLED,
    DELAY;

    boolean hasAgent() {
      return this == AGENT || this == AGENT_WITH_MONITORS_STALLED;
    }
  }

  /**
   * What a trial measured.
   *
   * @param latencies in nanoseconds: for each window, and each arm in it, p50 and then p99
   * @param senderShare of one core, in the JVM that starts the flows
   */
  record Outcome(double[] latencies, double bytesPerMessage, double senderShare) {}

  static int cores(boolean remote) {
    return remote ? Lanes.REMOTE_CORES : Lanes.LOCAL_CORES;
  }

  Trial with(Treatment other) {
    return new Trial(remote, actors, rate, other, paired, seconds);
  }

  Outcome run(Jvm.Cores cores, List<String> jvmFlags) throws Exception {
    try (Sink sink = new Sink()) {
      List<String> flags = new ArrayList<>(jvmFlags);
      if (treatment.hasAgent()) {
        flags.add(Jvm.causeline(sink));
      }
      if (paired) {
        flags.add(Jvm.unweaver());
      }
      int port = remote ? fourFreePorts() : 0;
      try (Jvm source = start(remote ? cores.half(0) : cores, flags, port, port + 2, rate);
          Jvm peer = remote ? start(cores.half(1), flags, port + 2, port, 0) : null) {
        if (peer != null) {
          peer.await("ready");
        }
        return observe(source, sink);
      }
    }
  }

  private static int fourFreePorts() {
    return IntStream.generate(() -> FIRST_PORT + 4 * TRIALS.getAndIncrement() % PORTS)
        .limit(PORTS)
        .filter(first -> IntStream.range(first, first + 4).allMatch(Trial::isFree))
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
      throws Exception {
    boolean delay = treatment == Treatment.DELAY;
    return new Jvm(
        cores,
        flags,
        OpenLoop.class,
        paired ? 2 : 1,
        port,
        peerPort,
        ownRate,
        seconds,
        actors,
        delay);
  }

  private Outcome observe(Jvm source, Sink sink) throws Exception {
    source.await("ready");
    source.go();
    source.await("warm");
    boolean recordedInWarmUp = sink.records.get() > 0;
    sink.stalled = treatment == Treatment.AGENT_WITH_MONITORS_STALLED;
    source.await("measuring");
    sink.resetCounts();
    double[] load = source.await("load");
    double messages = load[0];
    double bytes = sink.bytes.get() / messages;
    // A step is one record, and with sends and roots a message makes about 1.4.
    double records = sink.records.get() / messages;
    boolean shipped = sink.losses.get() == 0 && records > 1.3 && records < 1.6;
    if (treatment.hasAgent() && !(recordedInWarmUp && (sink.stalled || shipped))) {
      throw new IllegalStateException(
          this + " shipped " + records + " records a message, with " + sink.losses + " losses");
    }
    return new Outcome(source.await("latency"), bytes, load[1]);
  }
}

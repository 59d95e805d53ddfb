package io.causeline.simulator;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.doubles.PlayedNode;
import io.causeline.recorder.shipper.Sender;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthClock;
import io.causeline.wire.Slices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Plays a {@link Tape} to real monitors, in real time. */
public final class TapePlayer implements AutoCloseable {
  /** Every node must know the start before it comes. */
  private static final long NOTICE_MICROS = 1_000_000;

  private final Tape tape;
  private final List<Sender> senders = new ArrayList<>();
  private final List<PlayedNode> nodes = new ArrayList<>();
  private long endNanos;
  private Duration cpuAtStart = Duration.ZERO;

  public TapePlayer(Tape tape, int threads) throws IOException {
    this.tape = tape;
    while (senders.size() < threads) {
      senders.add(Sender.start());
    }
  }

  /** If a tape has this file, it can start only at the cluster time that is written there. */
  public static Path startFile(Path folder) {
    return folder.resolve("start");
  }

  /**
   * Joins the cluster, and has the tape start in about a second, or at its own time.
   *
   * @param truth a new folder. It gets links to the tape's logs, and a clock that shows the tape's
   *     time, by which a watcher measures delays
   */
  public void start(Function<String, RecorderConfig> config, Path truth) throws IOException {
    Files.createDirectories(truth);
    List<PlayedNode.Track> tracks = new ArrayList<>();
    for (int node = 0; node < tape.nodes(); node++) {
      Files.createSymbolicLink(
          Truth.file(truth, node), Truth.file(tape.folder(), node).toAbsolutePath());
      tracks.add(tape.track(node));
    }
    // One at a time, because the monitors number nodes in the order in which they join.
    for (int node = 0; node < tape.nodes(); node++) {
      Sender sender = senders.get(node % senders.size());
      nodes.add(
          PlayedNode.join(
              sender, config.apply(Node.name(node)), tracks.get(node), Worker.PLAN_LIMIT));
    }
    for (PlayedNode node : nodes) {
      node.awaitClock(Worker.PLAN_LIMIT);
    }
    PlayedNode latest = nodes.get(nodes.size() - 1);
    Path fixed = startFile(tape.folder());
    long start =
        Files.exists(fixed)
            ? Long.parseLong(Files.readString(fixed))
            : Slices.firstMicro(Slices.of(latest.clusterTime() + NOTICE_MICROS));
    nodes.forEach(node -> node.startAt(start));
    var unused = TruthClock.local(truth, () -> latest.clusterTime() - start + Tape.START_MICROS);
    long length = Duration.ofSeconds(tape.messagesBySecond().size()).toNanos();
    endNanos = System.nanoTime() + (start - latest.clusterTime()) * 1_000 + length;
    cpuAtStart = cpu();
  }

  /** Returns when the monitors hold the whole tape, with the run's figures by name. */
  public Map<String, Object> awaitEnd() throws IOException {
    long behindMillis = 0;
    for (PlayedNode node : nodes) {
      node.awaitGoodbye(endNanos + Worker.GOODBYE_LIMIT.toNanos());
      behindMillis = Math.max(behindMillis, node.behindMicrosMax() / 1_000);
    }
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("messages", tape.messages());
    figures.put("messagesInBusiestSecond", Collections.max(tape.messagesBySecond()));
    figures.put("heldRate", behindMillis <= Figures.LAG_MILLIS_MAX);
    figures.put("behindMillisMax", behindMillis);
    figures.put(
        "playerNanosPerMessage", cpu().minus(cpuAtStart).toNanos() / Math.max(1, tape.messages()));
    return figures;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Nodes whose tape has not started exit cleanly. Others fall silent, as if killed. */
  @Override
  public void close() {
    senders.forEach(sender -> sender.close(Worker.GOODBYE_LIMIT));
  }
}

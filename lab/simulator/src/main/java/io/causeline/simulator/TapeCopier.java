package io.causeline.simulator;

import io.causeline.truth.Truth;
import io.causeline.wire.BatchHeader;
import io.causeline.workload.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Makes a large tape of many {@linkplain Copy copies} of a small one, whose ids are text. It adds
 * what a run on one machine lacks: clock errors, and nodes that fall silent for a moment.
 */
public final class TapeCopier {
  /** One node in n declares n times this clock error, or more. */
  private static final int CLOCK_ERROR_MICROS = 100;

  private static final int CLOCK_ERROR_MICROS_MAX = 20_000;

  /** So often one node keeps its batches back, for up to 2 s. */
  private static final long SILENCE_EVERY_MICROS = 10_000_000;

  private static final long SILENCE_MICROS_MIN = 500_000;
  private static final long SILENCE_MICROS_MAX = 2_000_000;

  private final Tape recorded;
  private final Path folder;
  private final int allNodes;
  private final long seed;
  private final long playedLaterBy;
  private volatile boolean hasClockFields;

  private TapeCopier(Tape recorded, Path folder, int copies, long seed, long start) {
    playedLaterBy = start - Tape.START_MICROS;
    this.recorded = recorded;
    this.folder = folder;
    this.seed = World.mix(seed);
    allNodes = copies * recorded.nodes();
  }

  /**
   * The new tape has no ground truth. Each copy is held to that of the recorded one.
   *
   * @param start the cluster time at which it is to be played, if its records have clocks in fields
   */
  public static Tape copy(Tape recorded, Path folder, int count, long seed, Instant start)
      throws IOException {
    long startMicros = 1_000_000 * start.getEpochSecond();
    var copier =
        new TapeCopier(recorded, Files.createDirectories(folder), count, seed, startMicros);
    List<Copy> copies = copies(recorded, count);
    copies.parallelStream().forEach(copier::write);
    if (copier.hasClockFields) {
      Files.writeString(TapePlayer.startFile(folder), Long.toString(startMicros));
    }
    List<Long> messages =
        new MessageCounts(Truth.open(recorded.folder()))
            .bySecond(copies.stream().map(Copy::shiftMicros).toList());
    String settings = count + " copies of " + recorded.settings();
    Tape tape =
        new Tape(folder, settings, copier.allNodes, recorded.rules(), recorded.plan(), messages);
    tape.writeLabel();
    return tape;
  }

  public static List<Copy> copies(Tape recorded, int count) {
    return IntStream.range(0, count).mapToObj(it -> new Copy(it, recorded.nodes())).toList();
  }

  private void write(Copy copy) {
    Map<Long, String> texts = new ConcurrentHashMap<>();
    IntStream.range(0, recorded.nodes())
        .parallel()
        .forEach(
            node -> {
              try {
                write(copy, node, texts);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private void write(Copy copy, int recordedNode, Map<Long, String> texts) throws IOException {
    int node = copy.node(recordedNode);
    List<byte[]> batches = batchesOf(recorded, recordedNode);
    long end = BatchHeader.read(batches.get(batches.size() - 1)).watermark() + copy.shiftMicros();
    try (var track = new TrackWriter(folder, node, recorded.plan())) {
      long start = Tape.START_MICROS + copy.shiftMicros();
      var copier = new BatchCopier(copy, allNodes, texts, playedLaterBy, track.idleUntil(start));
      for (byte[] batch : batches) {
        byte[] copied = copier.copy(batch, clockError(node));
        track.add(copied, Math.min(end, silentUntil(node, BatchHeader.read(copied).watermark())));
      }
      if (copier.hasClockFields()) {
        hasClockFields = true;
      }
    }
  }

  /** One node's batches, in their order. */
  public static List<byte[]> batchesOf(Tape tape, int node) throws IOException {
    return tape.track(node).batches().stream()
        .map(
            recorded -> {
              byte[] batch = new byte[recorded.bytes().limit()];
              recorded.bytes().get(0, batch);
              return batch;
            })
        .toList();
  }

  private int clockError(int node) {
    return (int) Math.min(CLOCK_ERROR_MICROS_MAX, CLOCK_ERROR_MICROS / (1 - draw(~node)));
  }

  /** The end of this node's silence, if it has one in the period of this time; else 0. */
  private long silentUntil(int node, long micros) {
    long period = micros / SILENCE_EVERY_MICROS;
    long room = SILENCE_EVERY_MICROS - SILENCE_MICROS_MAX;
    long from = period * SILENCE_EVERY_MICROS + (long) (draw(3 * period) * room);
    boolean isSilent = node == (int) (draw(3 * period + 1) * allNodes) && micros >= from;
    double length =
        SILENCE_MICROS_MIN + draw(3 * period + 2) * (SILENCE_MICROS_MAX - SILENCE_MICROS_MIN);
    return isSilent ? from + (long) length : 0;
  }

  /** From 0 up to, but without, 1. */
  private double draw(long key) {
    return (World.mix(seed + key) >>> 11) * 0x1.0p-53;
  }
}

package io.causeline.simulator;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchWriter;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes one node's batches to a {@link Tape}. */
final class TrackWriter implements AutoCloseable {
  private final DataOutputStream file;
  private final int node;
  private final int planVersion;

  TrackWriter(Path folder, int node, CapturePlan plan) throws IOException {
    this.node = node;
    planVersion = plan.version();
    file =
        new DataOutputStream(
            new BufferedOutputStream(
                Files.newOutputStream(
                    Tape.batchFile(folder, node), StandardOpenOption.CREATE_NEW)));
  }

  /**
   * Begins the track with an empty batch for each slice before that of this time. Returns a writer
   * that goes on from there.
   */
  BatchWriter idleUntil(long micros) throws IOException {
    var writer = new BatchWriter(node + 1);
    for (long slice = Slices.of(VirtualRun.START_MICROS); slice < Slices.of(micros); slice++) {
      add(writer.finish(Slices.lastMicro(slice), 0, planVersion, false), 0);
    }
    return writer;
  }

  /** The batch is played at its watermark, or at {@code heldUntil} if that is later. */
  void add(byte[] batch, long heldUntil) throws IOException {
    long watermark = BatchHeader.read(batch).watermark();
    if (watermark >= Tape.START_MICROS) {
      Tape.append(file, Math.max(watermark, heldUntil), batch);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

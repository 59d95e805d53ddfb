package io.causeline.bench.engine;

import io.causeline.simulator.VirtualRun;
import io.causeline.wire.CapturePlan;
import io.causeline.workload.Load;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file of the batches of a simulated run, in the order in which they were shipped. */
final class Tape implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 20;

  private final DataInputStream in;

  Tape(Path file) throws IOException {
    in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  /** Records a run up to a second. The file appears only when it is whole. */
  static void record(
      Path file, long seed, int nodes, Load load, CapturePlan plan, int hopMillis, int seconds)
      throws IOException {
    Path unfinished = file.resolveSibling(file.getFileName() + ".part");
    try (DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(unfinished), BUFFER_BYTES))) {
      new VirtualRun(seed, nodes, load, plan, batch -> write(batch, out))
          .withHopDelay(hopMillis)
          .runTo(seconds);
      out.writeInt(0);
    }
    Files.move(unfinished, file);
  }

  private static void write(byte[] batch, DataOutputStream out) {
    try {
      out.writeInt(batch.length);
      out.write(batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null at the end. */
  byte @Nullable [] next() throws IOException {
    byte[] batch = new byte[in.readInt()];
    in.readFully(batch);
    return batch.length == 0 ? null : batch;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}

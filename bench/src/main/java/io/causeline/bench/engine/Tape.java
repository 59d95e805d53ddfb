package io.causeline.bench.engine;

import io.causeline.simulator.TapeCopier;
import io.causeline.simulator.VirtualRun;
import io.causeline.wire.BatchHeader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A file of the batches of a simulated run, in the order in which they were shipped. */
final class Tape implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 20;

  private final DataInputStream in;

  Tape(Path file) throws IOException {
    in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  /** Records a run up to a second. */
  static void record(Path file, Function<Consumer<byte[]>, VirtualRun> run, int seconds)
      throws IOException {
    write(file, out -> run.apply(out).runTo(seconds));
  }

  /** Puts the batches of a folder from {@code causeline tape} into the order of their shipping. */
  static void merge(Path file, io.causeline.simulator.Tape folder) throws IOException {
    List<byte[]> batches = new ArrayList<>();
    for (int node = 0; node < folder.nodes(); node++) {
      batches.addAll(TapeCopier.batchesOf(folder, node));
    }
    batches.sort(Comparator.comparingLong(batch -> BatchHeader.read(batch).watermark()));
    write(file, batches::forEach);
  }

  /** The file appears only when it is whole. */
  private static void write(Path file, Consumer<Consumer<byte[]>> source) throws IOException {
    Path unfinished = file.resolveSibling(file.getFileName() + ".part");
    try (DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(unfinished), BUFFER_BYTES))) {
      source.accept(batch -> write(batch, out));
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

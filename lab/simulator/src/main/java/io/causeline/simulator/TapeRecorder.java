package io.causeline.simulator;

import io.causeline.truth.Schema;
import io.causeline.truth.TruthClock;
import io.causeline.truth.TruthLog;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Writes a {@link VirtualRun} to a {@link Tape}. */
public final class TapeRecorder implements VirtualRun.Output, AutoCloseable {
  private final Path folder;
  private final List<DataOutputStream> files = new ArrayList<>();

  private TapeRecorder(Path folder) {
    this.folder = folder;
  }

  /** Records a run with no faults to its end, unless the folder has that very tape already. */
  public static Tape record(Path folder, Settings settings, String rules, CapturePlan plan)
      throws IOException {
    if (!plan.hashedFields().isEmpty() || !plan.hashedKinds().isEmpty()) {
      throw new IOException("a tape has no cluster's key, so its rules cannot hash anything");
    }
    String described =
        "seed %d, %d nodes, %d actors, %s"
            .formatted(settings.seed(), settings.nodes(), settings.actors(), settings.load());
    if (Tape.isIn(folder)) {
      Tape present = Tape.open(folder);
      if (!present.settings().equals(described)
          || !present.rules().equals(rules)
          || !present.plan().equals(plan)) {
        throw new IOException(folder + " holds a tape of other options or rules");
      }
      return present;
    }
    List<Long> messages;
    try (var recorder = new TapeRecorder(Files.createDirectories(folder))) {
      messages = runToEnd(new VirtualRun(settings, plan, recorder));
    }
    Tape tape = new Tape(folder, described, settings.nodes(), rules, plan, messages);
    tape.writeLabel();
    return tape;
  }

  /** Returns the messages of each second. */
  private static List<Long> runToEnd(VirtualRun run) throws IOException {
    for (VirtualWorker worker : run.workers()) {
      worker.idle(Tape.START_MICROS - VirtualRun.START_MICROS);
      worker.nodes().forEach(node -> node.associateWith(1));
    }
    List<Long> bySecond = new ArrayList<>();
    long before = 0;
    while (!run.workers().stream().allMatch(VirtualWorker::isDone)) {
      run.runTo(bySecond.size() + 1);
      long sent = run.workers().stream().mapToLong(VirtualWorker::messages).sum();
      bySecond.add(sent - before);
      before = sent;
    }
    for (VirtualWorker worker : run.workers()) {
      worker.close();
    }
    return bySecond;
  }

  @Override
  public Consumer<byte[]> batches(int node) {
    try {
      Path path = Tape.batchFile(folder, node);
      var file =
          new DataOutputStream(
              new BufferedOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW)));
      files.add(file);
      return batch -> write(batch, file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(byte[] batch, DataOutputStream file) {
    BatchHeader header = BatchHeader.read(batch);
    try {
      if (header.notices().stream().anyMatch(Notice.Loss.class::isInstance)) {
        throw new IOException("a node cannot record its share of this rate; use more nodes");
      } else if (header.watermark() >= Tape.START_MICROS) {
        Tape.append(file, header.watermark(), batch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public TruthLog truth(int node, Schema schema, TruthClock clock) {
    try {
      return TruthLog.create(folder, node, Node.name(node), schema, clock);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (DataOutputStream file : files) {
      file.close();
    }
  }
}

package io.causeline.simulator;

import io.causeline.recorder.doubles.PlayedNode;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Slices;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A folder with a simulated run: each node's batches and ground truth, and a label that is written
 * last.
 *
 * @param settings as text, to tell one tape from another
 * @param messagesBySecond how many were sent in each second, from the start of any ramp
 */
public record Tape(
    Path folder,
    String settings,
    int nodes,
    String rules,
    CapturePlan plan,
    List<Long> messagesBySecond) {

  /**
   * A node's first batches are unlike later ones. The tape leaves them out, so that it can follow
   * on from those that a played node sends while it waits for the others.
   */
  public static final long START_MICROS = VirtualRun.START_MICROS + 2 * Slices.MICROS;

  private static final String LABEL = "label";
  private static final String RULES = "tape.rules";

  public static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(LABEL));
  }

  public static Tape open(Path folder) throws IOException {
    if (!isIn(folder)) {
      throw new IOException(folder + " holds no finished tape");
    }
    try (var in = new DataInputStream(Files.newInputStream(folder.resolve(LABEL)))) {
      if (in.readInt() != BatchHeader.FORMAT_VERSION) {
        throw new IOException(folder + " has batches of another format; record a new tape");
      }
      String settings = in.readUTF();
      int nodes = in.readInt();
      List<Long> messages = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        messages.add(in.readLong());
      }
      String rules = Files.readString(folder.resolve(RULES));
      return new Tape(
          folder, settings, nodes, rules, CapturePlan.decode(in.readAllBytes()), messages);
    }
  }

  void writeLabel() throws IOException {
    Files.writeString(rulesFile(), rules);
    try (var out = new DataOutputStream(Files.newOutputStream(folder.resolve(LABEL)))) {
      out.writeInt(BatchHeader.FORMAT_VERSION);
      out.writeUTF(settings);
      out.writeInt(nodes);
      out.writeInt(messagesBySecond.size());
      for (long messages : messagesBySecond) {
        out.writeLong(messages);
      }
      out.write(plan.encode());
    }
  }

  public Path rulesFile() {
    return folder.resolve(RULES);
  }

  public long messages() {
    return messagesBySecond.stream().mapToLong(Long::longValue).sum();
  }

  static Path batchFile(Path folder, int node) {
    return folder.resolve("node-" + node + ".batches");
  }

  static void append(DataOutputStream file, long watermark, byte[] batch) throws IOException {
    file.writeLong(watermark);
    file.writeInt(batch.length);
    file.write(batch);
    if (file.size() == Integer.MAX_VALUE) {
      throw new IOException("a tape holds at most 2 GiB of one node's batches; use more nodes");
    }
  }

  /** Maps a node's batches and reads them in, so that playing does not wait for the disk. */
  PlayedNode.Track track(int node) throws IOException {
    List<PlayedNode.Recorded> batches = new ArrayList<>();
    try (FileChannel file = FileChannel.open(batchFile(folder, node))) {
      ByteBuffer all = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()).load();
      while (all.hasRemaining()) {
        long watermark = all.getLong();
        int length = all.getInt();
        batches.add(new PlayedNode.Recorded(watermark, all.slice(all.position(), length)));
        all.position(all.position() + length);
      }
    }
    return new PlayedNode.Track(node + 1, plan, START_MICROS, batches);
  }
}

package io.causeline.recorder.shipping;

import io.causeline.recorder.Log;
import io.causeline.wire.ByteReader;
import io.causeline.wire.FinishedBatch;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads another JVM's {@link SpoolFile}. */
class LeftSpool extends LeftFile {
  /** A file's whole batches, in the order in which they lie there. */
  interface Reader {
    /** Null at the end, after which it must not be called again. */
    byte @Nullable [] next() throws IOException;
  }

  LeftSpool(Path path, FileChannel channel) {
    super(path, channel);
  }

  static @Nullable LeftSpool open(Path path) throws IOException {
    boolean checked = path.getFileName().toString().startsWith(SpoolFile.PREFIX);
    return open(path, checked ? LeftSpool::new : UncheckedSpool::new);
  }

  /** A finder locks only the first byte, which tells it from the sender, who locks all. */
  @Override
  long lockedBytes() {
    return 1;
  }

  boolean hasLiveWriter() throws IOException {
    return channel.tryLock(lockedBytes(), 1, true) == null;
  }

  /** Null if it is damaged. */
  @Nullable Label label() throws IOException {
    byte[] body = firstFrame();
    return body == null ? null : Label.read(new ByteReader(body));
  }

  /** Null if it is damaged. */
  final byte @Nullable [] firstFrame() throws IOException {
    return frame(fromStart(), SpoolFile.LABELS_KEY);
  }

  /**
   * It passes over damaged bytes. The monitors see which batches are missing. No monitor has
   * confirmed their times, so they are as far off as the dead node's clock would be now.
   */
  Reader batchesOf(Identity node, MeasuredClock measured) throws IOException {
    Label label = label();
    boolean sameClock = label != null && !Boot.isAnother(label.boot());
    DataInputStream in = fromStart();
    var unusedLabel = frame(in, SpoolFile.LABELS_KEY);
    return () -> {
      byte[] batch = frame(in, node.token());
      boolean damaged = false;
      while (batch == null && in.read() >= 0) {
        damaged = true;
        batch = frame(in, node.token());
      }
      if (damaged) {
        warnOfDamage();
      }
      if (batch == null) {
        return null;
      }
      long local = measured.localNanos();
      long error = measured.errorOf(local / 1000 + ByteBuffer.wrap(batch).getLong(), local);
      return FinishedBatch.withClockError(
          Arrays.copyOfRange(batch, Long.BYTES, batch.length),
          sameClock ? (int) Math.min(Integer.MAX_VALUE / 2, error) : 0);
    };
  }

  final void warnOfDamage() {
    Log.warn(path + " is damaged, and the records that it has lost are a gap");
  }

  final DataInputStream fromStart() throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Channels.newInputStream(channel.position(0))));
  }

  /** Takes a frame and returns its body, or takes nothing if no whole one begins here. */
  private static byte @Nullable [] frame(DataInputStream in, long key) throws IOException {
    in.mark(SpoolFile.FRAME_HEAD + AgentMessages.MAX_BODY_BYTES);
    try {
      int length = in.readInt() == SpoolFile.FRAME_MARK ? in.readInt() : 0;
      if (length > 0 && length <= AgentMessages.MAX_BODY_BYTES) {
        int checksum = in.readInt();
        byte[] body = new byte[length];
        in.readFully(body);
        if (checksum == Checksum.of(key, body)) {
          return body;
        }
      }
    } catch (EOFException cutShort) {
      // This frame is not whole either.
    }
    in.reset();
    return null;
  }
}

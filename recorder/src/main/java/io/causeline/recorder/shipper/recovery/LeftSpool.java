package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.Checksum;
import io.causeline.recorder.shipper.spool.Label;
import io.causeline.recorder.shipper.spool.PlanDate;
import io.causeline.recorder.shipper.spool.SpoolFile;
import io.causeline.wire.ByteReader;
import io.causeline.wire.batch.FinishedBatch;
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
public class LeftSpool extends LeftFile {
  /** A file's whole batches, in the order in which they lie there. */
  public interface Reader {
    /** Null at the end, after which it must not be called again. */
    byte @Nullable [] next() throws IOException;
  }

  /** A batch with its clocks. */
  private record Kept(long ahead, long aheadOfWall, PlanDate plan, byte[] batch) {}

  LeftSpool(Path path, FileChannel channel) {
    super(path, channel);
  }

  public static @Nullable LeftSpool open(Path path) throws IOException {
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
  public final byte @Nullable [] firstFrame() throws IOException {
    return frame(fromStart(), SpoolFile.FRAME_MARK, SpoolFile.LABELS_KEY);
  }

  /**
   * It passes over damaged bytes. The monitors see which batches are missing. No monitor has
   * confirmed their times, so they are as far off as the dead node's clock would be now.
   */
  public Reader batchesOf(Identity node, MeasuredClock measured) throws IOException {
    if (isOfAnotherProtocol()) {
      warnOfAnotherRelease();
      return () -> null;
    }
    Label label = label();
    boolean sameClock = label != null && !Boot.isAnother(label.boot());
    long behind = sameClock ? 0 : behindByWallClocks(node, measured);
    DataInputStream in = afterLabel();
    return () -> {
      Kept kept = nextBatch(in, node);
      if (kept == null) {
        return null;
      }
      long local = measured.localNanos();
      long error = sameClock ? measured.errorOf(local / 1000 + kept.ahead, local) : behind;
      return FinishedBatch.withClockError(kept.batch, (int) Math.min(Integer.MAX_VALUE / 2, error));
    };
  }

  /** The latest under which any of its batches may have been recorded. */
  PlanDate plan(Identity node) throws IOException {
    PlanDate latest = PlanDate.NONE;
    if (!isOfAnotherProtocol()) {
      DataInputStream in = afterLabel();
      for (Kept kept = nextBatch(in, node); kept != null; kept = nextBatch(in, node)) {
        latest = latest.orLater(kept.plan);
      }
    }
    return latest;
  }

  boolean isOfAnotherProtocol() throws IOException {
    byte[] next = afterLabel().readNBytes(Integer.BYTES);
    int mark = next.length == Integer.BYTES ? ByteBuffer.wrap(next).getInt() : 0;
    return label() != null
        && mark != SpoolFile.BATCH_MARK
        && mark >> 8 == SpoolFile.BATCH_MARK >> 8;
  }

  /**
   * After a reboot only the wall clocks are left to compare. The worst batch counts for all, since
   * a wall clock that has stood still is set right only some time later.
   */
  private long behindByWallClocks(Identity node, MeasuredClock measured) throws IOException {
    long ahead = measured.aheadOfWallMicros();
    long least = ahead;
    DataInputStream in = afterLabel();
    for (Kept kept = nextBatch(in, node); kept != null; kept = nextBatch(in, node)) {
      least = Math.min(least, kept.aheadOfWall);
    }
    return ahead - least;
  }

  private DataInputStream afterLabel() throws IOException {
    DataInputStream in = fromStart();
    var unusedLabel = frame(in, SpoolFile.FRAME_MARK, SpoolFile.LABELS_KEY);
    return in;
  }

  private @Nullable Kept nextBatch(DataInputStream in, Identity node) throws IOException {
    Kept kept = batchHere(in, node);
    boolean damaged = false;
    while (kept == null && in.read() >= 0) {
      damaged = true;
      kept = batchHere(in, node);
    }
    if (damaged) {
      warnOfDamage();
    }
    return kept;
  }

  private static @Nullable Kept batchHere(DataInputStream in, Identity node) throws IOException {
    byte[] body = frame(in, SpoolFile.BATCH_MARK, ~node.token());
    if (body == null) {
      return null;
    }
    ByteBuffer clocks = ByteBuffer.wrap(body);
    long ahead = clocks.getLong();
    long aheadOfWall = clocks.getLong();
    PlanDate plan = PlanDate.read(clocks);
    return new Kept(
        ahead, aheadOfWall, plan, Arrays.copyOfRange(body, clocks.position(), body.length));
  }

  private void warnOfDamage() {
    Log.warn(path + " is damaged, and the records that it has lost are a gap");
  }

  final DataInputStream fromStart() throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Channels.newInputStream(channel.position(0))));
  }

  /** Takes a frame and returns its body, or takes nothing if no whole one begins here. */
  private static byte @Nullable [] frame(DataInputStream in, int mark, long key)
      throws IOException {
    in.mark(SpoolFile.FRAME_HEAD + AgentMessages.MAX_BODY_BYTES);
    try {
      int length = in.readInt() == mark ? in.readInt() : 0;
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

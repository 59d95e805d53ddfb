package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.ring.HalfWrittenSlots;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.SharedClock;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.recorder.shipper.spool.SavedBatches;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SavedSegment;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.batch.FinishedBatch;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The segment of a JVM that was killed with its sender, for the sender that has found it. */
public final class KilledSegment {
  private final SavedBatches batches;

  /** Null if this finder can read only the batches. */
  private final @Nullable Segment whole;

  private final KeyedHash key;

  public KilledSegment(Segment segment, KeyedHash key) {
    whole = segment;
    this.key = key;
    batches = Objects.requireNonNull(SavedSegment.nodeOf(segment)).batches;
  }

  KilledSegment(SavedBatches batches) {
    this.batches = batches;
    whole = null;
    key = KeyedHash.NONE;
  }

  /** About the most that {@link #shipInto} adds. */
  int bytes() {
    return whole == null ? batches.capacity() : (int) SegmentFile.bytes(whole.ringRecords);
  }

  /** Whether it has each batch from this one on that its sender made. */
  boolean reachesBackTo(long batch) {
    long next = batch;
    for (SavedBatches.Entry entry : batches.all()) {
      long number = BatchHeader.read(entry.batch()).number();
      if (number > next || entry.isLatest()) {
        return number <= next;
      }
      next = Math.max(next, number + 1);
    }
    return false;
  }

  /** Whether a finder of its own release, or with its hash key, could ship more of it. */
  boolean needsAnotherFinder() {
    if (whole == null) {
      return true;
    }
    SavedNode.Readings readings = Objects.requireNonNull(SavedSegment.nodeOf(whole)).readings();
    return readings != null && hashFor(readings.assignment()) == null;
  }

  /**
   * Adds the saved batches, and then new ones with the rest of the ring. Where it adds none, the
   * monitors count all of that time as lost.
   *
   * @param measured a clock on the same machine
   */
  void shipInto(Consumer<byte[]> sink, MeasuredClock measured, long stoppedBy) {
    int error = clockError(measured);
    for (SavedBatches.Entry entry : batches.all()) {
      sink.accept(FinishedBatch.withClockError(entry.batch(), error));
      if (entry.isLatest() && whole != null) {
        shipSlots(whole, entry, error, stoppedBy, sink);
      }
    }
  }

  private void shipSlots(
      Segment segment,
      SavedBatches.Entry latest,
      int error,
      long stoppedBy,
      Consumer<byte[]> sink) {
    SavedNode saved = Objects.requireNonNull(SavedSegment.nodeOf(segment));
    BatchHeader header = BatchHeader.read(latest.batch());
    SavedNode.Readings readings = saved.readings();
    KeyedHash hash = readings == null ? null : hashFor(readings.assignment());
    byte[] tables = saved.tablesAfter(header.number());
    if (readings == null
        || hash == null
        || tables == null
        || readings.assignment().off()
        || header.last()) {
      return;
    }
    segment.memory.setVolatile(Ring.HEAD, latest.ringPosition());
    if (new Losses(segment.memory).areUndeclared()
        || !HalfWrittenSlots.blank(segment, header.watermark() + 1)) {
      return;
    }
    MeasuredClock stopped = new MeasuredClock(() -> 0, 0);
    stopped.sample(0, 0, stoppedBy, Math.max(error, header.clockErrorMicros()));
    new Encoder(segment, header, readings, tables, hash, stopped, sink)
        .finishKilled(stoppedBy, new Yielding());
  }

  /**
   * No monitor's answer has confirmed the last records' times, and the machine may have been
   * frozen. So they are as far off as the dead node's clock would be now.
   */
  int clockError(MeasuredClock measured) {
    if (whole == null) {
      return 0;
    }
    long local = measured.localNanos();
    SharedClock dead = whole.clock(() -> local);
    long off = measured.errorOf(dead.now(), local) + dead.recentPush();
    return (int) Math.min(Integer.MAX_VALUE / 2, off);
  }

  /** Null if its values need a key that this sender lacks. */
  private @Nullable KeyedHash hashFor(RecordingOrder assignment) {
    if (assignment.keyPrint() == key.keyPrint()) {
      return key;
    }
    boolean hashesNothing =
        assignment.plan().hashedFields().isEmpty() && assignment.plan().hashedKinds().isEmpty();
    return assignment.keyPrint() == 0 || hashesNothing ? KeyedHash.NONE : null;
  }
}

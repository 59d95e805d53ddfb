package io.causeline.recorder.shipping;

import io.causeline.recorder.KeyedHash;
import io.causeline.recorder.ring.HalfWrittenSlots;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.SegmentFile;
import io.causeline.recorder.ring.SharedClock;
import io.causeline.wire.BatchHeader;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The segment of a JVM that was killed with its sender, for the sender that has found it. */
public final class KilledSegment {
  private final Segment segment;
  private final SavedNode saved;
  private final KeyedHash key;

  public KilledSegment(Segment segment, KeyedHash key) {
    this.segment = segment;
    this.key = key;
    saved = Objects.requireNonNull(segment.saved);
  }

  /** About the most that {@link #shipInto} adds. */
  long bytes() {
    return SegmentFile.bytes(segment.ringRecords);
  }

  /**
   * Adds the saved batches, and then new ones with the rest of the ring. Where it adds none, the
   * monitors count all of that time as lost.
   *
   * @param measured a clock on the same machine
   */
  void shipInto(Spool spool, MeasuredClock measured, long stoppedBy) {
    List<SavedBatches.Entry> entries = saved.batches.all();
    if (entries.isEmpty()) {
      return;
    }
    for (SavedBatches.Entry entry : entries) {
      if (BatchHeader.read(entry.batch()).number() >= spool.next()) {
        spool.add(entry.batch());
      }
    }
    SavedBatches.Entry latest = entries.get(entries.size() - 1);
    BatchHeader header = BatchHeader.read(latest.batch());
    int error = clockError(header, measured);
    spool.widenClockError(0, error);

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
    stopped.sample(0, 0, stoppedBy, error);
    new Encoder(segment, header, readings, tables, hash, stopped, spool::add)
        .finishKilled(stoppedBy, new Yielding());
  }

  /**
   * No monitor's answer has confirmed the last records' times, and the machine may have been
   * frozen. So they are as far off as the dead node's clock would be now.
   */
  private int clockError(BatchHeader latest, MeasuredClock measured) {
    long local = measured.localNanos();
    SharedClock dead = segment.clock(() -> local);
    long off = measured.errorOf(dead.now(), local) + dead.recentPush();
    return (int) Math.min(Integer.MAX_VALUE / 2, Math.max(latest.clockErrorMicros(), off));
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

package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.base.Log;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A dead node's whole batches: those of its spool's file and of its ring, in order. A {@link Spool}
 * holds no hole and only so much, so they pass through it in runs.
 */
final class LeftBatches {
  private static final int RUN_BYTES_MAX = 32 << 20;

  final Spool run;

  /** Each batch follows its length. The heap of an agent's process is too small for them. */
  private final ByteBuffer ofRing;

  private final int clockError;
  private final LeftSpool.Reader ofFile;
  private byte @Nullable [] nextOfFile;
  private byte @Nullable [] nextOfRing;
  private byte @Nullable [] upcoming;
  private @Nullable BatchHeader latest;

  LeftBatches(Remains remains, @Nullable KilledSegment segment, MeasuredClock clock, long stoppedBy)
      throws IOException {
    ofRing = ByteBuffer.allocateDirect(segment == null ? 0 : segment.bytes());
    clockError = segment == null ? 0 : segment.clockError(clock);
    try {
      if (segment != null) {
        segment.shipInto(this::addOfRing, clock, stoppedBy);
      }
    } catch (RuntimeException damaged) {
      Log.warn("the last records of " + remains.node().name() + " cannot be read: " + damaged);
    }
    LeftSpool file = remains.spool();
    ofFile = file == null ? () -> null : file.batchesOf(remains.node(), clock);
    long bytes = ofRing.flip().limit() + (file == null ? 0 : file.channel.size());
    run = new Spool((int) Math.min(RUN_BYTES_MAX, bytes + 1));
    nextOfFile = ofFile.next();
    nextOfRing = takeOfRing();
    upcoming = read();
  }

  private void addOfRing(byte[] batch) {
    ofRing.put(
        ByteBuffer.allocate(Integer.BYTES + batch.length).putInt(batch.length).put(batch).flip());
  }

  /** Whether some have yet to enter the {@link #run}. */
  boolean hasMore() {
    return upcoming != null;
  }

  /** That of the last batch that has entered the run; null if none has. */
  @Nullable BatchHeader latest() {
    return latest;
  }

  /** Only once the monitors have all of the present run, which makes way for the next. */
  void nextRun() throws IOException {
    for (boolean first = true; upcoming != null; upcoming = read()) {
      BatchHeader header = BatchHeader.read(upcoming);
      if (header.number() < run.next()) {
        continue;
      }
      if (first) {
        run.clear();
      } else if (header.number() > run.next() || !run.fits(upcoming.length)) {
        break;
      }
      first = false;
      run.add(upcoming);
      latest = header;
    }
    run.widenClockError(0, clockError);
  }

  /** Takes the earlier of the two files' next batches, since either may have a hole. */
  private byte @Nullable [] read() throws IOException {
    byte[] batch;
    if (numberOf(nextOfFile) < numberOf(nextOfRing)) {
      batch = nextOfFile;
      nextOfFile = ofFile.next();
    } else {
      batch = nextOfRing;
      nextOfRing = takeOfRing();
    }
    return batch;
  }

  private byte @Nullable [] takeOfRing() {
    if (!ofRing.hasRemaining()) {
      return null;
    }
    byte[] batch = new byte[ofRing.getInt()];
    ofRing.get(batch);
    return batch;
  }

  private static long numberOf(byte @Nullable [] batch) {
    return batch == null ? Long.MAX_VALUE : BatchHeader.read(batch).number();
  }
}

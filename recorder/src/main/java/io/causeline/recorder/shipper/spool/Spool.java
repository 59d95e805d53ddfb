package io.causeline.recorder.shipper.spool;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.clock.UnmeasuredSpan;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.batch.FinishedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * A node's latest batches, kept off the heap to be sent again. When it is full it drops its oldest
 * ones. A monitor that then finds batches missing knows from the next header what time they held.
 */
public final class Spool implements Batches {
  /** Idle nodes make tiny batches, so their number needs a limit too: about 27 minutes of them. */
  private static final int BATCHES_MAX = 1 << 14;

  private static final int UNMEASURED_SPANS_MAX = 4;

  /** The batches from one number up to another were made by a clock that was off by this much. */
  private record Jump(long from, long until, int micros) {}

  private record Told(long batch, Notice.Standstill standstill) {}

  private final ByteBuffer bytes;

  /** Where each batch begins, counted from the first byte ever added. */
  private final long[] starts = new long[BATCHES_MAX];

  private final Deque<Jump> jumps = new ArrayDeque<>();
  private final Deque<UnmeasuredSpan> unmeasuredSpans = new ArrayDeque<>();
  private final Deque<Told> standstills = new ArrayDeque<>();

  /** The numbers of the batches that list all the node's peers. */
  private final NavigableSet<Long> listsOfPeers = new TreeSet<>();

  private long oldest;
  private long next;
  private long end;
  private long watermark;

  public Spool(int capacity) {
    bytes =
        capacity <= RecorderConfig.SPOOL_BYTES_MIN
            ? ByteBuffer.allocate(capacity)
            : ByteBuffer.allocateDirect(capacity);
  }

  public int capacity() {
    return bytes.capacity();
  }

  @Override
  public long oldest() {
    return oldest;
  }

  @Override
  public long next() {
    return next;
  }

  @Override
  public long watermark() {
    return watermark;
  }

  public void clear() {
    jumps.clear();
    unmeasuredSpans.clear();
    standstills.clear();
    listsOfPeers.clear();
    oldest = 0;
    next = 0;
  }

  /** Takes batches in order. A hole empties it. */
  public void add(byte[] batch) {
    BatchHeader header = BatchHeader.read(batch);
    if (header.number() != next) {
      next = header.number();
      oldest = next;
    }
    while (oldest < next && !fits(batch.length)) {
      oldest++;
    }
    next++;
    watermark = header.watermark();
    oldest = batch.length <= capacity() ? oldest : next;
    for (Notice notice : header.notices()) {
      if (notice instanceof Notice.Ties) {
        listsOfPeers.headSet(oldest).clear();
        listsOfPeers.add(header.number());
      }
    }
    if (oldest < next) {
      starts[index(header.number())] = end;
      CircularCopy.put(bytes, end, batch);
      end += batch.length;
    }
  }

  @Override
  public byte[] get(long number) {
    long start = starts[index(number)];
    long until = number + 1 == next ? end : starts[index(number + 1)];
    byte[] batch = CircularCopy.get(bytes, start, (int) (until - start));
    for (UnmeasuredSpan unmeasured : unmeasuredSpans) {
      batch = FinishedBatch.withExactClockError(batch, unmeasured::errorOf);
    }
    for (Jump jump : jumps) {
      if (number >= jump.from() && number < jump.until()) {
        batch = FinishedBatch.withClockError(batch, jump.micros());
      }
    }
    for (Told told : standstills) {
      if (number == told.batch()) {
        batch = FinishedBatch.withNotice(batch, told.standstill());
      }
    }
    return batch;
  }

  @Override
  public void widenClockError(long from, int micros) {
    jumps.removeIf(jump -> jump.until() <= oldest);
    jumps.addLast(new Jump(from, next, micros));
  }

  @Override
  public void narrowClockError(UnmeasuredSpan unmeasured) {
    if (unmeasuredSpans.size() == UNMEASURED_SPANS_MAX) {
      unmeasuredSpans.removeFirst();
    }
    unmeasuredSpans.addLast(unmeasured);
  }

  @Override
  public void tell(long batch, Notice.Standstill standstill) {
    standstills.removeIf(told -> told.batch() < oldest);
    // A spool that overflows may drop its oldest batch before it has left.
    standstills.addLast(new Told(batch < oldest ? next : batch, standstill));
  }

  /** The latest batch up to this one that lists the node's peers, or else this one. */
  long listOfPeersUpTo(long batch) {
    return Objects.requireNonNullElse(listsOfPeers.floor(batch), batch);
  }

  /** Whether one more batch of this length would push none out. */
  public boolean fits(int length) {
    return next - oldest < BATCHES_MAX && end - starts[index(oldest)] + length <= capacity();
  }

  private static int index(long number) {
    return (int) (number % BATCHES_MAX);
  }
}

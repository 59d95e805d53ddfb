package io.causeline.monitor.log;

import io.causeline.wire.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Batches in the order of their arrival: the newest in a fixed amount of memory, and all of them on
 * disk as far as the disk keeps up. No lock is held during I/O, so appending never waits for it.
 *
 * <p>A segment is a format number, then for each batch its length, checksum and bytes. A batch's
 * <em>place</em> is its segment's number and its offset there, in one long.
 */
final class Segments {
  private static final int FORMAT = 0x434c4200 | BatchHeader.FORMAT_VERSION;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  /** A segment ends after this much stream time, so that a quiet log expires too. */
  private static final long SPAN_MICROS = 20_000_000;

  private static final int RESERVED_FACTOR = 4;

  private final SegmentFiles files;
  private final BatchLog.Limits limits;
  private final TreeMap<Long, Segment> all = new TreeMap<>();
  private final ArrayDeque<Segment> inMemory = new ArrayDeque<>();
  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();
  private long nextId = 1;
  private long totalBytes;

  private static final class Segment {
    final long id;
    @Nullable ByteBuffer memory;
    int size;
    int written;
    boolean beingWritten;
    long firstWatermark;
    long newestWatermark;

    Segment(long id) {
      this.id = id;
    }
  }

  Segments(SegmentFiles files, BatchLog.Limits limits) {
    this.files = files;
    this.limits = limits;
  }

  /** Reads what an earlier run left, each segment as far as it is intact. Call it first. */
  void load(ObjLongConsumer<byte[]> batchAndPlace) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(limits.segmentBytes());
    for (long id : files.list()) {
      Segment segment = new Segment(id);
      all.put(id, segment);
      nextId = id + 1;
      files.read(id, 0, content.clear());
      totalBytes += content.position();
      segment.size = content.position();
      segment.written = segment.size;
      if (content.flip().remaining() < Integer.BYTES || content.getInt() != FORMAT) {
        continue;
      }
      while (content.remaining() > PREFIX_BYTES) {
        long place = id << 32 | content.position();
        byte[] batch = intact(content);
        if (batch == null) {
          break;
        }
        batchAndPlace.accept(batch, place);
      }
    }
  }

  /** Notes the time of a batch that {@link #load} found. */
  synchronized void loaded(long place, long watermark) {
    Segment segment = all.get(place >>> 32);
    if (segment != null) {
      segment.newestWatermark = Math.max(segment.newestWatermark, watermark);
    }
  }

  synchronized long append(byte[] batch, long watermark) {
    Segment last = inMemory.peekLast();
    if (last == null
        || last.size + PREFIX_BYTES + batch.length > limits.segmentBytes()
        || watermark - last.firstWatermark > SPAN_MICROS) {
      last = open(watermark);
    }
    long place = last.id << 32 | last.size;
    memoryOf(last)
        .putInt(last.size, batch.length)
        .putInt(last.size + Integer.BYTES, checksum(batch))
        .put(last.size + PREFIX_BYTES, batch);
    last.size += PREFIX_BYTES + batch.length;
    totalBytes += PREFIX_BYTES + batch.length;
    last.newestWatermark = Math.max(last.newestWatermark, watermark);
    return place;
  }

  /** Null if the batch has expired, or the disk has lost it. */
  byte @Nullable [] read(long place, int length) {
    int offset = (int) place;
    synchronized (this) {
      Segment segment = all.get(place >>> 32);
      if (segment != null && segment.memory != null) {
        byte[] batch = new byte[length];
        segment.memory.get(offset + PREFIX_BYTES, batch);
        return batch;
      }
      if (segment == null || offset >= segment.written) {
        return null;
      }
    }
    ByteBuffer stored = ByteBuffer.allocate(PREFIX_BYTES + length);
    try {
      files.read(place >>> 32, offset, stored);
    } catch (IOException e) {
      return null;
    }
    return stored.hasRemaining() ? null : intact(stored.flip());
  }

  /** False if the batch left memory before the disk took it. */
  synchronized boolean has(long place) {
    Segment segment = all.get(place >>> 32);
    return segment != null && (segment.memory != null || (int) place < segment.written);
  }

  /** Writes what is only in memory. One thread calls it. */
  void flush() throws IOException {
    List<Segment> candidates;
    synchronized (this) {
      candidates = List.copyOf(inMemory);
    }
    for (Segment segment : candidates) {
      ByteBuffer unwritten;
      int from;
      synchronized (this) {
        from = segment.written;
        if (segment.memory == null || from == segment.size) {
          continue;
        }
        unwritten = segment.memory.slice(from, segment.size - from);
        segment.beingWritten = true;
      }
      try {
        files.write(segment.id, from, unwritten);
      } finally {
        synchronized (this) {
          segment.beingWritten = false;
          segment.written = from + unwritten.position();
        }
      }
    }
  }

  /**
   * Takes one segment's memory ahead of a burst, which has no time for that. One thread calls it.
   */
  void reserve() {
    if (lacksSpare()) {
      ByteBuffer memory = ByteBuffer.allocateDirect(limits.segmentBytes());
      synchronized (this) {
        spare.add(memory);
      }
    }
  }

  private synchronized boolean lacksSpare() {
    long used = inMemory.stream().mapToLong(segment -> segment.size).sum();
    return (inMemory.size() + spare.size() + 1L) * limits.segmentBytes()
        <= Math.min(limits.memoryBytes(), RESERVED_FACTOR * used);
  }

  /** Drops the oldest segments while they are too many or too old. Returns the first kept place. */
  long expire(long keepFrom) throws IOException {
    List<Long> expired = new ArrayList<>();
    long firstKept;
    synchronized (this) {
      while (all.size() > 1) {
        Segment oldest = all.firstEntry().getValue();
        boolean tooMany = totalBytes > limits.diskBytes() && oldest.memory == null;
        if (!tooMany && oldest.newestWatermark >= keepFrom) {
          break;
        }
        all.remove(oldest.id);
        inMemory.remove(oldest);
        totalBytes -= oldest.size;
        expired.add(oldest.id);
      }
      firstKept = all.isEmpty() ? 0 : all.firstKey() << 32;
    }
    for (long id : expired) {
      files.delete(id);
    }
    return firstKept;
  }

  synchronized long bytes() {
    return totalBytes;
  }

  private Segment open(long watermark) {
    ByteBuffer memory = null;
    Segment oldest = inMemory.peekFirst();
    if (oldest != null) {
      boolean full = (inMemory.size() + 1L) * limits.segmentBytes() > limits.memoryBytes();
      boolean stale =
          oldest.written == oldest.size && watermark - oldest.newestWatermark > SPAN_MICROS;
      if (full || stale) {
        inMemory.removeFirst();
        memory = oldest.beingWritten ? null : oldest.memory;
        oldest.memory = null;
      }
    }
    memory = memory != null ? memory : spare.poll();
    Segment segment = new Segment(nextId++);
    segment.memory = memory != null ? memory : ByteBuffer.allocateDirect(limits.segmentBytes());
    segment.memory.putInt(0, FORMAT);
    segment.size = Integer.BYTES;
    segment.firstWatermark = watermark;
    totalBytes += segment.size;
    all.put(segment.id, segment);
    inMemory.addLast(segment);
    return segment;
  }

  private static ByteBuffer memoryOf(Segment segment) {
    return Objects.requireNonNull(segment.memory);
  }

  private static byte @Nullable [] intact(ByteBuffer stored) {
    int length = stored.getInt();
    int checksum = stored.getInt();
    if (length < 1 || length > stored.remaining()) {
      return null;
    }
    byte[] batch = new byte[length];
    stored.get(batch);
    return checksum(batch) == checksum ? batch : null;
  }

  private static int checksum(byte[] batch) {
    CRC32C crc = new CRC32C();
    crc.update(batch);
    return (int) crc.getValue();
  }
}

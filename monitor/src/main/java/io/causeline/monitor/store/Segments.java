package io.causeline.monitor.store;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.monitor.store.SegmentFiles.Caching;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Batches in the order of their arrival: the newest in a fixed amount of memory, and all of them on
 * disk as far as the disk keeps up. No lock is held during I/O, so appending never waits for it.
 *
 * <p>A backlog that outgrows the index is <em>shelved</em>: its newest pieces stay on disk, and
 * leave the index until checking comes near them. If some partitions keep up, so do the pieces
 * between them and the slow ones. See journal/decisions/room-for-a-backlog.md.
 *
 * <p>A segment is a format number and the cluster's id, then for each batch its length, checksum
 * and bytes.
 */
final class Segments {
  /** Each batch names its own format, so this need not change with theirs. */
  private static final int FORMAT = 0x434c4202;

  private static final int HEAD_BYTES = Integer.BYTES + Long.BYTES;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  /** A segment ends after this much stream time, so that a quiet store expires too. */
  private static final long SPAN_MICROS = 20_000_000;

  /**
   * The index is trimmed a segment at a time, so each holds only a part of what it has room for.
   */
  private static final int SEGMENTS_PER_INDEX = 8;

  /** How far before the present checking a takeover usually starts. */
  static final long REPLAYED_MICROS = Timing.PROMISE * 6 / 10;

  /** Pieces that a takeover would replay may take the index to this many times its limit. */
  private static final int REPLAYED_FACTOR = 2;

  /** Memory is added until it holds this much time. A search reaches back to a burst's start. */
  private static final long IN_MEMORY_MICROS = 3 * Timing.PROMISE;

  /**
   * A part of this size is written past the file cache if none of its pieces is likely to be read.
   */
  private static final int PART_BYTES = 128 << 10;

  /** Shelved pieces return this long before checking needs them, and leave at twice that. */
  private static final long READ_AHEAD_MICROS = Timing.PROMISE / 2;

  private final SegmentFiles files;
  private final PieceStore.Limits limits;
  private final long cluster;
  private final PieceIndex index;
  private final TreeMap<Long, Segment> all = new TreeMap<>();
  private final ArrayDeque<Segment> inMemory = new ArrayDeque<>();
  private final ArrayDeque<ByteBuffer> reserved = new ArrayDeque<>();
  private final ArrayDeque<Long> unloaded;
  private final Map<Segment, Shelf> shelves = new ConcurrentHashMap<>();
  private long nextId;
  private long totalBytes;
  private long totalPieces;
  private long newestWatermark;
  private long overrunUntil;

  /** How far unchecked pieces may take it past its own size. */
  private long lentBytes;

  /**
   * What one segment has taken out of the index: all its pieces of these slices that span none.
   *
   * @param isPassed whether the quickest partitions had checked them by then
   */
  private record Shelf(long first, long last, long pieces, boolean isPassed) {}

  private static final class Segment {
    final long id;
    final ArrayList<Stored> pieces = new ArrayList<>();
    final BitSet partsLikelyRead = new BitSet(0);
    @Nullable ByteBuffer memory;
    int size;
    int written;
    boolean beingWritten;
    long begunAt;
    long newestSince;

    Segment(long id) {
      this.id = id;
    }
  }

  private final class Stored implements Piece {
    private final BatchHeader header;
    private final Segment segment;
    private final int offset;
    private final int length;
    private final boolean lacksNotices;

    Stored(BatchHeader header, Segment segment, int offset, int length) {
      this.header = header.withLossesOnly();
      lacksNotices = this.header.notices().size() < header.notices().size();
      this.segment = segment;
      this.offset = offset;
      this.length = length;
    }

    /** A piece that spans slices tells of others too, and is small. */
    boolean isShelvedFrom(long slice) {
      return header.slice() >= slice && !header.spansSlices();
    }

    long place() {
      return segment.id << Integer.SIZE | offset;
    }

    @Override
    public BatchHeader header() {
      return header;
    }

    @Override
    public @Nullable BatchHeader wholeHeader() {
      if (!lacksNotices) {
        return header;
      }
      byte[] batch = bytes();
      return batch == null ? null : BatchHeader.read(batch);
    }

    @Override
    public byte @Nullable [] bytes() {
      return read(this);
    }
  }

  /** It adds pieces to the index, and takes out those that leave memory unwritten. */
  Segments(SegmentFiles files, PieceStore.Limits limits, long cluster, PieceIndex index)
      throws IOException {
    this.files = files;
    this.limits = limits;
    this.cluster = cluster;
    this.index = index;
    lentBytes = limits.archiveBytes();
    unloaded = new ArrayDeque<>(files.list());
    nextId = unloaded.isEmpty() ? 1 : unloaded.getLast() + 1;
  }

  boolean isLoaded() {
    return unloaded.isEmpty();
  }

  /**
   * Reads the newest segment that an earlier run left and that has not been read, as far as it is
   * intact. It returns the latest time at which one of its pieces begins, or 0 if it has none. The
   * thread that writes calls it.
   */
  long loadNext(ByteBuffer content) throws IOException {
    Segment segment = new Segment(unloaded.removeLast());
    files.read(segment.id, 0, content.clear());
    segment.size = content.position();
    segment.written = segment.size;
    if (content.flip().remaining() < HEAD_BYTES
        || content.getInt() != FORMAT
        || content.getLong() != cluster) {
      files.delete(segment.id);
      return 0;
    }
    piecesIn(content, segment).forEach(this::add);
    synchronized (this) {
      all.put(segment.id, segment);
      totalBytes += segment.size;
    }
    return segment.newestSince;
  }

  /** From the content's position on, as far as it is intact. */
  private List<Stored> piecesIn(ByteBuffer content, Segment segment) {
    List<Stored> pieces = new ArrayList<>();
    while (content.remaining() > PREFIX_BYTES) {
      int offset = content.position();
      byte[] batch = intact(content);
      if (batch == null) {
        break;
      }
      pieces.add(new Stored(BatchHeader.read(batch), segment, offset, batch.length));
    }
    return pieces;
  }

  /**
   * Shelves the newest segments while the index is over its limit. The thread that writes calls it.
   *
   * <p>What some partitions have passed is shelved only where the oldest would soon be dropped.
   */
  void shelve(ReadPositions readers, long checkedThrough) {
    long from = Slices.of(readers.furthest() + 2 * READ_AHEAD_MICROS);
    List<Stored> leaving = new ArrayList<>();
    synchronized (this) {
      for (Segment segment : all.descendingMap().values()) {
        if (totalPieces <= limits.pieces()) {
          break;
        } else if (Slices.of(segment.newestSince) >= from && mayShelve(segment)) {
          leaving.addAll(shelve(segment, from, false));
        }
      }
      long unchecked = Slices.of(checkedThrough + 2 * READ_AHEAD_MICROS) + 1;
      for (Segment segment : all.descendingMap().values()) {
        if (totalPieces <= REPLAYED_FACTOR * limits.pieces() - piecesOfASegment()) {
          break;
        } else if (mayShelve(segment)
            && Slices.of(segment.newestSince) >= unchecked
            && !readers.hasAny(
                oldestSince(segment) - 2 * READ_AHEAD_MICROS,
                segment.newestSince + REPLAYED_MICROS)) {
          leaving.addAll(shelve(segment, unchecked, true));
        }
      }
    }
    leaving.forEach(piece -> index.forget(piece.header));
  }

  private boolean mayShelve(Segment segment) {
    return segment.written == segment.size
        && segment != inMemory.peekLast()
        && !shelves.containsKey(segment);
  }

  private static long oldestSince(Segment segment) {
    return segment.pieces.stream()
        .filter(it -> !it.header.spansSlices())
        .mapToLong(it -> it.header.since())
        .min()
        .orElse(segment.newestSince);
  }

  private long piecesOfASegment() {
    return limits.pieces() / SEGMENTS_PER_INDEX + 1;
  }

  private List<Stored> shelve(Segment segment, long from, boolean isPassed) {
    List<Stored> leaving = segment.pieces.stream().filter(it -> it.isShelvedFrom(from)).toList();
    if (!leaving.isEmpty()) {
      var slices = leaving.stream().mapToLong(it -> it.header.slice()).summaryStatistics();
      shelves.put(segment, new Shelf(slices.getMin(), slices.getMax(), leaving.size(), isPassed));
      segment.pieces.removeIf(it -> it.isShelvedFrom(from));
      segment.pieces.trimToSize();
      totalPieces -= leaving.size();
    }
    return leaving;
  }

  /**
   * Indexes again what checking needs next. Partitions that are ahead wait for room, since the
   * index would otherwise drop what the slowest has yet to check.
   */
  void unshelve(ReadPositions readers, long checkedThrough, long firstKept) throws IOException {
    long wanted = Slices.of(readers.furthest() + READ_AHEAD_MICROS);
    long urgent = Slices.of(checkedThrough + 2 * READ_AHEAD_MICROS);
    var earliestFirst = new ArrayList<>(Map.copyOf(shelves).entrySet());
    earliestFirst.sort(Comparator.comparingLong(it -> it.getValue().first));
    for (var next : earliestFirst) {
      Shelf shelf = next.getValue();
      boolean fits = pieces() + shelf.pieces <= limits.pieces() * 3 / 2;
      if (shelf.isPassed && shelf.first > urgent) {
        long near = Slices.firstMicro(shelf.first) - READ_AHEAD_MICROS;
        boolean hasRoom = pieces() + shelf.pieces <= REPLAYED_FACTOR * limits.pieces();
        if (!hasRoom || !readers.hasAny(near, Slices.lastMicro(shelf.last))) {
          continue;
        }
      } else if (shelf.first > wanted || (shelf.first > urgent && !fits)) {
        break;
      }
      unshelve(next.getKey(), Math.max(shelf.first, firstKept));
    }
  }

  /** What cannot be read is then fetched from other monitors. */
  private void unshelve(Segment segment, long from) throws IOException {
    try {
      ByteBuffer content = ByteBuffer.allocate(segment.size);
      files.read(segment.id, 0, content);
      content.flip().position(Math.min(HEAD_BYTES, content.limit()));
      piecesIn(content, segment).stream().filter(it -> it.isShelvedFrom(from)).forEach(this::add);
    } finally {
      shelves.remove(segment);
    }
  }

  /** Whether some pieces of the slice may be shelved. */
  boolean hasShelved(long slice) {
    return shelves.values().stream().anyMatch(it -> it.first <= slice && slice <= it.last);
  }

  /** The earliest slice that has a shelved piece; {@code Long.MAX_VALUE} if none has. */
  long firstShelved() {
    return shelves.values().stream().mapToLong(Shelf::first).min().orElse(Long.MAX_VALUE);
  }

  /** What it takes beyond its own size. */
  synchronized long borrowedBytes() {
    return Math.max(0, Math.min(limits.archiveBytes(), totalBytes - limits.diskBytes()));
  }

  /** On a disk that has no more room, it keeps what it has borrowed, and takes no more. */
  synchronized void borrow(boolean diskHasRoom) {
    lentBytes =
        diskHasRoom || !isLoaded() ? limits.archiveBytes() : Math.min(lentBytes, borrowedBytes());
  }

  void append(BatchHeader header, byte[] batch, boolean likelyRead) {
    int checksum = checksum(batch);
    synchronized (this) {
      newestWatermark = Math.max(newestWatermark, header.watermark());
      Segment last = inMemory.peekLast();
      if (last == null
          || last.size + PREFIX_BYTES + batch.length > limits.segmentBytes()
          || last.pieces.size() > limits.pieces() / SEGMENTS_PER_INDEX
          || newestWatermark - last.begunAt > SPAN_MICROS) {
        last = open();
      }
      Objects.requireNonNull(last.memory)
          .putInt(last.size, batch.length)
          .putInt(last.size + Integer.BYTES, checksum)
          .put(last.size + PREFIX_BYTES, batch);
      add(new Stored(header, last, last.size, batch.length));
      int firstPart = last.size / PART_BYTES;
      last.size += PREFIX_BYTES + batch.length;
      if (likelyRead) {
        last.partsLikelyRead.set(firstPart, last.size / PART_BYTES + 1);
      }
      totalBytes += PREFIX_BYTES + batch.length;
    }
  }

  /** Takes memory for so many segments, with those that have it. */
  void reserve(long segments) {
    while (segmentsWithMemory() < segments) {
      ByteBuffer memory = ByteBuffer.allocateDirect(limits.segmentBytes());
      synchronized (this) {
        reserved.add(memory);
      }
    }
  }

  private synchronized int segmentsWithMemory() {
    return inMemory.size() + reserved.size();
  }

  /** Writes what is only in memory. One thread calls it. */
  void flush() throws IOException {
    List<Segment> candidates;
    synchronized (this) {
      candidates = List.copyOf(inMemory);
    }
    for (Segment segment : candidates) {
      int end;
      synchronized (this) {
        end = segment.size;
      }
      for (boolean more = true; more; ) {
        more = writeRun(segment, end);
      }
    }
  }

  /** Writes the next bytes that go the same way, and returns false if there were none. */
  private boolean writeRun(Segment segment, int end) throws IOException {
    ByteBuffer run;
    int from;
    Caching caching;
    synchronized (this) {
      from = segment.written;
      if (segment.memory == null || from == end) {
        return false;
      }
      BitSet parts = segment.partsLikelyRead;
      int first = from / PART_BYTES;
      int next = parts.get(first) ? parts.nextClearBit(first) : parts.nextSetBit(first);
      run = segment.memory.slice(from, (next < 0 ? end : Math.min(end, next * PART_BYTES)) - from);
      // The cache also takes what would otherwise leave memory unwritten.
      boolean isBehind =
          (nextId - 1 - segment.id) * limits.segmentBytes() > limits.memoryBytes() * 3 / 8;
      caching =
          run.remaining() < PART_BYTES || isBehind
              ? Caching.ALWAYS
              : parts.get(first) ? Caching.WHILE_THE_DISK_KEEPS_UP : Caching.NEVER;
      segment.beingWritten = true;
    }
    try {
      files.cache(caching);
      files.write(segment.id, from, run);
    } finally {
      synchronized (this) {
        segment.beingWritten = false;
        segment.written = from + run.position();
      }
    }
    return true;
  }

  /**
   * Drops the oldest segments while they are too many or too old, and one more if the disk needs
   * room. It returns the latest time at which a dropped piece begins, or 0.
   */
  long expire(long keepFrom, long checkedThrough, boolean keepsUnchecked, boolean needsRoom)
      throws IOException {
    List<Long> expired = new ArrayList<>();
    long dropped = 0;
    synchronized (this) {
      while (all.size() > 1) {
        Segment oldest = all.firstEntry().getValue();
        boolean replayed = oldest.newestSince >= checkedThrough - REPLAYED_MICROS;
        long bytesMax = limits.diskBytes() + (replayed ? lentBytes : 0);
        boolean tooLarge = totalBytes > bytesMax || (needsRoom && expired.isEmpty());
        long piecesMax = limits.pieces() * (replayed ? REPLAYED_FACTOR : 1);
        boolean tooMany = (tooLarge && oldest.memory == null) || totalPieces > piecesMax;
        // What an earlier run left may be more than this one has room for.
        boolean stays =
            keepsUnchecked && oldest.newestSince > checkedThrough && (isLoaded() || !isFull());
        if (stays || (!tooMany && oldest.newestSince >= keepFrom)) {
          break;
        }
        all.remove(oldest.id);
        inMemory.remove(oldest);
        shelves.remove(oldest);
        totalBytes -= oldest.size;
        totalPieces -= oldest.pieces.size();
        oldest.pieces.clear();
        oldest.memory = null;
        dropped = Math.max(dropped, oldest.newestSince);
        expired.add(oldest.id);
      }
    }
    while (!expired.isEmpty() && !unloaded.isEmpty()) {
      expired.add(unloaded.remove());
    }
    for (long id : expired) {
      files.delete(id);
    }
    return dropped;
  }

  synchronized long pieces() {
    return totalPieces;
  }

  /** The latest time at which a piece of the oldest segment begins, or 0. */
  synchronized long oldest() {
    return all.isEmpty() ? 0 : all.firstEntry().getValue().newestSince;
  }

  /** About how much it has of the time after this. */
  synchronized long bytesAfter(long time) {
    long bytes = 0;
    for (Segment segment : all.values()) {
      if (segment.newestSince > time) {
        long span = Math.max(1, Math.min(SPAN_MICROS, segment.newestSince - segment.begunAt));
        bytes += segment.size * Math.min(span, segment.newestSince - time) / span;
      }
    }
    return bytes;
  }

  /** The latest time at which a piece of the two oldest segments begins, or 0. */
  synchronized long nextToGo() {
    return all.values().stream().limit(2).mapToLong(it -> it.newestSince).max().orElse(0);
  }

  /** How near it is to the nearer of its limits, from 0 to about 1. */
  synchronized double fullness() {
    long pieces = totalPieces + shelves.values().stream().mapToLong(Shelf::pieces).sum();
    return Math.max((double) totalBytes / limits.diskBytes(), (double) pieces / limits.pieces());
  }

  /** Whether it is so far past a limit that trimming cannot be keeping up. */
  synchronized boolean isFull() {
    return totalPieces > REPLAYED_FACTOR * limits.pieces() + 2 * piecesOfASegment()
        || totalBytes > limits.diskBytes() + lentBytes + limits.memoryBytes();
  }

  /** Whether more than the open segment waits for the disk. */
  synchronized boolean hasBacklog() {
    Iterator<Segment> newestFirst = inMemory.descendingIterator();
    if (inMemory.size() < 2) {
      return false;
    }
    newestFirst.next();
    Segment finished = newestFirst.next();
    return finished.written < finished.size;
  }

  /**
   * Whether half the memory waits for a disk that will catch up. One that has lately let pieces go
   * unwritten is too slow even for the present, and waiting for it would save nothing.
   */
  synchronized boolean isCatchingUp() {
    long unwritten = inMemory.stream().mapToLong(it -> it.size - it.written).sum();
    return unwritten > limits.memoryBytes() / 2 && newestWatermark > overrunUntil;
  }

  synchronized long bytes() {
    return totalBytes;
  }

  private synchronized void add(Stored piece) {
    piece.segment.pieces.add(piece);
    piece.segment.newestSince = Math.max(piece.segment.newestSince, piece.header.since());
    totalPieces++;
    index.add(piece);
  }

  /** Reads pieces that lie near each other on the disk at once, as most of one slice's do. */
  List<byte @Nullable []> readAll(List<Piece> pieces) {
    List<Stored> onDisk = new ArrayList<>();
    synchronized (this) {
      for (Piece piece : pieces) {
        if (piece instanceof Stored stored && stored.segment.memory == null) {
          onDisk.add(stored);
        }
      }
    }
    onDisk.sort(Comparator.comparingLong(Stored::place));
    var batches = new IdentityHashMap<Piece, byte @Nullable []>(pieces.size());
    ByteBuffer run = ByteBuffer.allocate(0);
    for (int first = 0, end = 1; first < onDisk.size(); end++) {
      Stored start = onDisk.get(first);
      if (end == onDisk.size() || onDisk.get(end).place() - start.place() > PART_BYTES) {
        Stored last = onDisk.get(end - 1);
        int length = last.offset + PREFIX_BYTES + last.length - start.offset;
        run = run.capacity() < length ? ByteBuffer.allocate(length + length / 8) : run.clear();
        boolean whole = fill(run.limit(length), start);
        for (Stored piece : onDisk.subList(first, whole ? end : first)) {
          batches.put(piece, intact(run.position(piece.offset - start.offset)));
        }
        first = end;
      }
    }
    return pieces.stream()
        .<byte @Nullable []>map(it -> batches.containsKey(it) ? batches.get(it) : it.bytes())
        .toList();
  }

  /**
   * Reads from where a piece begins. Returns false if the file ends too soon, or the disk fails.
   */
  private boolean fill(ByteBuffer into, Stored first) {
    try {
      files.read(first.segment.id, first.offset, into);
      return !into.hasRemaining();
    } catch (IOException e) {
      return false;
    }
  }

  private byte @Nullable [] read(Stored piece) {
    byte[] batch = new byte[piece.length];
    synchronized (this) {
      if (piece.segment.memory != null) {
        piece.segment.memory.get(piece.offset + PREFIX_BYTES, batch);
        return batch;
      }
    }
    ByteBuffer stored = ByteBuffer.allocate(PREFIX_BYTES + piece.length);
    return fill(stored, piece) ? intact(stored.flip()) : null;
  }

  private Segment open() {
    ByteBuffer memory = null;
    Segment oldest = inMemory.peekFirst();
    if (oldest != null) {
      boolean full = (inMemory.size() + 1L) * limits.segmentBytes() > limits.memoryBytes();
      boolean stale =
          oldest.written == oldest.size && newestWatermark - oldest.newestSince > IN_MEMORY_MICROS;
      if (full || (stale && reserved.isEmpty())) {
        inMemory.removeFirst();
        memory = oldest.beingWritten ? null : oldest.memory;
        oldest.memory = null;
        forgetUnwritten(oldest);
      }
    }
    memory = memory != null ? memory : reserved.poll();
    Segment segment = new Segment(nextId++);
    segment.memory = memory != null ? memory : ByteBuffer.allocateDirect(limits.segmentBytes());
    segment.memory.putInt(0, FORMAT).putLong(Integer.BYTES, cluster);
    segment.size = HEAD_BYTES;
    segment.begunAt = newestWatermark;
    totalBytes += segment.size;
    all.put(segment.id, segment);
    inMemory.addLast(segment);
    return segment;
  }

  /** They are then fetched together, and not one by one as a reader misses each. */
  private void forgetUnwritten(Segment segment) {
    for (Stored piece : segment.pieces) {
      if (piece.offset + PREFIX_BYTES + piece.length > segment.written) {
        index.forget(piece.header);
        overrunUntil = newestWatermark + Timing.PROMISE;
      }
    }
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

package io.causeline.monitor.store;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.monitor.peer.Counters;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The pieces that this monitor holds. One thread adds them, one does the upkeep, which a slow disk
 * may hold up, and any may read.
 *
 * <p>What an earlier run left is read newest first, and the store opens after a few segments, so
 * that a large store does not delay a restart.
 */
public final class PieceStore {
  /** What a stored piece takes on the heap: its header, and its entries in two indexes. */
  public static final int PIECE_BYTES = 200;

  /** The figure in which heartbeats have {@link #retentionMicros}, in seconds. */
  public static final String REACH_FIGURE = "logSeconds";

  /** From this {@link #backlogPercent} on, monitors with more room fetch its backlog. */
  static final int TIGHT_PERCENT = 50;

  private static final int SEGMENTS_LOADED_FIRST = 4;

  /** A partition vouches for less than it has taken, by up to this much. */
  private static final long NEEDED_NEXT_MICROS = Timing.STEPS_COUNTED_BY + Timing.RETRY;

  /** A piece that is this old when it comes is of a backlog, and not merely late. */
  private static final long BACKLOG_AGE_MICROS = Timing.NODE_AWAITED + Timing.NODE_SILENT;

  /** Checking has this long to gain on a backlog. If it loses ground, that is an overload. */
  private static final long GAINS_WITHIN_MICROS = 180_000_000;

  private final SegmentFiles files;
  private final Limits limits;
  private final Counters counters;
  private final LongAdder bytesAdded = new LongAdder();
  private final PieceIndex index = new PieceIndex();
  private final ReadPositions readers = new ReadPositions();
  private volatile @Nullable Segments segments;
  private @Nullable ByteBuffer loading;
  private volatile boolean writeFailed;
  private volatile long unloadedThrough = Long.MIN_VALUE;
  private volatile long firstKept;
  private volatile long checkedThrough;
  private volatile long now;

  /** When an agent last offered a backlog that checking has yet to reach. */
  private volatile long backlogOfferedAt;

  private long paceTakenAt;
  private long checkedThen;
  private boolean losesGround;
  private volatile long retentionMicros;
  private long archivedBytes;
  private long backlogBytes;
  private volatile int backlogPercent;

  /**
   * How large the store may be.
   *
   * @param segmentBytes more than the largest batch
   * @param pieces how many the heap has room to index
   * @param archiveBytes how much of the archive's room it may take for what is not yet checked
   */
  public record Limits(
      int segmentBytes,
      long memoryBytes,
      long diskBytes,
      long pieces,
      long ageMicros,
      long archiveBytes) {
    /** With no archive beside it. */
    public Limits(int segmentBytes, long memoryBytes, long diskBytes, long pieces, long ageMicros) {
      this(segmentBytes, memoryBytes, diskBytes, pieces, ageMicros, 0);
    }
  }

  public PieceStore(SegmentFiles files, Limits limits, Counters counters) {
    this.files = files;
    this.limits = limits;
    this.counters = counters;
    retentionMicros = limits.ageMicros();
  }

  public PieceIndex index() {
    return index;
  }

  /** It takes no piece before it knows the cluster, since node ids are only the cluster's own. */
  public boolean isOpen() {
    return segments != null;
  }

  /** Whether pieces of the slice may be on the disk, and not yet in the index. */
  public boolean isLoading(long slice) {
    return !isOpen() || slice <= unloadedThrough || hasShelved(slice);
  }

  /** Whether the reason is that checking has yet to come near the slice. */
  boolean hasShelved(long slice) {
    Segments open = segments;
    return open != null && open.hasShelved(slice);
  }

  /** Some partition has come to this time, so the pieces near it must be in the index. */
  public void noteReached(long time) {
    readers.note(time, now);
  }

  /** Another monitor asks for a slice that is shelved. If it is far ahead, it can wait. */
  void noteWanted(long slice) {
    noteReached(Math.min(Slices.firstMicro(slice), readers.furthest()));
  }

  /** The earliest slice that has a piece here; 0 until the disk has been read. */
  public long firstSlice() {
    Segments open = segments;
    if (open == null || unloadedThrough >= 0) {
      return 0;
    }
    // A piece may move either way meanwhile.
    long shelved = open.firstShelved();
    long indexed = index.firstSlice();
    return Math.min(indexed, Math.max(firstKept, Math.min(shelved, open.firstShelved())));
  }

  /** Call it on the thread of the upkeep, since it asks the disk. */
  public boolean hasRoomToSpare() {
    return files.hasRoomToSpare();
  }

  long firstKept() {
    return firstKept;
  }

  public boolean hasExpired(long slice) {
    return slice < firstKept;
  }

  /**
   * Returns whether the piece needs no further copy from here: it is held, or too old to be. A
   * store that is full of a backlog, or cannot be trimmed, takes only what checking needs next. The
   * rest stays with its agent.
   *
   * @param likelyRead false for a spare copy, which is read only after a failure
   */
  public boolean add(BatchHeader header, byte[] batch, boolean likelyRead) {
    Segments open = segments;
    long reach = Math.max(header.slice(), Slices.of(header.watermark()));
    if (open != null && !hasExpired(reach) && !index.has(header)) {
      if (header.since() > checkedThrough && now - header.watermark() > BACKLOG_AGE_MICROS) {
        backlogOfferedAt = now;
      }
      if (open.isFull() && header.since() > checkedThrough + NEEDED_NEXT_MICROS) {
        return false;
      }
      open.append(header, batch, likelyRead);
      bytesAdded.add(batch.length);
    }
    return open != null;
  }

  /**
   * Whether a piece is of a backlog that would push others out of memory before they are written.
   */
  public boolean shouldWait(BatchHeader header, long now) {
    Segments open = segments;
    return now - header.watermark() > Timing.AGENT_RESENDS
        && open != null
        && !writeFailed
        && open.isCatchingUp()
        && !index.has(header);
  }

  List<byte @Nullable []> bytesOf(List<Piece> pieces) {
    Segments open = segments;
    return open == null ? Collections.nCopies(pieces.size(), null) : open.readAll(pieces);
  }

  /** Takes memory for so many bytes of pieces now, as far as its limit allows. */
  public void reserve(long bytes) {
    Segments open = segments;
    if (open != null) {
      open.reserve(Math.min(bytes, limits.memoryBytes()) / limits.segmentBytes());
    }
  }

  /** Whether the upkeep is due early, so that a rush of pieces is written while it is in memory. */
  public boolean hasBacklog() {
    Segments open = segments;
    return open != null && !writeFailed && open.hasBacklog();
  }

  /** What the index of its pieces takes. */
  public long heapBytes() {
    Segments open = segments;
    return open == null ? 0 : open.pieces() * PIECE_BYTES;
  }

  public long bytesAdded() {
    return bytesAdded.sum();
  }

  public long bytes() {
    Segments open = segments;
    return open == null ? 0 : open.bytes();
  }

  /** How much of the archive's room it takes. Any thread may ask. */
  public long borrowedBytes() {
    Segments open = segments;
    return open == null ? 0 : open.borrowedBytes();
  }

  /** What the archive has on the same disk. Call it on the thread of the upkeep. */
  public void mayTakeFromArchive(long bytes) {
    archivedBytes = bytes;
  }

  /** What it has of unchecked time. Call it on the thread of the upkeep. */
  public long backlogBytes() {
    return backlogBytes;
  }

  /** The part which that is of all the room that it could get. Any thread may ask. */
  int backlogPercent() {
    return backlogPercent;
  }

  /** How long a piece that comes now will be kept, at the present rate. */
  public long retentionMicros() {
    return retentionMicros;
  }

  /**
   * Loads, trims and writes. It returns whether there is more to do at once.
   *
   * @param neededFrom only the limits of size may drop what is later than this
   */
  public boolean upkeep(long cluster, long now, long neededFrom, long checkedThrough) {
    this.checkedThrough = checkedThrough;
    noteReached(checkedThrough);
    // After a start, the agents' backlogs are still to come.
    backlogOfferedAt = this.now == 0 ? now : backlogOfferedAt;
    this.now = now;
    try {
      Segments open = segments;
      if (open == null) {
        open = new Segments(files, limits, cluster, index);
        for (int loaded = 0; loaded < SEGMENTS_LOADED_FIRST; loaded++) {
          loadNext(open);
        }
        segments = open;
      }
      loadNext(open);
      long room = files.bytesForBacklog();
      measureBacklog(open, room);
      unshelve(open);
      open.shelve(readers, checkedThrough);
      readers.forgetOld(now);
      open.borrow(room > 0);
      // Trimming comes first, since it is what frees a full disk.
      trim(open, neededFrom);
      open.flush();
      writeFailed = false;
    } catch (IOException e) {
      writeFailed = true;
      counters.warn(Counters.Count.DISK_ERRORS, "cannot keep recent batches on disk: " + e);
    }
    return loading != null;
  }

  private void measureBacklog(Segments open, long diskRoom) {
    backlogBytes = open.bytesAfter(checkedThrough);
    long most =
        Math.min(
            limits.diskBytes() + limits.archiveBytes(), open.bytes() + diskRoom + archivedBytes);
    boolean hasDropped = firstKept > Slices.of(checkedThrough);
    backlogPercent = hasDropped ? 100 : (int) Math.min(100, 100 * backlogBytes / Math.max(1, most));
    if (backlogPercent >= TIGHT_PERCENT && open.bytes() > most - 2L * limits.segmentBytes()) {
      // A rescuer can fetch only what is in the index.
      noteReached(open.nextToGo());
    }
  }

  private void loadNext(Segments from) {
    if (!from.isLoaded()) {
      loading = loading != null ? loading : ByteBuffer.allocate(limits.segmentBytes());
      try {
        long newest = from.loadNext(loading);
        unloadedThrough = newest == 0 ? unloadedThrough : Slices.of(newest);
      } catch (IOException e) {
        counters.warn(Counters.Count.DISK_ERRORS, "cannot read stored batches: " + e);
      }
    }
    if (from.isLoaded()) {
      unloadedThrough = Long.MIN_VALUE;
      loading = null;
    }
  }

  private void unshelve(Segments from) {
    try {
      from.unshelve(readers, checkedThrough, firstKept);
    } catch (IOException e) {
      counters.warn(Counters.Count.DISK_ERRORS, "cannot read stored batches: " + e);
    }
  }

  /**
   * A backlog comes faster than checking could ever be, and is safe in the agents' spools. But what
   * is refused grows old there, so under a lasting overload it would always look like a backlog.
   */
  private boolean keepsUnchecked() {
    boolean hasBacklog = now - backlogOfferedAt < Timing.NODE_SILENT;
    if (!hasBacklog || paceTakenAt == 0 || now - paceTakenAt >= GAINS_WITHIN_MICROS) {
      long checked = checkedThrough - checkedThen;
      losesGround = hasBacklog && paceTakenAt != 0 && checked > 0 && checked < now - paceTakenAt;
      paceTakenAt = now;
      checkedThen = checkedThrough;
    }
    return hasBacklog && !losesGround;
  }

  private void trim(Segments open, long neededFrom) throws IOException {
    boolean needsRoom = writeFailed && open.oldest() < neededFrom;
    long keepFrom = Math.min(neededFrom, now - limits.ageMicros());
    long dropped = open.expire(keepFrom, checkedThrough, keepsUnchecked(), needsRoom);
    if (dropped != 0) {
      firstKept = Math.max(firstKept, Slices.of(dropped) + 1);
      index.dropBefore(firstKept);
    }
    // The oldest segment may be of a quieter time, or still be open, so a young store says little.
    double fullness = open.fullness();
    long reach = fullness < 0.5 ? Long.MAX_VALUE : (long) ((now - open.oldest()) / fullness);
    retentionMicros = Math.max(0, Math.min(limits.ageMicros(), reach));
  }
}

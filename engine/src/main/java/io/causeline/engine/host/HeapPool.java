package io.causeline.engine.host;

import java.util.EnumMap;
import java.util.Map;

/**
 * The one account of a monitor's heap. Each {@link Use} has a limit of its own, and these add up to
 * far more than the heap, since few are ever reached at once. When several are, the pool lowers the
 * limits of the uses that can do with less, so that the sum stays within the heap:
 *
 * <ul>
 *   <li>{@link Kind#FIRM} uses cannot shrink without a loss. They are never refused, and their own
 *       limits add up to no more than {@link #FIRM_PART}.
 *   <li>{@link Kind#ELASTIC} uses wait or give way when they are full. They share what the firm
 *       ones leave of that part, and each is assured of 4% of its own limit besides.
 *   <li>{@link Kind#URGENT} work comes in pieces that cannot be divided, and checking stands still
 *       without it. {@link #URGENT_PART} is kept for it, which fits the largest piece.
 *   <li>The {@link Kind#CACHE} borrows all that the others do not hold, and gives it back.
 * </ul>
 *
 * <p>A use reports what it holds whenever it asks for its room: once for a turn, a slice or a
 * message, and never for a record. Any thread may do so. See journal/decisions/one-heap-pool.md.
 */
public final class HeapPool {
  public static final double FIRM_PART = 0.6;
  public static final double URGENT_PART = 0.3;
  private static final int ASSURED_PART_OF_LIMIT = 25;

  /** The cache stops short of the whole, since the others grow while it has yet to shrink. */
  private static final double CACHE_FILLS_TO = 0.85;

  /** What a use does when the heap is short. */
  public enum Kind {
    FIRM,
    ELASTIC,
    URGENT,
    CACHE
  }

  /** All that takes heap in proportion to the load. */
  public enum Use {
    KEYS(Kind.FIRM),
    PIECE_INDEX(Kind.FIRM),
    ARCHIVE_INDEX(Kind.FIRM),
    RECENT_WRITES(Kind.FIRM),
    SEARCHES_AND_CHAINS(Kind.ELASTIC),
    ANSWERS(Kind.ELASTIC),
    CELLS_AHEAD(Kind.ELASTIC),
    LATE_CELLS_AHEAD(Kind.ELASTIC),
    KEPT_CELLS(Kind.ELASTIC),
    SNAPSHOTS(Kind.ELASTIC),
    LATE_ROWS(Kind.ELASTIC),
    SLICES_TO_ARCHIVE(Kind.ELASTIC),
    SLICES_TO_COPY(Kind.ELASTIC),
    RELAYED_BATCHES(Kind.ELASTIC),
    FRAMES_FOR_PEERS(Kind.ELASTIC),
    MAIL_FOR_SLICES(Kind.ELASTIC),
    MAIL_FOR_KEYS(Kind.ELASTIC),
    FINDINGS(Kind.ELASTIC),
    CHECKPOINTS_TO_SAVE(Kind.ELASTIC),
    CHECKPOINTS_REFUSED(Kind.ELASTIC),
    STUDIES(Kind.ELASTIC),
    LINKING(Kind.URGENT),
    CHECKPOINTS_TO_RESTORE(Kind.URGENT),
    KEPT_SLICES(Kind.CACHE);

    public final Kind kind;

    Use(Kind kind) {
      this.kind = kind;
    }
  }

  /** One use's part of the pool. */
  public final class Share {
    private final Kind kind;
    private final long limit;
    private volatile long held;

    private Share(Kind kind, long limit) {
      this.kind = kind;
      this.limit = limit;
    }

    /** Says how many bytes it holds. */
    public void hold(long bytes) {
      held = bytes;
    }

    /** The same, and returns how many it may hold now. That can be fewer. */
    public long roomWith(long bytes) {
      hold(bytes);
      return kind == Kind.FIRM ? limit : Math.min(limit, roomFor(this));
    }

    /**
     * For urgent work: takes room for a further piece, if there is any. While no urgent work is
     * under way, any piece is admitted.
     */
    public boolean reserve(long bytes) {
      synchronized (HeapPool.this) {
        boolean admitted = heldBy(Kind.URGENT) == 0 || held + bytes <= roomFor(this);
        hold(admitted ? held + bytes : held);
        return admitted;
      }
    }

    private long assured() {
      return limit / ASSURED_PART_OF_LIMIT;
    }
  }

  private final long capacity;
  private final Map<Use, Share> shares = new EnumMap<>(Use.class);

  public HeapPool(long capacity) {
    this.capacity = capacity;
  }

  /** For an engine that shares its process, where each use has only its own limit. */
  public static HeapPool unlimited() {
    return new HeapPool(Long.MAX_VALUE / 2);
  }

  /** It takes the place of any earlier share of this use, as when an engine is made anew. */
  public synchronized Share share(Use use, long limit) {
    Share share = new Share(use.kind, limit);
    shares.put(use, share);
    return share;
  }

  public synchronized long heldBy(Use use) {
    Share share = shares.get(use);
    return share == null ? 0 : share.held;
  }

  /** What all uses hold together. */
  public synchronized long held() {
    return shares.values().stream().mapToLong(share -> share.held).sum();
  }

  private long heldBy(Kind kind) {
    return shares.values().stream().filter(it -> it.kind == kind).mapToLong(it -> it.held).sum();
  }

  private synchronized long roomFor(Share asker) {
    long firm = 0;
    long elastic = 0;
    long beyondAssured = 0;
    long urgent = 0;
    for (Share other : shares.values()) {
      long held = other.equals(asker) ? 0 : other.held;
      switch (other.kind) {
        case FIRM -> firm += held;
        case ELASTIC -> {
          elastic += held;
          beyondAssured += Math.max(0, held - other.assured());
        }
        case URGENT -> urgent += held;
        case CACHE -> {}
      }
    }
    long shared = part(FIRM_PART) - firm - beyondAssured;
    return switch (asker.kind) {
      case FIRM -> asker.limit;
      case ELASTIC ->
          asker.assured() + Math.max(0, shared - Math.max(0, urgent - part(URGENT_PART)));
      case URGENT -> part(URGENT_PART) + Math.max(0, shared) - urgent;
      case CACHE -> Math.max(asker.assured(), part(CACHE_FILLS_TO) - firm - elastic - urgent);
    };
  }

  private long part(double part) {
    return (long) (part * (double) capacity);
  }
}

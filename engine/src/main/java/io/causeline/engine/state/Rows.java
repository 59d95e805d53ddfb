package io.causeline.engine.state;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows, and when to look at each next. A block begins with one word:
 *
 * <pre>
 * slice at which it is due (32 bits) | expires then | length (22) | size (6) | is saved
 *   | has changed | has a trigger
 * </pre>
 */
public final class Rows {
  public static final long NEVER = Long.MAX_VALUE;

  /** In place of a due time: the row keeps the timer that it has. */
  public static final long AS_BEFORE = Long.MIN_VALUE;

  public static final int WORDS_MAX = Arena.WORDS_MAX - 1;

  private static final long HAS_TRIGGER = 1;
  private static final long CHANGED = 2;
  private static final long SAVED = 4;
  private static final int SIZE_SHIFT = 3;
  private static final int LENGTH_SHIFT = 9;
  private static final long EXPIRES = 1L << 31;
  private static final int DUE_SHIFT = 32;
  private static final long FLAGS = CHANGED | SAVED;

  /** A timer further off than this goes off early, with others, so that there are few lists. */
  private static final int NEAR_SLICES = 128;

  private static final int FAR_SLICES_TOGETHER = 16;
  private static final long SLICES_AHEAD_MAX = 1 << 30;

  private static final int READ_AHEAD = 64;

  private Arena arena;

  /** By key: its row's length, and in the low half its block's address. */
  private final HashTable blocks = new HashTable();

  private final Wheel due = new Wheel();
  private LongArrayList changed = new LongArrayList();
  private LongArrayList removed = new LongArrayList();
  private boolean tracksChanges;
  private long slice;

  public Rows(Arena arena) {
    this.arena = arena;
  }

  public Arena arena() {
    return arena;
  }

  public int size() {
    return blocks.size();
  }

  public long[] keys() {
    return blocks.keys();
  }

  public long[] keysWithTrigger() {
    long[] keys = keys();
    long[] addresses = blocks.values();
    int count = 0;
    // With no branch on what it reads, the loop's cache misses overlap.
    for (int at = 0; at < keys.length; at++) {
      keys[count] = keys[at];
      count += (int) (arena.get((int) addresses[at]) & HAS_TRIGGER);
    }
    return Arrays.copyOf(keys, count);
  }

  /**
   * Call it before each of the first {@code count} keys is loaded. Now and then it reads the next
   * rows in short loops, so that their cache misses overlap.
   */
  public void readAhead(long[] keys, int next, int count, Row into) {
    if (next % READ_AHEAD == 0) {
      warm(keys, next, Math.min(count, next + READ_AHEAD), WORDS_MAX, into.batch);
    }
  }

  private void warm(long[] keys, int from, int to, int wordsMax, BlockBatch batch) {
    long sum = from == 0 && to == READ_AHEAD ? arena.warm() : 0;
    for (int at = from; at < to; at++) {
      sum += blocks.warm(keys[at]);
    }
    batch.warmth += sum;
    for (int at = from; at < to; at++) {
      long entry = blocks.get(keys[at]);
      if (entry != 0) {
        batch.add((int) entry, 1 + Math.min(wordsMax, (int) (entry >>> Integer.SIZE)));
      }
    }
    batch.flush(arena);
  }

  /**
   * Loads the row of each key in turn, and tells the visitor its place. The keys must all differ,
   * and the visitor may store that row but read no other: some writes are made only later.
   */
  public void forEach(long[] keys, int count, Row into, IntConsumer visitor) {
    into.batch.holdsWrites = true;
    for (int at = 0; at < count; at++) {
      readAhead(keys, at, count, into);
      load(keys[at], into);
      visitor.accept(at);
    }
    into.batch.holdsWrites = false;
    into.batch.flush(arena);
  }

  /**
   * Loads about so many rows, each the more likely the longer it is. The visitor is told how many
   * words of all rows each stands for.
   */
  public void sample(int count, ObjLongConsumer<Row> visitor) {
    if (blocks.size() == 0) {
      return;
    }
    long[] keys = keys();
    long[] lengths = blocks.values();
    long total = 0;
    for (int at = 0; at < lengths.length; at++) {
      lengths[at] >>>= Integer.SIZE;
      total += lengths[at];
    }
    long stride = keys.length <= count ? 1 : total / count;
    Row row = new Row();
    long words = stride / 2;
    for (int at = 0; at < keys.length; at++) {
      words += lengths[at];
      if (words >= stride) {
        load(keys[at], row);
        visitor.accept(row, words - words % stride);
        words %= stride;
      }
    }
  }

  /** Completes the cell of a send, if it is still here. A checkpoint can do without this. */
  public void setFirstReceive(long key, long send, long receive, long actor) {
    int block = blockOf(key);
    int end = block == Arena.NONE ? 0 : block + 1 + length(arena.get(block));
    for (int at = block + 1; at < end; ) {
      long head = arena.get(at);
      if (Notes.isNote(head)) {
        at += Notes.length(head);
        continue;
      }
      if (arena.get(at + Cell.ID) == send && (head & Cell.HAS_FIRST_RECEIVE) != 0) {
        arena.put(at + Cell.firstReceiveAt(head), receive);
        arena.put(at + Cell.firstReceiveAt(head) + 1, actor);
      }
      at += Cell.length(head);
    }
  }

  /** Copies a key's row out. It is empty if the key has none. */
  public void load(long key, Row into) {
    int block = blockOf(key);
    int length = block == Arena.NONE ? 0 : length(arena.get(block));
    into.reset(key, block, length);
    if (length > 0) {
      arena.read(block + 1, into.words, length);
    }
  }

  /**
   * Writes back the row that was loaded last. Returns false, and has then dropped the key, if there
   * is no room for it.
   *
   * @param dueAt the time by which to look at it again
   */
  public boolean store(Row row, boolean hasTrigger, long dueAt) {
    return store(row, hasTrigger ? HAS_TRIGGER : 0, dueAt);
  }

  private boolean store(Row row, long flags, long dueAt) {
    int block = row.block;
    long header = block == Arena.NONE ? 0 : arena.get(block);
    int oldSize = (int) (header >>> SIZE_SHIFT) & 63;
    int size = Arena.sizeFor(1 + Math.min(row.length, WORDS_MAX));
    boolean fits = row.length > 0 && row.length <= WORDS_MAX;
    if (block != Arena.NONE && fits && size <= oldSize && size >= oldSize - 2) {
      size = oldSize;
    } else {
      if (block != Arena.NONE) {
        arena.free(block, oldSize);
      }
      block = fits ? arena.allocate(size) : Arena.NONE;
      if (block == Arena.NONE) {
        if (row.block != Arena.NONE) {
          remove(row.key, header);
        }
        return row.length == 0;
      }
    }
    place(row, block);
    if (tracksChanges && (header & CHANGED) == 0) {
      changed.add(row.key);
      tracksChanges = changed.size() < 4L * blocks.size() + 100_000;
    }
    long timer =
        flags == EXPIRES
            ? scheduleExpiry(row.key, header, dueAt)
            : schedule(row.key, header, dueAt);
    long fresh =
        timer << DUE_SHIFT
            | (long) row.length << LENGTH_SHIFT
            | (long) size << SIZE_SHIFT
            | header & SAVED
            | CHANGED
            | flags;
    if (block == row.block || !row.batch.hold(block, fresh, row.words, row.length)) {
      arena.put(block, fresh);
      arena.write(block + 1, row.words, 0, row.length);
    }
    return true;
  }

  /** The same for a row that is dropped unseen soon after a time, unless it is stored again. */
  public boolean storeUntil(Row row, long time) {
    return store(row, EXPIRES, time);
  }

  private void remove(long key, long header) {
    blocks.remove(key);
    if (tracksChanges && (header & SAVED) != 0) {
      removed.add(key);
    }
  }

  /**
   * A far timer that is early enough serves as well as a new one. A near one would cost a visit for
   * nothing, as that of each window which has closed in time.
   */
  private long schedule(long key, long header, long dueAt) {
    int oldAhead = header >>> DUE_SHIFT == 0 ? 0 : (int) (header >>> DUE_SHIFT) - (int) slice;
    if (dueAt == AS_BEFORE) {
      return oldAhead > 0 ? header >>> DUE_SHIFT : 0;
    }
    long ahead =
        dueAt == NEVER
            ? Long.MAX_VALUE
            : Math.min(SLICES_AHEAD_MAX, Math.max(1, Slices.of(dueAt) - slice));
    if (oldAhead == ahead || (oldAhead > NEAR_SLICES - FAR_SLICES_TOGETHER && oldAhead < ahead)) {
      return header >>> DUE_SHIFT;
    } else if (dueAt == NEVER) {
      return 0;
    }
    return setTimer(
        key, slice + ahead - (ahead > NEAR_SLICES ? (slice + ahead) % FAR_SLICES_TOGETHER : 0));
  }

  /** Such a timer is never early. A far one is late, so that a busy key seldom needs a new one. */
  private long scheduleExpiry(long key, long header, long time) {
    long at = Math.max(slice + 1, Slices.of(time));
    at |= at - slice > NEAR_SLICES ? FAR_SLICES_TOGETHER - 1 : 1;
    return (int) at == (int) (header >>> DUE_SHIFT) ? header >>> DUE_SHIFT : setTimer(key, at);
  }

  private long setTimer(long key, long wanted) {
    // A word of 0 means that there is no timer.
    long at = wanted + ((int) wanted == 0 ? 1 : 0);
    due.add(at, key, slice);
    return at & 0xFFFF_FFFFL;
  }

  /** Moves all rows to the start of the arena, so that large rows and other arenas get the rest. */
  public void compact(Row scratch) {
    long[] keys = keys();
    LongArrays.unstableSort(keys, (one, other) -> Integer.compare(blockOf(one), blockOf(other)));
    arena.clear();
    // In this order no row moves forward, so none is written over before it is read.
    for (long key : keys) {
      load(key, scratch);
      long header = arena.get(scratch.block);
      int block = arena.allocate((int) (header >>> SIZE_SHIFT) & 63);
      arena.put(block, header);
      arena.write(block + 1, scratch.words, 0, scratch.length);
      place(scratch, block);
    }
    arena.trim();
    blocks.trim();
    due.keepOnly(key -> blockOf(key) != Arena.NONE);
  }

  /** Moves all rows to an empty arena. Returns false, and leaves them, if they do not fit there. */
  public boolean moveInto(Arena other, Row scratch) {
    long[] keys = keys();
    int[] places = new int[keys.length];
    for (int at = 0; at < keys.length; at++) {
      places[at] = other.allocate((int) (arena.get(blockOf(keys[at])) >>> SIZE_SHIFT) & 63);
      if (places[at] == Arena.NONE) {
        other.clear();
        other.trim();
        return false;
      }
    }
    for (int at = 0; at < keys.length; at++) {
      load(keys[at], scratch);
      other.put(places[at], arena.get(scratch.block));
      other.write(places[at] + 1, scratch.words, 0, scratch.length);
      place(scratch, places[at]);
    }
    arena = other;
    return true;
  }

  /** Moves on to a slice. Timers that are set from now on go off after it. */
  public void moveTo(long lastSlice) {
    slice = lastSlice;
  }

  /**
   * The next keys whose timers have gone off, or null. One may be there twice. It drops the rows
   * that have expired.
   */
  public @Nullable LongArrayList pollDue(Row scratch) {
    LongArrayList polled = due.poll(slice);
    if (polled == null) {
      return null;
    }
    // Most have gone since, or have another timer.
    long[] keys = polled.elements();
    int kept = 0;
    for (int from = 0; from < polled.size(); from += READ_AHEAD) {
      int to = Math.min(polled.size(), from + READ_AHEAD);
      warm(keys, from, to, 0, scratch.batch);
      for (int at = from; at < to; at++) {
        keys[kept] = keys[at];
        int block = blockOf(keys[at]);
        long header = block == Arena.NONE ? 0 : arena.get(block);
        if (hasGoneOff(header) && (header & EXPIRES) != 0) {
          arena.free(block, (int) (header >>> SIZE_SHIFT) & 63);
          remove(keys[at], header);
        } else if (hasGoneOff(header)) {
          kept++;
        }
      }
    }
    polled.size(kept);
    return polled;
  }

  public boolean isDue(long key) {
    int block = blockOf(key);
    return block != Arena.NONE && hasGoneOff(arena.get(block));
  }

  private boolean hasGoneOff(long header) {
    long dueAt = header >>> DUE_SHIFT;
    return dueAt != 0 && (int) dueAt - (int) slice <= 0;
  }

  /** Whether {@link #write} can give the changes alone. */
  public boolean tracksChanges() {
    return tracksChanges;
  }

  /**
   * Writes all rows, or those that have changed since they were last saved.
   *
   * @param saves false for a copy that is no checkpoint
   * @param written is shown each row that is written
   */
  public void write(ByteWriter out, boolean whole, boolean saves, Consumer<Row> written) {
    out.varint(blocks.size());
    out.varint(whole ? 0 : removed.size()).words(removed.elements(), 0, whole ? 0 : removed.size());
    Row row = new Row();
    WordPacker packer = new WordPacker();
    long[] keys = whole ? keys() : changed.elements();
    int count = whole ? keys.length : changed.size();
    for (int at = 0; at < count; at++) {
      readAhead(keys, at, count, row);
      int block = blockOf(keys[at]);
      long header = block == Arena.NONE ? 0 : arena.get(block);
      if (whole || (header & CHANGED) != 0) {
        row.reset(keys[at], block, length(header));
        arena.read(block + 1, row.words, row.length);
        packer.write(out.varint(row.length).int64(row.key), row.words, row.length);
        written.accept(row);
        if (saves) {
          arena.put(block, header & ~FLAGS | SAVED);
        }
      }
    }
    out.varint(0);
    if (saves) {
      // The next changes will be about as many.
      changed = new LongArrayList(Math.min(changed.size(), blocks.size()));
      removed = new LongArrayList(Math.min(removed.size(), blocks.size()));
      tracksChanges = true;
    }
  }

  /** The next checkpoint is then a whole one. Call it before most rows change. */
  public void forgetChanges() {
    tracksChanges = false;
    changed = new LongArrayList();
    removed = new LongArrayList();
  }

  /**
   * Applies what {@link #write} wrote.
   *
   * @param lost holds, by key, the uses of each row that there was no room for
   */
  public void read(
      ByteReader in, Row scratch, Consumer<Row> translate, Long2ObjectMap<long[]> lost) {
    // Rows come in the order of their hashes, which would pile up in a table that is still growing.
    blocks.ensureCapacity(Math.min(in.count(), in.remaining()));
    for (long key : Messages.words(in)) {
      load(key, scratch);
      scratch.length = 0;
      store(scratch, false, NEVER);
      lost.remove(key);
    }
    WordPacker packer = new WordPacker();
    for (int length = in.count(); length > 0; length = in.count()) {
      long key = in.int64();
      scratch.reset(key, blockOf(key), Math.min(length, in.remaining()));
      packer.read(in, scratch.words, length);
      translate.accept(scratch);
      if (store(scratch, true, NEVER)) {
        lost.remove(key);
      } else {
        scratch.parse();
        lost.put(key, IntStream.range(0, scratch.useCount).mapToLong(scratch::use).toArray());
      }
    }
  }

  private void place(Row row, int block) {
    blocks.put(row.key, (long) row.length << Integer.SIZE | block);
  }

  private int blockOf(long key) {
    return (int) blocks.get(key);
  }

  private static int length(long header) {
    return (int) (header & ~EXPIRES) >>> LENGTH_SHIFT;
  }
}

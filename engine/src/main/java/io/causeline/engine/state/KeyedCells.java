package io.causeline.engine.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One partition's state: for each key one block of {@link Cells}, and when to look at it next. */
public final class KeyedCells {
  public static final long NEVER = Long.MAX_VALUE;

  /** A key is visited up to this much later than it is due. */
  public static final long TICK_MICROS = 1 << 13;

  /** A timer further off than this goes off early, with others, so that there are few lists. */
  private static final int NEAR_TICKS = 256;

  private static final int FAR_TICKS_TOGETHER = 32;
  private static final long AGEING_TICK_MICROS = 1 << 17;

  private final Arena arena;
  private final BlockIndex blocks = new BlockIndex();
  private final Wheel due = new Wheel();
  private final Wheel ageing = new Wheel();
  private final Cells moving = new Cells();
  private final BlockFetcher fetcher;
  private int loaded;
  private long visitedThrough;

  /** Is shown the next few keys before they are visited, to fetch what the visits will read. */
  public interface Preview {
    void see(Cells cells, Arena arena);

    void fetch(Arena arena);
  }

  public KeyedCells(Arena arena) {
    this.arena = arena;
    fetcher = new BlockFetcher(arena, blocks);
  }

  public Arena arena() {
    return arena;
  }

  public int size() {
    return blocks.size();
  }

  public long[] keys() {
    return blocks.keySet().toLongArray();
  }

  public void clear() {
    blocks.clear();
    blocks.trim();
    due.clear();
    ageing.clear();
    arena.clear();
  }

  /**
   * Adds an event, and returns false if there is no room for it.
   *
   * @param expires when to visit the key if it has no trigger that the event could concern
   * @param ages whether the event needs an excerpt when it gets old
   */
  public boolean add(
      long key,
      int slot,
      int flags,
      long record,
      long clock,
      boolean trigger,
      long expires,
      boolean ages) {
    int block = blocks.get(key);
    long header = block == Arena.NONE ? Header.EMPTY : arena.get(block);
    int count = Header.count(header);
    if (count == Header.COUNT_MAX) {
      return false;
    }
    if (block == Arena.NONE || Arena.words(Header.size(header)) < 1 + (count + 1) * Cells.WORDS) {
      int size = block == Arena.NONE ? 0 : Header.size(header) + 1;
      block = move(key, block, header, size);
      if (block == Arena.NONE) {
        return false;
      }
      header = Header.withSize(header, size);
    }
    int at = block + 1 + count * Cells.WORDS;
    arena.put(at, Cells.head(slot, flags, Arena.NONE));
    arena.put(at + 1, record);
    arena.put(at + 2, clock);
    arena.put(at + 3, 0);
    header = Header.withCount(header, count + 1) | (trigger ? Header.HAS_TRIGGER : 0);
    long tick = tick((header & Header.HAS_TRIGGER) != 0 ? clock : expires);
    if (tick < Header.tick(header)) {
      header = withDue(key, header, tick);
    }
    arena.put(block, ages ? withAgeing(key, header, clock) : header);
    return true;
  }

  private int move(long key, int block, long header, int size) {
    int moved = arena.allocate(size);
    if (moved != Arena.NONE) {
      if (block != Arena.NONE) {
        read(block, header, moving);
        arena.write(moved + 1, moving.words, moving.size * Cells.WORDS);
        arena.free(block, Header.size(header));
      }
      blocks.put(key, moved);
    }
    return moved;
  }

  /** Call it before each {@link #add} of a list, whose keys are every {@code stride}th word. */
  public void fetchAhead(long[] words, int from, int end, int stride) {
    if (from == 0) {
      arena.cool();
    }
    if (from % (BlockFetcher.KEYS_AT_ONCE * stride) == 0) {
      fetcher.forAdding(words, from, end, stride);
    }
  }

  /** Copies a key's cells out. {@link #store} then refers to this key. */
  public boolean load(long key, Cells into) {
    loaded = blocks.get(key);
    if (loaded != Arena.NONE) {
      read(loaded, arena.get(loaded), into);
    }
    return loaded != Arena.NONE;
  }

  private void read(int block, long header, Cells into) {
    into.resize(Header.count(header));
    arena.read(block + 1, into.words, into.size * Cells.WORDS);
  }

  /**
   * Writes back the key that was loaded, without its removed cells.
   *
   * @param oldestUnaged the clock of the oldest cell that will need an excerpt, or {@link #NEVER}
   */
  public void store(long key, Cells cells, boolean hasTrigger, long dueAt, long oldestUnaged) {
    long header = arena.get(loaded);
    cells.compact(arena);
    if (cells.size == 0) {
      arena.free(loaded, Header.size(header));
      blocks.remove(key);
      return;
    }
    int size = Arena.sizeFor(1 + cells.size * Cells.WORDS);
    int smaller = size < Header.size(header) - 1 ? arena.allocate(size) : Arena.NONE;
    if (smaller != Arena.NONE) {
      arena.free(loaded, Header.size(header));
      blocks.put(key, smaller);
      loaded = smaller;
      header = Header.withSize(header, size);
    }
    write(key, header, cells, hasTrigger, dueAt, oldestUnaged);
  }

  /** Adds a whole key from a snapshot, due at once. Returns false if there is no room for it. */
  public boolean restore(long key, Cells cells) {
    int size = Arena.sizeFor(1 + cells.size * Cells.WORDS);
    loaded = move(key, Arena.NONE, 0, size);
    if (loaded != Arena.NONE) {
      write(key, Header.withSize(Header.EMPTY, size), cells, true, 0, NEVER);
    }
    return loaded != Arena.NONE;
  }

  private void write(
      long key, long old, Cells cells, boolean hasTrigger, long dueAt, long oldestUnaged) {
    arena.write(loaded + 1, cells.words, cells.size * Cells.WORDS);
    long header =
        Header.withCount(old & ~Header.HAS_TRIGGER, cells.size)
            | (hasTrigger ? Header.HAS_TRIGGER : 0);
    // A timer that is still to come and early enough serves as well as a new one.
    long oldTick = Header.tick(header);
    if (oldTick <= visitedThrough || oldTick > tick(dueAt)) {
      header = withDue(key, header, tick(dueAt));
    }
    arena.put(loaded, oldestUnaged == NEVER ? header : withAgeing(key, header, oldestUnaged));
  }

  /** Visits each key that is due by {@code now}. A visit must leave it due later than that. */
  public void forEachDue(long now, Preview preview, LongConsumer visit) {
    long tick = now / TICK_MICROS;
    visitedThrough = Math.max(visitedThrough, tick);
    arena.cool();
    for (LongArrayList keys = due.poll(tick); keys != null; keys = due.poll(tick)) {
      for (int at = 0; at < keys.size(); at++) {
        if (at % BlockFetcher.KEYS_AT_ONCE == 0) {
          fetcher.forVisits(keys, at, tick, preview);
        }
        int block = blocks.get(keys.getLong(at));
        if (block != Arena.NONE && Header.tick(arena.get(block)) <= tick) {
          visit.accept(keys.getLong(at));
        }
      }
    }
  }

  /** Visits each key with an event this old. A visit must age all such events. */
  public void forEachAgeing(long clock, Preview preview, LongConsumer visit) {
    long tick = clock / AGEING_TICK_MICROS;
    for (LongArrayList keys = ageing.poll(tick); keys != null; keys = ageing.poll(tick)) {
      for (int at = 0; at < keys.size(); at++) {
        if (at % BlockFetcher.KEYS_AT_ONCE == 0) {
          fetcher.forVisits(keys, at, Header.NO_TICK, preview);
        }
        int block = blocks.get(keys.getLong(at));
        if (block != Arena.NONE && (arena.get(block) & Header.AGEING) != 0) {
          arena.put(block, arena.get(block) & ~Header.AGEING);
          visit.accept(keys.getLong(at));
        }
      }
    }
  }

  /** Shows the cells of each key that has a trigger. They are good only during the call. */
  public void showAllWithTrigger(Consumer<Cells> reader) {
    fetcher.showAllWithTrigger(reader);
  }

  public void forEachWithTrigger(LongConsumer visit) {
    for (long key : keys()) {
      if ((arena.get(blocks.get(key)) & Header.HAS_TRIGGER) != 0) {
        visit.accept(key);
      }
    }
  }

  private long withDue(long key, long header, long dueTick) {
    long tick = dueTick;
    if (tick != Header.NO_TICK) {
      tick -=
          visitedThrough > 0 && tick > visitedThrough + NEAR_TICKS ? tick % FAR_TICKS_TOGETHER : 0;
      due.add(tick, key);
    }
    return Header.withTick(header, tick);
  }

  private long withAgeing(long key, long header, long clock) {
    if ((header & Header.AGEING) == 0) {
      ageing.add(clock / AGEING_TICK_MICROS + 1, key);
    }
    return header | Header.AGEING;
  }

  private static long tick(long time) {
    return Math.min(Header.NO_TICK, Math.max(0, time - 1) / TICK_MICROS + 1);
  }
}

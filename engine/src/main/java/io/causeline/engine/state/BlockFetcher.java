package io.causeline.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;

/**
 * Brings the blocks of the next few keys into the cache. Most are cold, and fetched together their
 * misses overlap. It changes nothing.
 */
final class BlockFetcher {
  static final int KEYS_AT_ONCE = 64;

  /** Of a hot key, only the latest cells. */
  private static final int CELLS_MAX = 16;

  private final Arena arena;
  private final BlockIndex index;
  private final IntArrayList blocks = new IntArrayList();
  private final Cells shown = new Cells();

  BlockFetcher(Arena arena, BlockIndex index) {
    this.arena = arena;
    this.index = index;
  }

  /** Fetches what adding a cell reads and writes. The keys are every {@code stride}th word. */
  void forAdding(long[] words, int from, int end, int stride) {
    fetchHeaders(words, from, end, stride);
    for (int at = 0; at < blocks.size(); at++) {
      int block = blocks.getInt(at);
      long header = arena.get(block);
      int skipped = Math.max(0, Header.count(header) - CELLS_MAX) * Cells.WORDS;
      arena.want(block + skipped, Arena.words(Header.size(header)) - skipped);
    }
    arena.fetchWanted();
  }

  /** Fetches the cells of those keys that are due by a tick, and shows them. */
  void forVisits(LongArrayList keys, int from, long tick, KeyedCells.Preview preview) {
    fetchHeaders(keys.elements(), from, keys.size(), 1);
    blocks.removeIf((int block) -> Header.tick(arena.get(block)) > tick);
    fetchCells();
    for (int at = 0; at < blocks.size(); at++) {
      preview.see(latestCells(blocks.getInt(at), CELLS_MAX), arena);
    }
    preview.fetch(arena);
  }

  void showAllWithTrigger(Consumer<Cells> reader) {
    for (IntIterator all = index.values().iterator(); all.hasNext(); ) {
      blocks.clear();
      while (blocks.size() < KEYS_AT_ONCE && all.hasNext()) {
        blocks.add(all.nextInt());
      }
      fetchHeaders();
      blocks.removeIf((int block) -> (arena.get(block) & Header.HAS_TRIGGER) == 0);
      fetchCells();
      for (int at = 0; at < blocks.size(); at++) {
        reader.accept(latestCells(blocks.getInt(at), Header.COUNT_MAX));
      }
    }
  }

  private void fetchCells() {
    for (int at = 0; at < blocks.size(); at++) {
      int block = blocks.getInt(at);
      arena.want(block, 1 + Header.count(arena.get(block)) * Cells.WORDS);
    }
    arena.fetchWanted();
  }

  private Cells latestCells(int block, int limit) {
    int count = Header.count(arena.get(block));
    shown.resize(Math.min(count, limit));
    int first = block + 1 + (count - shown.size) * Cells.WORDS;
    arena.read(first, shown.words, shown.size * Cells.WORDS);
    return shown;
  }

  private void fetchHeaders(long[] words, int from, int end, int stride) {
    index.getAll(words, from, Math.min(end, from + KEYS_AT_ONCE * stride), stride, blocks);
    fetchHeaders();
  }

  private void fetchHeaders() {
    for (int at = 0; at < blocks.size(); at++) {
      arena.want(blocks.getInt(at), 1);
    }
    arena.fetchWanted();
  }
}

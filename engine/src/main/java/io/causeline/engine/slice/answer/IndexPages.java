package io.causeline.engine.slice.answer;

import io.causeline.engine.host.StateMemory;
import io.causeline.engine.slice.link.RecordFinder;
import io.causeline.engine.slice.link.RecordIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Keeps indexes off the heap, in pages that are used again. Any thread may call it. */
public final class IndexPages {
  /** A word has two entries. */
  private static final int PAGE_WORDS = 4096;

  private final StateMemory memory;
  private final Queue<LongBuffer> free = new ConcurrentLinkedQueue<>();

  /** A copy of a {@link RecordIndex}. */
  static final class Paged implements RecordFinder {
    private final List<LongBuffer> pages;
    private final int records;

    private Paged(List<LongBuffer> pages, int[] entries, int records) {
      this.pages = pages;
      this.records = records;
      int length = entries.length;
      for (int word = 0; 2 * word < length; word++) {
        long second = entries[Math.min(2 * word + 1, length - 1)];
        long both = second << Integer.SIZE | Integer.toUnsignedLong(entries[2 * word]);
        pages.get(word / PAGE_WORDS).put(word % PAGE_WORDS, both);
      }
    }

    @Override
    public void find(long key, IntArrayList positions) {
      RecordIndex.find(key, records, this::entry, positions);
    }

    private int entry(int at) {
      long both = pages.get(at / 2 / PAGE_WORDS).get(at / 2 % PAGE_WORDS);
      return (int) (both >>> (at % 2 * Integer.SIZE));
    }
  }

  IndexPages(StateMemory memory) {
    this.memory = memory;
  }

  /** Returns the index itself if it is small, or if there is no room. */
  public RecordFinder move(RecordIndex index, int records) {
    int length = index.entries().length;
    List<LongBuffer> pages = length < PAGE_WORDS ? null : take((length - 1) / 2 / PAGE_WORDS + 1);
    return pages == null ? index : new Paged(pages, index.entries(), records);
  }

  /** It must not be read after this. */
  void release(Paged index) {
    free.addAll(index.pages);
  }

  private @Nullable List<LongBuffer> take(int count) {
    List<LongBuffer> taken = new ArrayList<>(count);
    while (taken.size() < count) {
      LongBuffer page = free.poll();
      page = page != null ? page : memory.allocate(PAGE_WORDS);
      if (page == null) {
        free.addAll(taken);
        return null;
      }
      taken.add(page);
    }
    return taken;
  }
}

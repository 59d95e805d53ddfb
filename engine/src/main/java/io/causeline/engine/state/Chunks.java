package io.causeline.engine.state;

import io.causeline.engine.host.StateMemory;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one monitor's arenas share. The host never takes any back, so what one arena no
 * longer needs waits here for the others. Any thread may call it.
 */
public final class Chunks {
  private final StateMemory memory;
  private final NavigableMap<Integer, ArrayDeque<LongBuffer>> spareBySize = new TreeMap<>();
  private final Set<KeptBytes> borrowers = new LinkedHashSet<>();
  private long words;
  private long spareWords;
  private boolean hostIsOut;

  public Chunks(StateMemory memory) {
    this.memory = memory;
  }

  /** Whether arenas should give back what they can. */
  synchronized boolean isShort() {
    return hostIsOut && spareWords < words / 4;
  }

  /** Whether late checking may take so much more. The last of it is kept for the present. */
  public synchronized boolean canSpare(long bytes) {
    return !hostIsOut || spareWords - bytes / Long.BYTES >= words / 8;
  }

  /** Whether the present is about to need what late checking holds. */
  public synchronized boolean isNearlyOut() {
    return hostIsOut && spareWords < words / 32;
  }

  /**
   * A chunk of about the wanted size if there is one, and else of the least; null if of neither.
   */
  synchronized @Nullable LongBuffer take(int wanted, int least) {
    LongBuffer chunk =
        spare(spareBySize.subMap(Math.max(least, wanted / 4), true, wanted, true).lastEntry());
    chunk = chunk != null ? chunk : fromHost(wanted);
    // Pieces are never joined again, so a large chunk is cut only when nothing else is left.
    chunk = chunk != null ? chunk : spare(spareBySize.ceilingEntry(least));
    if (chunk == null || chunk.capacity() < 2 * wanted) {
      return chunk;
    }
    giveBack(chunk.slice(wanted, chunk.capacity() - wanted));
    return chunk.slice(0, wanted);
  }

  /** As {@link #take}, but {@link KeptBytes} are dropped if there is no other room. */
  synchronized @Nullable LongBuffer claim(int wanted, int least) {
    LongBuffer chunk = take(wanted, least);
    while (chunk == null && !borrowers.isEmpty()) {
      borrowers.iterator().next().drop();
      chunk = take(wanted, least);
    }
    return chunk;
  }

  synchronized void lentTo(KeptBytes borrower) {
    borrowers.add(borrower);
  }

  synchronized void returnedBy(KeptBytes borrower) {
    borrowers.remove(borrower);
  }

  private @Nullable LongBuffer fromHost(int wanted) {
    LongBuffer chunk = memory.allocate(wanted);
    hostIsOut = chunk == null;
    words += hostIsOut ? 0 : wanted;
    return chunk;
  }

  synchronized void giveBack(LongBuffer chunk) {
    spareWords += chunk.capacity();
    spareBySize.computeIfAbsent(chunk.capacity(), size -> new ArrayDeque<>()).push(chunk);
  }

  private @Nullable LongBuffer spare(Map.@Nullable Entry<Integer, ArrayDeque<LongBuffer>> alike) {
    if (alike != null && alike.getValue().size() == 1) {
      spareBySize.remove(alike.getKey());
    }
    spareWords -= alike == null ? 0 : alike.getKey();
    return alike == null ? null : alike.getValue().pop();
  }
}

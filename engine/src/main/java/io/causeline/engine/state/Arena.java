package io.causeline.engine.state;

import io.causeline.engine.StateMemory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Blocks of longs in a few sizes, outside the reach of the garbage collector. One thread's. */
public final class Arena {
  /** In place of a block's address. */
  public static final int NONE = 0;

  private static final int OFFSET_BITS = 20;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int CHUNKS_MAX = 1 << Integer.SIZE - 1 - OFFSET_BITS;
  private static final int FIRST_CHUNK = 128;

  /** Chunks double up to this size. The last may be all but empty, so larger ones grow slowly. */
  private static final int SMALL_CHUNK = 4096;

  private static final int GROWTH_DIVISOR = 8;

  /** A header word, and 1, 2, 4, 6, 8, 12, 16, 24 and so on cells. */
  private static final int[] WORDS = new int[33];

  static {
    Arrays.setAll(
        WORDS, size -> 1 + Cells.WORDS * (size < 2 ? size + 1 : (2 + size % 2) << size / 2));
  }

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int LINE_WORDS = 8;
  private static final int WARMED_WORDS_MAX = 10 * LINE_WORDS;
  private static final int FREE_BLOCKS_WARMED = 16;

  /** Keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  private final IntArrayList lines = new IntArrayList();

  /** By size: free blocks below this place in the list are probably not in the cache. */
  private final int[] coldBelow = new int[WORDS.length];

  private final StateMemory memory;
  private final IntArrayList[] free = new IntArrayList[WORDS.length];
  private LongBuffer[] chunks = new LongBuffer[0];
  private int chunk = -1;
  private int used;
  private long wordsHeld;

  public Arena(StateMemory memory) {
    this.memory = memory;
    Arrays.setAll(free, unused -> new IntArrayList());
  }

  static int words(int size) {
    return WORDS[size];
  }

  /** The smallest size that holds this many words. */
  static int sizeFor(int words) {
    int size = 0;
    while (WORDS[size] < words) {
      size++;
    }
    return size;
  }

  public long bytesHeld() {
    return wordsHeld * Long.BYTES;
  }

  /** Frees every block, and keeps the memory for later use. */
  public void clear() {
    Arrays.stream(free).forEach(IntArrayList::clear);
    chunk = -1;
    wordsHeld = 0;
  }

  /** Returns {@link #NONE} if memory has run out. */
  int allocate(int size) {
    if (free[size].size() <= coldBelow[size]) {
      warmFree(size);
    }
    int address = free[size].isEmpty() ? cut(size) : free[size].popInt();
    wordsHeld += address == NONE ? 0 : WORDS[size];
    return address;
  }

  /** Says that other work has had the cache since the last call. */
  void cool() {
    Arrays.setAll(coldBelow, size -> free[size].size());
  }

  private void warmFree(int size) {
    coldBelow[size] = Math.max(0, free[size].size() - FREE_BLOCKS_WARMED);
    for (int at = coldBelow[size]; at < free[size].size(); at++) {
      want(free[size].getInt(at), WORDS[size]);
    }
    fetchWanted();
  }

  /** Notes words, all in one block, for {@link #fetchWanted}. */
  public void want(int address, int words) {
    int last = address + Math.min(words, WARMED_WORDS_MAX) - 1;
    for (int at = address; at < last; at += LINE_WORDS) {
      lines.add(at);
    }
    lines.add(last);
  }

  /** Brings the wanted words into the cache, in a loop so short that their misses overlap. */
  public void fetchWanted() {
    int[] addresses = lines.elements();
    long sum = 0;
    for (int at = 0; at < lines.size(); at++) {
      sum += get(addresses[at]);
    }
    warmth += sum;
    lines.clear();
  }

  /** Notes stored bytes for {@link #fetchWanted}. Their length must be in the cache. */
  public void wantBytes(int address) {
    want(address, 1 + wordsFor((int) get(address)));
  }

  void free(int address, int size) {
    wordsHeld -= WORDS[size];
    free[size].push(address);
  }

  private int cut(int size) {
    while (chunk < 0 || used + WORDS[size] > chunks[chunk].capacity()) {
      if (chunk + 1 == chunks.length && !grow(WORDS[size])) {
        return split(size);
      }
      chunk++;
      // The first word stays unused, so that no address is NONE.
      used = 1;
    }
    used += WORDS[size];
    return chunk << OFFSET_BITS | used - WORDS[size];
  }

  private boolean grow(int words) {
    long reserved = Arrays.stream(chunks).mapToLong(LongBuffer::capacity).sum();
    long doubled = Math.min(SMALL_CHUNK, FIRST_CHUNK + reserved);
    long step = Math.max(doubled, Long.highestOneBit(reserved / GROWTH_DIVISOR));
    LongBuffer more =
        chunks.length == CHUNKS_MAX
            ? null
            : memory.allocate((int) Math.min(1 << OFFSET_BITS, Math.max(step, 2L * words)));
    if (more != null) {
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = more;
    }
    return more != null;
  }

  private int split(int size) {
    for (int larger = size + 1; larger < WORDS.length; larger++) {
      if (!free[larger].isEmpty()) {
        int address = free[larger].popInt();
        for (int at = WORDS[size]; at + WORDS[size] <= WORDS[larger]; at += WORDS[size]) {
          free[size].push(address + at);
        }
        return address;
      }
    }
    return NONE;
  }

  long get(int address) {
    return chunks[address >>> OFFSET_BITS].get(address & OFFSET_MASK);
  }

  void put(int address, long word) {
    chunks[address >>> OFFSET_BITS].put(address & OFFSET_MASK, word);
  }

  void read(int address, long[] into, int words) {
    LongBuffer from = chunks[address >>> OFFSET_BITS];
    for (int at = 0; at < words; at++) {
      into[at] = from.get((address & OFFSET_MASK) + at);
    }
  }

  void write(int address, long[] from, int words) {
    LongBuffer into = chunks[address >>> OFFSET_BITS];
    for (int at = 0; at < words; at++) {
      into.put((address & OFFSET_MASK) + at, from[at]);
    }
  }

  /** Returns {@link #NONE} if the bytes do not fit. */
  public int putBytes(byte[] bytes) {
    int words = wordsFor(bytes.length);
    int address = 1 + words > WORDS[WORDS.length - 1] ? NONE : allocate(sizeFor(1 + words));
    if (address != NONE) {
      byte[] padded = Arrays.copyOf(bytes, words * Long.BYTES);
      put(address, bytes.length);
      for (int at = 0; at < words; at++) {
        put(address + 1 + at, (long) LONGS.get(padded, at * Long.BYTES));
      }
    }
    return address;
  }

  public byte[] getBytes(int address) {
    int length = (int) get(address);
    byte[] padded = new byte[wordsFor(length) * Long.BYTES];
    for (int at = 0; at < wordsFor(length); at++) {
      LONGS.set(padded, at * Long.BYTES, get(address + 1 + at));
    }
    return Arrays.copyOf(padded, length);
  }

  public void freeBytes(int address) {
    free(address, sizeFor(1 + wordsFor((int) get(address))));
  }

  private static int wordsFor(int bytes) {
    return (bytes + Long.BYTES - 1) / Long.BYTES;
  }
}

package io.causeline.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Blocks of longs in a few sizes, outside the reach of the garbage collector. One thread's. */
public final class Arena {
  /** In place of a block's address. */
  static final int NONE = 0;

  private static final int OFFSET_BITS = 20;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int CHUNKS_MAX = 1 << Integer.SIZE - 1 - OFFSET_BITS;
  private static final int FIRST_CHUNK = 128;

  /** Chunks double up to this size. The last may be all but empty, so larger ones grow slowly. */
  private static final int SMALL_CHUNK = 4096;

  private static final int GROWTH_DIVISOR = 8;

  /** There are four sizes to each power of two, from 8 words on. */
  private static final int SIZES = 64;

  static final int WORDS_MAX = words(SIZES - 1);

  private final Chunks memory;
  private final IntArrayList[] free = new IntArrayList[SIZES];
  private LongBuffer[] chunks = new LongBuffer[0];
  private int chunk = -1;
  private int used;
  private long wordsHeld;

  /** Those that are held, and those that wait in the free lists. */
  private long wordsCut;

  /** Whether it leaves the last of the memory to other arenas. */
  public boolean takesOnlySpareMemory;

  public Arena(Chunks memory) {
    this.memory = memory;
    Arrays.setAll(free, unused -> new IntArrayList());
  }

  static int words(int size) {
    return (4 + size % 4) << 1 + size / 4;
  }

  /** The smallest size that holds this many words. */
  static int sizeFor(int words) {
    int last = Math.max(words, 8) - 1;
    int shift = Integer.SIZE - 3 - Integer.numberOfLeadingZeros(last);
    return 4 * shift + (last >> shift) - 7;
  }

  public Chunks memory() {
    return memory;
  }

  public long bytesHeld() {
    return wordsHeld * Long.BYTES;
  }

  /** Frees every block, and keeps the memory for later use. */
  public void clear() {
    Arrays.stream(free).forEach(IntArrayList::clear);
    chunk = -1;
    wordsHeld = 0;
    wordsCut = 0;
  }

  /** Gives back the chunks that have had no block since it was last cleared. */
  public void trim() {
    Arrays.stream(chunks, chunk + 1, chunks.length).forEach(memory::giveBack);
    chunks = Arrays.copyOf(chunks, chunk + 1);
    Arrays.stream(free).forEach(IntArrayList::trim);
  }

  /** Whether so much has been freed that moving the rest together pays. */
  public boolean isMostlyFree() {
    long wordsFree = wordsCut - wordsHeld;
    return wordsFree > SMALL_CHUNK + wordsHeld / 4
        && (wordsFree > SMALL_CHUNK + 2 * wordsHeld || memory.isShort());
  }

  /** Returns {@link #NONE} if memory has run out. */
  int allocate(int size) {
    int address = free[size].isEmpty() ? cut(size) : free[size].popInt();
    wordsHeld += address == NONE ? 0 : words(size);
    return address;
  }

  void free(int address, int size) {
    wordsHeld -= words(size);
    free[size].push(address);
  }

  private int cut(int size) {
    int words = words(size);
    while (chunk < 0 || used + words > chunks[chunk].capacity()) {
      if (chunk + 1 == chunks.length && !grow(words)) {
        return split(size);
      }
      chunk++;
      // The first word stays unused, so that no address is NONE.
      used = 1;
    }
    used += words;
    wordsCut += words;
    return chunk << OFFSET_BITS | used - words;
  }

  private boolean grow(int words) {
    long reserved = Arrays.stream(chunks).mapToLong(LongBuffer::capacity).sum();
    long doubled = Math.min(SMALL_CHUNK, FIRST_CHUNK + reserved);
    long step = Math.max(doubled, Long.highestOneBit(reserved / GROWTH_DIVISOR));
    if (chunks.length == CHUNKS_MAX || (takesOnlySpareMemory && !memory.canSpare(0))) {
      return false;
    }
    int wanted = (int) Math.min(1 << OFFSET_BITS, Math.max(step, 2L * words));
    LongBuffer more =
        takesOnlySpareMemory ? memory.take(wanted, words + 1) : memory.claim(wanted, words + 1);
    if (more != null) {
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = more;
    }
    return more != null;
  }

  private int split(int size) {
    for (int larger = size + 1; larger < SIZES; larger++) {
      if (!free[larger].isEmpty()) {
        int address = free[larger].popInt();
        for (int at = words(size); at + words(size) <= words(larger); at += words(size)) {
          free[size].push(address + at);
        }
        return address;
      }
    }
    return NONE;
  }

  /** Reads what says where blocks lie and which are free, so that those cache misses overlap. */
  long warm() {
    long sum = 0;
    for (LongBuffer each : chunks) {
      sum += each.limit();
    }
    for (IntArrayList blocks : free) {
      sum += blocks.isEmpty() ? 0 : blocks.topInt();
    }
    return sum;
  }

  /** Its reads overlap only with no call between them, and {@link #get} is not always inlined. */
  long sumOfEveryOther(int[] addresses, int end) {
    long sum = 0;
    for (int at = 0; at < end; at += 2) {
      sum += chunks[addresses[at] >>> OFFSET_BITS].get(addresses[at] & OFFSET_MASK);
    }
    return sum;
  }

  long get(int address) {
    return chunks[address >>> OFFSET_BITS].get(address & OFFSET_MASK);
  }

  void put(int address, long word) {
    chunks[address >>> OFFSET_BITS].put(address & OFFSET_MASK, word);
  }

  void read(int address, long[] into, int words) {
    chunks[address >>> OFFSET_BITS].get(address & OFFSET_MASK, into, 0, words);
  }

  void write(int address, long[] from, int start, int words) {
    chunks[address >>> OFFSET_BITS].put(address & OFFSET_MASK, from, start, words);
  }
}

package io.causeline.engine.state;

import java.util.Arrays;

/**
 * The events that one key holds, copied out while the key is judged. A cell is four words: slot (20
 * bits), flags (12) and the excerpt's address (32); the record; its clock; and a state whose
 * meaning depends on the clause.
 */
public final class Cells {
  /** The cell has not been looked at since the frontier passed it. */
  public static final int FRESH = 1;

  /** This monitor has judged the trigger while acting, and counted it. */
  public static final int JUDGED = 2;

  /** The trigger is under a gap. */
  public static final int FLAGGED = 4;

  /** The trigger's verdict is final. It stays, until the time in its state, for late evidence. */
  public static final int SETTLED = 8;

  /** The trigger, or start of history, came after other events of its key may have been dropped. */
  public static final int LATE = 16;

  /** The trigger is woken by its actor's next step. */
  public static final int WATCHING = 32;

  /** The trigger has to be judged at the next visit, whatever that is for. */
  public static final int UNSURE = 64;

  /** The step log is about to drop the event, and what it needs has been copied if possible. */
  public static final int AGED = 128;

  /** No event up to the time in the trigger's state counts for it, so none need be asked again. */
  public static final int UNMATCHED = 256;

  /** The trigger has been found to break its clause, which stays true if the proof is lost. */
  public static final int BROKEN = 512;

  /** The trigger has been judged here, if only while standing by. */
  public static final int TRIED = 1024;

  /** The ledger shows that the trigger was closed, or put under a gap, by another copy. */
  public static final int DEALT_WITH = 2048;

  static final int WORDS = 4;
  private static final int FLAGS_SHIFT = 32;
  private static final int SLOT_SHIFT = 44;

  long[] words = new long[16 * WORDS];
  int size;

  static long head(int slot, int flags, int excerpt) {
    return (long) slot << SLOT_SHIFT | (long) flags << FLAGS_SHIFT | excerpt;
  }

  void resize(int cells) {
    size = cells;
    if (words.length < cells * WORDS) {
      words = Arrays.copyOf(words, 2 * cells * WORDS);
    }
  }

  public void clear() {
    size = 0;
  }

  public void add(int slot, int flags, int excerpt, long record, long clock, long state) {
    int at = size * WORDS;
    resize(size + 1);
    words[at] = head(slot, flags, excerpt);
    words[at + 1] = record;
    words[at + 2] = clock;
    words[at + 3] = state;
  }

  public int size() {
    return size;
  }

  /** 0 once the cell is removed. */
  public int slot(int cell) {
    return (int) (words[cell * WORDS] >>> SLOT_SHIFT);
  }

  public int flags(int cell) {
    return (int) (words[cell * WORDS] >>> FLAGS_SHIFT) & 0xFFF;
  }

  public boolean is(int cell, int flag) {
    return (flags(cell) & flag) != 0;
  }

  public void set(int cell, int flag, boolean on) {
    long bits = (long) flag << FLAGS_SHIFT;
    words[cell * WORDS] = on ? words[cell * WORDS] | bits : words[cell * WORDS] & ~bits;
  }

  public int excerpt(int cell) {
    return (int) words[cell * WORDS];
  }

  public void setExcerpt(int cell, int address) {
    words[cell * WORDS] = head(slot(cell), flags(cell), address);
  }

  public long record(int cell) {
    return words[cell * WORDS + 1];
  }

  public long clock(int cell) {
    return words[cell * WORDS + 2];
  }

  public long state(int cell) {
    return words[cell * WORDS + 3];
  }

  public void setState(int cell, long state) {
    words[cell * WORDS + 3] = state;
  }

  /** Leaves the other cells' numbers as they are, until the key is stored. */
  public void remove(int cell) {
    words[cell * WORDS] = head(0, 0, excerpt(cell));
  }

  void compact(Arena arena) {
    int kept = 0;
    for (int cell = 0; cell < size; cell++) {
      if (slot(cell) != 0) {
        if (kept != cell) {
          System.arraycopy(words, cell * WORDS, words, kept * WORDS, WORDS);
        }
        kept++;
      } else if (excerpt(cell) != Arena.NONE) {
        arena.freeBytes(excerpt(cell));
      }
    }
    size = kept;
  }
}

package io.causeline.engine.state;

import io.causeline.engine.protocol.Cell;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * What a key remembers beside its events. A <em>note</em> is a number under a code, such as the
 * answer to a question, and goes with its trigger. Most rows have none.
 *
 * <p>Each is a head with no type, its trigger's record, its code and its value.
 */
public final class Notes {
  public static final long ABSENT = Long.MIN_VALUE;

  private static final int PAYLOAD = 2;

  private record Note(long owner, long value) {}

  private final Long2ObjectLinkedOpenHashMap<Note> byCode = new Long2ObjectLinkedOpenHashMap<>(0);
  private final LongOpenHashSet keptNotes = new LongOpenHashSet(0);

  static boolean isNote(long head) {
    return Cell.type(head) == 0;
  }

  static int length(long head) {
    return PAYLOAD + Cell.valueWords(head);
  }

  void clear() {
    if (!byCode.isEmpty()) {
      byCode.clear();
      byCode.trim(16);

      keptNotes.clear();
      keptNotes.trim(16);
    }
  }

  public boolean isEmpty() {
    return byCode.isEmpty();
  }

  public long get(long code) {
    Note note = byCode.isEmpty() ? null : byCode.get(code);
    return note == null ? ABSENT : note.value;
  }

  public void put(long trigger, long code, long value) {
    byCode.put(code, new Note(trigger, value));
  }

  /** Says that a trigger is still open, so that its notes stay when the row is compacted. */
  public void keepNotesOf(long trigger) {
    if (!byCode.isEmpty()) {
      keptNotes.add(trigger);
    }
  }

  int words() {
    return (PAYLOAD + 2) * byCode.size();
  }

  /** Returns where the next cell or note begins. */
  int read(long[] words, int at) {
    put(words[at + 1], words[at + PAYLOAD], words[at + PAYLOAD + 1]);
    return at + length(words[at]);
  }

  /** Returns where the row ends. */
  int write(long[] words, int from) {
    if (byCode.isEmpty()) {
      return from;
    }
    int at = from;
    for (Long2ObjectMap.Entry<Note> entry : byCode.long2ObjectEntrySet()) {
      if (keptNotes.contains(entry.getValue().owner)) {
        words[at++] = Cell.head(0, 0, 2, 0, 0);
        words[at++] = entry.getValue().owner;
        words[at++] = entry.getLongKey();
        words[at++] = entry.getValue().value;
      }
    }
    return at;
  }
}

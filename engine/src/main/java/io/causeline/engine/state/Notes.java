package io.causeline.engine.state;

import io.causeline.engine.protocol.Cell;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a key remembers beside its events. A <em>note</em> is a number under a code, such as the
 * answer to a question, and goes with its trigger. An <em>excerpt</em> is the records around an old
 * event, and goes with that. Most rows have neither.
 *
 * <p>Each is a head with no type, its event's record, and a code and a value or the excerpt's
 * bytes.
 */
public final class Notes {
  public static final long ABSENT = Long.MIN_VALUE;

  /** An excerpt can have no more bytes than this. */
  public static final int EXCERPT_BYTES_MAX = (Cell.VALUE_WORDS_MAX - 1) * Long.BYTES;

  private static final long IS_EXCERPT = Cell.OLD;
  private static final int PAYLOAD = 2;

  private record Note(long owner, long value) {}

  private final Long2ObjectLinkedOpenHashMap<Note> byCode = new Long2ObjectLinkedOpenHashMap<>(0);
  private final Long2ObjectLinkedOpenHashMap<long[]> excerpts =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private final LongSet keptNotes = new LongOpenHashSet(0);
  private final LongSet keptExcerpts = new LongOpenHashSet(0);

  static boolean isNote(long head) {
    return Cell.type(head) == 0;
  }

  static int length(long head) {
    return PAYLOAD + Cell.valueWords(head);
  }

  void clear() {
    if (!byCode.isEmpty() || !excerpts.isEmpty()) {
      byCode.clear();
      byCode.trim(16);
      excerpts.clear();
      excerpts.trim(16);
      keptNotes.clear();
      keptExcerpts.clear();
    }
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

  void keepExcerptOf(long event) {
    if (!excerpts.isEmpty()) {
      keptExcerpts.add(event);
    }
  }

  public void putExcerpt(long event, ByteWriter excerpt) {
    long[] words = new long[Cell.wordsFor(excerpt.size())];
    Cell.pack(excerpt.int64(0).bytes(), words, 0, words.length);
    excerpts.put(event, words);
  }

  /** Null if the event has none. A few zeros may follow it. */
  public byte @Nullable [] excerpt(long event) {
    long[] words = excerpts.isEmpty() ? null : excerpts.get(event);
    if (words == null) {
      return null;
    }
    byte[] bytes = new byte[words.length * Long.BYTES];
    Cell.unpack(words, 0, words.length, bytes);
    return bytes;
  }

  /** The first word of an event's excerpt, or 0 if it has none. */
  public long excerptHead(long event) {
    long[] words = excerpts.isEmpty() ? null : excerpts.get(event);
    return words == null ? 0 : words[0];
  }

  int words() {
    int words = (PAYLOAD + 2) * byCode.size();
    return excerpts.isEmpty()
        ? words
        : words + excerpts.values().stream().mapToInt(excerpt -> PAYLOAD + excerpt.length).sum();
  }

  /** Returns where the next cell or note begins. */
  int read(long[] words, int at) {
    int end = at + length(words[at]);
    if ((words[at] & IS_EXCERPT) != 0) {
      excerpts.put(words[at + 1], Arrays.copyOfRange(words, at + PAYLOAD, end));
    } else {
      put(words[at + 1], words[at + PAYLOAD], words[at + PAYLOAD + 1]);
    }
    return end;
  }

  /** Returns where the row ends. */
  int write(long[] words, int from) {
    if (byCode.isEmpty() && excerpts.isEmpty()) {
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
    for (Long2ObjectMap.Entry<long[]> entry : excerpts.long2ObjectEntrySet()) {
      if (keptExcerpts.contains(entry.getLongKey())) {
        long[] excerpt = entry.getValue();
        words[at++] = Cell.head(0, 0, excerpt.length, 0, IS_EXCERPT);
        words[at++] = entry.getLongKey();
        System.arraycopy(excerpt, 0, words, at, excerpt.length);
        at += excerpt.length;
      }
    }
    return at;
  }
}

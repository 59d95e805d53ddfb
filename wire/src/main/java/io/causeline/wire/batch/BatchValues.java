package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.Keys;
import io.causeline.wire.SecretCodes;
import io.causeline.wire.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ids and fields of one batch, by their place in it. It never changes. */
public final class BatchValues {
  static final BatchValues NONE = new BatchValues(new long[0], new byte[0], false);

  /** A whole number of so many bits takes eight bytes at most. */
  private static final int SHORT_BITS = 54;

  /** The greatest whole number that takes one byte. */
  private static final int ONE_BYTE_MAX = 31;

  /** A whole number from 0 stands for itself. A negative word says where the value's bytes are. */
  private final long[] words;

  /** Each distinct other value as {@link Values} writes it, and then its code. */
  private final byte[] others;

  private final boolean hasUnreadable;

  BatchValues(long[] words, byte[] others, boolean hasUnreadable) {
    this.hasUnreadable = hasUnreadable;
    this.words = words;
    this.others = others;
  }

  static long wordOf(int start, int end) {
    return Long.MIN_VALUE | (long) start << Integer.SIZE | end;
  }

  private static int start(long word) {
    return (int) (word >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  /** The value's {@link Keys#code}. */
  public long code(int place) {
    long word = words[place];
    return word >= 0
        ? Keys.code(word)
        : Long.reverseBytes((long) ByteReader.WORDS.get(others, (int) word));
  }

  public long code(int place, SecretCodes codes) {
    long word = words[place];
    if (word >= 0) {
      return codes.ofWhole(word);
    }
    return Values.beginsText(others[start(word)])
        ? codes.of(others, start(word), (int) word)
        : codes.of(get(place));
  }

  /** A batch nearly always has each distinct value once, so this seldom makes an object. */
  public boolean areEqual(int place, int other) {
    return words[place] == words[other]
        || (code(place) == code(other) && Objects.equals(get(place), get(other)));
  }

  /** As {@link Elements#isOrHas}. It makes objects only of a collection. */
  public boolean isOrHas(int place, long code) {
    long word = words[place];
    return word < 0 && Values.beginsElements(others[start(word)])
        ? Elements.isOrHas(get(place), code)
        : code(place) == code;
  }

  /** The value if it is a whole number of 64 bits. It makes no object of a text. */
  public long whole(int place, long otherwise) {
    long word = words[place];
    if (word >= 0) {
      return word;
    }
    return !Values.beginsText(others[start(word)]) && get(place) instanceof Long whole
        ? whole
        : otherwise;
  }

  public @Nullable Object get(int place) {
    long word = words[place];
    return word >= 0
        ? (Object) word
        : Values.read(new ByteReader(others).reset(others, start(word)));
  }

  /** Appends the value as {@link Values} writes it. */
  public void copy(int place, ByteWriter out) {
    long word = words[place];
    if (word >= 0) {
      Values.write(out, word);
    } else {
      out.raw(others, start(word), (int) word - start(word));
    }
  }

  public boolean hasUnreadable() {
    return hasUnreadable;
  }

  /**
   * Appends an id and some fields as {@link #copy} would, eight bytes to a word with the first one
   * lowest. The last word is filled up with zeros.
   *
   * @return whether the id is the same text as a field, and is written as that one's number from 1
   */
  public boolean pack(int idPlace, int fieldsPlace, int fields, WordWriter out) {
    long id = words[idPlace];
    int same = id < 0 ? Math.min(fields, ONE_BYTE_MAX) : 0;
    while (same > 0 && words[fieldsPlace + same - 1] != id) {
      same--;
    }
    long word = same > 0 ? same : id;
    for (int next = fieldsPlace; ; word = words[next++]) {
      if (word >>> SHORT_BITS == 0) {
        // Its sign, and then the mark of a whole number, are two zeros.
        out.shortVarint(word << 2);
      } else if (word < 0) {
        out.raw(others, start(word), (int) word);
      } else {
        ByteWriter wide = new ByteWriter(3 * Long.BYTES);
        Values.write(wide, word);
        out.raw(wide);
      }
      if (next == fieldsPlace + fields) {
        return same > 0;
      }
    }
  }

  public long heapBytes() {
    return (long) Long.BYTES * words.length + others.length;
  }
}

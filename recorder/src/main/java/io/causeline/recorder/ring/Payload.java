package io.causeline.recorder.ring;

import io.causeline.recorder.base.Direct;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record whose length varies, as words: an actor's id and a message's fields. One
 * side puts them and the other takes them in the same order. A value's first word has a tag in its
 * lowest bits, and holds the whole of a whole number or of a text of up to six Latin letters.
 *
 * <p>Putting allocates nothing, except for a big number or a text that has to be shortened.
 */
public final class Payload extends Values.InWords {
  private static final int TAG_BITS = 4;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int WHOLE = 0;
  private static final int LATIN = 1;
  private static final int UNICODE = 2;
  private static final int DECIMAL = 3;
  private static final int WIDE = 4;
  private static final int DOUBLE = 5;
  private static final int FLOAT = 6;
  private static final int UUID_BITS = 7;
  private static final int CHAR = 8;
  private static final int BOOLEAN = 9;
  private static final int NULL = 10;
  private static final int UNREADABLE = 11;

  /** Above it is the number of words that the elements take. */
  private static final int ELEMENTS = 12;

  /** A text's characters follow its tag and its length. */
  private static final int TEXT_START = TEXT_START_BYTES * Byte.SIZE;

  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Whether the words begin with their reading's definition. */
  public boolean defines;

  /** The flags of a record that has a {@link Hold}, for whose word its first one is kept; or 0. */
  public int holding;

  /** Whether the last word is a {@linkplain RingReader#date date}. */
  public boolean isDated;

  /** Where the ring has put such a record. */
  public long position = Ring.FULL;

  /** Set while a rule's method runs, which might itself send. */
  public boolean inUse;

  /** Set while a root is recorded for a send that another thread has made. */
  public boolean isOfAnotherThread;

  /** The sender's room for a text's characters. */
  private byte @Nullable [] latin;

  public void putWord(long word) {
    if (at == words.length) {
      grow();
    }
    words[at++] = word;
  }

  /** Ends the words with a {@linkplain RingReader#date date}, or with 0 leaves that out. */
  public void endWithDate(long clock) {
    isDated = clock != 0;
    if (isDated) {
      at = Math.max(at, Ring.INLINE_WORDS);
      putWord(clock);
    }
  }

  @DontInline
  private void grow() {
    words = Arrays.copyOf(words, 2 * words.length);
  }

  /** Puts up to three words, with no branch on how many. */
  public void putFew(int count, long first, long second, long third) {
    if (at + 3 > words.length) {
      grow();
    }
    words[at] = first;
    words[at + 1] = second;
    words[at + 2] = third;
    at += count;
  }

  @DontInline
  public void putWords(long[] more) {
    for (long word : more) {
      putWord(word);
    }
  }

  public long[] toArray() {
    return Arrays.copyOf(words, at);
  }

  public void putBytes(byte[] bytes) {
    putWord(bytes.length);
    for (int from = 0; from < bytes.length; from += Long.BYTES) {
      long word = 0;
      for (int i = Math.min(bytes.length, from + Long.BYTES) - 1; i >= from; i--) {
        word = word << 8 | (bytes[i] & 0xFF);
      }
      putWord(word);
    }
  }

  public void putReal(double value, boolean single) {
    putLong(single ? FLOAT : DOUBLE, Double.doubleToRawLongBits(value));
  }

  public void putCharacter(char value) {
    putWord((long) value << TAG_BITS | CHAR);
  }

  public void putTruth(boolean value) {
    putWord((value ? 1 << TAG_BITS : 0) | BOOLEAN);
  }

  @DontInline
  public void put(@Nullable Object raw) {
    if (raw instanceof String text && text.length() <= Values.TEXT_MAX) {
      putText(text);
    } else {
      putOther(raw);
    }
  }

  @DontInline
  private void putOther(@Nullable Object raw) {
    if (raw instanceof Long || raw instanceof Integer || raw instanceof Short) {
      putWhole(((Number) raw).longValue());
    } else if (raw instanceof UUID id) {
      putLong(UUID_BITS, id.getMostSignificantBits());
      putWord(id.getLeastSignificantBits());
    } else if (raw instanceof Double || raw instanceof Float) {
      putReal(((Number) raw).doubleValue(), raw instanceof Float);
    } else {
      putNormal(Values.normalize(raw));
    }
  }

  private void putNormal(@Nullable Object value) {
    if (value instanceof Long whole) {
      putWhole(whole);
    } else if (value instanceof String text) {
      putText(text);
    } else if (value instanceof Boolean truth) {
      putTruth(truth);
    } else if (value instanceof BigDecimal number) {
      putCharacters(DECIMAL, number.toString());
    } else {
      putWord(value == null ? NULL : UNREADABLE);
    }
  }

  public void putWhole(long value) {
    if (value << TAG_BITS >> TAG_BITS == value) {
      putWord(value << TAG_BITS | WHOLE);
    } else {
      putLong(WIDE, value);
    }
  }

  /** Returns the place to give to {@link #endElements} once they have all been put. */
  public int beginElements() {
    putWord(ELEMENTS);
    return at;
  }

  public void endElements(int first) {
    words[first - 1] |= (long) (at - first) << TAG_BITS;
  }

  private void putLong(int tag, long bits) {
    putWord(tag);
    putWord(bits);
  }

  private void putText(String text) {
    byte[] bytes = Direct.latinBytesOf(text);
    int start = at;
    if (bytes != null && bytes.length >= Long.BYTES) {
      putLatin(bytes);
    } else if (putCharacters(LATIN, text) > 0xFF) {
      at = start;
      putCharacters(UNICODE, text);
    }
  }

  /** As {@link #putCharacters}, eight at a time. There must be at least so many. */
  private void putLatin(byte[] text) {
    putWord((long) EIGHT_BYTES.get(text, 0) << TEXT_START | (long) text.length << TAG_BITS | LATIN);
    int last = text.length - Long.BYTES;
    int from = Long.BYTES - TEXT_START / Byte.SIZE;
    for (; from < last; from += Long.BYTES) {
      putWord((long) EIGHT_BYTES.get(text, from));
    }
    putWord((long) EIGHT_BYTES.get(text, last) >>> (from - last) * Byte.SIZE);
  }

  /** Returns every bit that some character has, which tells whether they all fitted. */
  @DontInline
  private int putCharacters(int tag, String text) {
    int width = widthOf(tag);
    long word = (long) text.length() << TAG_BITS | tag;
    int shift = TEXT_START;
    int seen = 0;
    for (int i = 0; i < text.length(); i++, shift += width) {
      if (shift == Long.SIZE) {
        putWord(word);
        word = 0;
        shift = 0;
      }
      char character = text.charAt(i);
      seen |= character;
      word |= (long) character << shift;
    }
    putWord(word);
    return seen;
  }

  private static int widthOf(int tag) {
    return tag == UNICODE ? Character.SIZE : Byte.SIZE;
  }

  // The rest is the sender's.

  public long takeWord() {
    return words[at++];
  }

  public byte[] takeBytes() {
    byte[] bytes = new byte[(int) takeWord()];
    unpack(bytes, bytes.length, 0);
    return bytes;
  }

  /** Takes the next value and writes it, with no allocation for a whole number or a plain text. */
  @Override
  public void writeTo(ByteWriter out) {
    int length = lengthOfNextLatin();
    if (nextIsWhole()) {
      Values.write(out, takeWhole());
    } else if (length >= 0) {
      latin = latin == null || latin.length < length ? new byte[length] : latin;
      unpack(latin, length, TEXT_START / Byte.SIZE);
      Values.write(out, latin, length);
    } else {
      Values.write(out, take());
    }
  }

  @Override
  public boolean nextIsWhole() {
    int tag = (int) words[at] & TAG_MASK;
    return tag == WHOLE || tag == WIDE;
  }

  @Override
  public long takeWhole() {
    long word = takeWord();
    return ((int) word & TAG_MASK) == WHOLE ? word >> TAG_BITS : takeWord();
  }

  @Override
  public int lengthOfNextLatin() {
    long word = words[at];
    return ((int) word & TAG_MASK) == LATIN ? lengthOf(word) : -1;
  }

  /** Takes so many bytes, which begin after the first few of the next word. */
  private void unpack(byte[] into, int length, int skipped) {
    int end = skipped + length;
    for (int i = skipped; i < end; i++) {
      into[i - skipped] = (byte) (words[at + (i >> 3)] >>> (i << 3));
    }
    at += (end + Long.BYTES - 1) / Long.BYTES;
  }

  /** Returns the next value, which may not be in its normal form. */
  public @Nullable Object take() {
    long word = takeWord();
    return switch ((int) word & TAG_MASK) {
      case WHOLE -> Long.valueOf(word >> TAG_BITS);
      case LATIN, UNICODE -> takeCharacters(word);
      case DECIMAL -> new BigDecimal(takeCharacters(word));
      case WIDE -> Long.valueOf(takeWord());
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(takeWord()));
      case FLOAT -> Float.valueOf((float) Double.longBitsToDouble(takeWord()));
      case UUID_BITS -> new UUID(takeWord(), takeWord());
      case CHAR -> Character.valueOf((char) (word >> TAG_BITS));
      case BOOLEAN -> Boolean.valueOf(word >> TAG_BITS != 0);
      case NULL -> null;
      case ELEMENTS -> takeElements(at + (int) (word >> TAG_BITS));
      default -> Values.UNREADABLE;
    };
  }

  private Elements takeElements(int end) {
    List<@Nullable Object> values = new ArrayList<>();
    while (at < end) {
      values.add(take());
    }
    return new Elements(values);
  }

  public void skip() {
    long word = takeWord();
    int tag = (int) word & TAG_MASK;
    at +=
        switch (tag) {
          case LATIN, UNICODE, DECIMAL ->
              (TEXT_START + lengthOf(word) * widthOf(tag) - 1) / Long.SIZE;
          case WIDE, DOUBLE, FLOAT -> 1;
          case UUID_BITS -> 2;
          case ELEMENTS -> (int) (word >> TAG_BITS);
          default -> 0;
        };
  }

  private static int lengthOf(long textWord) {
    return ((int) textWord & ((1 << TEXT_START) - 1)) >>> TAG_BITS;
  }

  private String takeCharacters(long first) {
    int width = widthOf((int) first & TAG_MASK);
    char[] text = new char[lengthOf(first)];
    long word = first;
    int shift = TEXT_START;
    for (int i = 0; i < text.length; i++, shift += width) {
      if (shift == Long.SIZE) {
        word = takeWord();
        shift = 0;
      }
      text[i] = (char) (word >>> shift & ((1 << width) - 1));
    }
    return new String(text);
  }
}

package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Values;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a batch's ids and fields, and stores each distinct one once. A value's source is {@link
 * #NEW_WHOLE}, {@link #NEW_OTHER}, or one more than the distance back to an equal value.
 *
 * <p>Ids in text mostly differ only in their digits, as {@code order-17} and UUIDs do. So a text is
 * stored as a template with holes, which the batch spells once, and half a byte for each hole.
 */
final class ValueWriter {
  /** The value is next among the wholes. */
  static final int NEW_WHOLE = 0;

  /** The value has a number among the templates: one of those below, or a known template's. */
  static final int NEW_OTHER = 1;

  /** Its bytes are as {@link Values} writes them. */
  static final int NO_TEMPLATE = 0;

  /** Its bytes are the same with holes in them, and then the digits. */
  static final int NEW_TEMPLATE = 1;

  /** The number of a batch's first template. A later use has only the digits. */
  static final int FIRST_TEMPLATE = 2;

  /** No text in UTF-8 has this byte. */
  static final byte HOLE = -1;

  static final String ALPHABET = "0123456789abcdef";

  /** A larger number is most likely a hash, and would widen the column. */
  private static final long WHOLE_MAX = (1L << 56) - 1;

  /** So many letters from a to f, with no digit among them, may still be part of a word. */
  private static final int LETTERS_MAX = 3;

  private static final int MOULDS = 32;
  private static final int FIRST_LETTER_SHIFT = Values.InWords.TEXT_START_BYTES * Byte.SIZE;

  /** A short text's tag and length. */
  private static final int TEXT_HEAD_BYTES = 2;

  /** By a text's byte: its value as a digit, or -1. */
  private static final byte[] DIGITS = new byte[256];

  static {
    for (int letter = 0; letter < DIGITS.length; letter++) {
      DIGITS[letter] = (byte) ALPHABET.indexOf(letter);
    }
  }

  private final Columns columns;
  private final WordTable lastOfWhole = new WordTable();
  private final Recent others = new Recent();
  private final Recent templates = new Recent();
  private final ByteWriter bytes = new ByteWriter();
  private final ByteWriter value = new ByteWriter();
  private final ByteWriter digits = new ByteWriter();
  private final ByteReader in = new ByteReader(new byte[0]);

  /** By a hash of a packed text, its place in {@link #packedTexts}. */
  private final WordTable packedByHash = new WordTable();

  /** For each: the place of its last use, and then its words. */
  private final Column packedTexts = new Column();

  /** By a text's length and first character. */
  private final Mould[] moulds = Stream.generate(Mould::new).limit(MOULDS).toArray(Mould[]::new);

  /** What the distinct values take that are neither in a column nor among the {@link #others}. */
  private int restBytes;

  /** Numbers the distinct runs of bytes that it is given. */
  private static final class Recent {
    final WordTable byHash = new WordTable();
    final ByteWriter all = new ByteWriter();

    /** For each run: where it begins, above the place of its last use. */
    final Column runs = new Column();

    /** Adds the run if it is new. Each run says its own length, so none begins with another. */
    int find(ByteWriter run) {
      byte[] given = run.bytes();
      int length = run.size();
      long hash = 0;
      for (int at = 0; at < length; at++) {
        hash = (hash << 7) + hash + given[at];
      }
      int known = byHash.get(hash);
      if (known != WordTable.ABSENT) {
        int from = (int) (runs.numbers[known] >>> Integer.SIZE);
        if (Arrays.equals(
            given, 0, length, all.bytes(), from, Math.min(all.size(), from + length))) {
          return known;
        }
      }
      byHash.put(hash, runs.count);
      runs.add((long) all.size() << Integer.SIZE);
      all.raw(run);
      return WordTable.ABSENT;
    }

    /** Returns the place of the use before this one. */
    int noteUse(int number, int place) {
      long old = runs.numbers[number];
      runs.numbers[number] = old >>> Integer.SIZE << Integer.SIZE | place;
      return (int) old;
    }

    void clear() {
      byHash.clear();
      all.clear();
      runs.count = 0;
    }
  }

  ValueWriter(Columns columns) {
    this.columns = columns;
  }

  /** What the distinct values that are no small whole numbers take, spelt out. */
  int otherBytes() {
    return others.all.size() + restBytes;
  }

  void add(long whole) {
    int place = columns.sources.count;
    int last = lastOfWhole.put(whole, place);
    if (last != WordTable.ABSENT) {
      columns.sources.add(place - last + 1L);
    } else if (whole >= 0 && whole <= WHOLE_MAX) {
      columns.sources.add(NEW_WHOLE);
      columns.wholes.add(whole);
    } else {
      columns.sources.add(NEW_OTHER);
      columns.templates.add(NO_TEMPLATE);
      int before = bytes.size();
      Values.write(bytes, whole);
      restBytes += bytes.size() - before;
    }
  }

  /** The value is normalized here. */
  void add(@Nullable Object raw) {
    if (!(raw instanceof Values.InWords packed)) {
      addAny(raw);
    } else if (packed.nextIsWhole()) {
      add(packed.takeWhole());
    } else {
      int length = packed.lengthOfNextLatin();
      if (length > 0 && length <= Mould.LENGTH_MAX) {
        addLatin(packed, length);
      } else {
        addAny(raw);
      }
    }
  }

  /** Most texts are ids, which repeat one of the batch's, or fit the template of one. */
  private void addLatin(Values.InWords packed, int length) {
    long[] words = packed.words;
    int at = packed.at;
    int count = Mould.wordsOf(length);
    int place = columns.sources.count;
    int last = noteUse(words, at, count, place);
    Mould mould =
        moulds[(7 * length + (int) (words[at] >>> FIRST_LETTER_SHIFT & 0xFF)) & MOULDS - 1];
    if (last != WordTable.ABSENT) {
      columns.sources.add(place - last + 1L);
    } else if (mould.template >= 0 && mould.takeDigits(words, at, count, bytes)) {
      columns.sources.add(NEW_OTHER);
      columns.templates.add((long) FIRST_TEMPLATE + mould.template);
      restBytes += TEXT_HEAD_BYTES + length;
    } else {
      int template = addAny(packed);
      if (template != WordTable.ABSENT) {
        mould.cast(template, words, at, length, value.bytes(), in.position(), value.size());
      }
    }
    packed.at = at + count;
  }

  /** Returns the place of the packed text's use before this one, if it finds one. */
  private int noteUse(long[] words, int at, int count, int place) {
    long hash = 0;
    for (int word = 0; word < count; word++) {
      hash = (hash >>> 29 ^ hash) * 0x9E3779B97F4A7C15L + words[at + word];
    }
    int known = packedByHash.putIfAbsent(hash, packedTexts.count);
    if (known == WordTable.ABSENT) {
      packedTexts.add(place);
      for (int word = 0; word < count; word++) {
        packedTexts.add(words[at + word]);
      }
      return WordTable.ABSENT;
    }
    long[] all = packedTexts.numbers;
    for (int word = 0; word < count; word++) {
      if (all[known + 1 + word] != words[at + word]) {
        return WordTable.ABSENT;
      }
    }
    int last = (int) all[known];
    all[known] = place;
    return last;
  }

  /** Returns the number of its template if it has just made holes in {@link #value}. */
  private int addAny(@Nullable Object raw) {
    value.clear();
    Values.write(value, raw);
    long whole = Values.readWhole(in.reset(value.bytes(), 0), -1);
    if (whole >= 0) {
      add(whole);
      return WordTable.ABSENT;
    }
    return addOther();
  }

  private int addOther() {
    int place = columns.sources.count;
    int known = others.find(value);
    if (known != WordTable.ABSENT) {
      columns.sources.add(place - others.noteUse(known, place) + 1L);
      return WordTable.ABSENT;
    }
    others.noteUse(others.runs.count - 1, place);
    columns.sources.add(NEW_OTHER);
    digits.clear();
    if (Values.enterText(in.reset(value.bytes(), 0)) >= 0) {
      makeHoles(value.bytes(), in.position(), value.size());
    }
    int template = digits.size() == 0 ? WordTable.ABSENT : templates.find(value);
    if (template == WordTable.ABSENT) {
      columns.templates.add(digits.size() == 0 ? NO_TEMPLATE : NEW_TEMPLATE);
      bytes.raw(value);
    } else {
      columns.templates.add((long) FIRST_TEMPLATE + template);
    }
    bytes.raw(digits);
    return template == WordTable.ABSENT && digits.size() > 0 ? templates.runs.count - 1 : template;
  }

  /** Moves each run of hexadecimal digits to {@link #digits}, the first into a byte's low half. */
  private void makeHoles(byte[] text, int from, int to) {
    int low = -1;
    for (int start = from; start < to; start++) {
      int end = start;
      boolean hasNumeral = false;
      for (; end < to && digit(text[end]) >= 0; end++) {
        hasNumeral |= text[end] <= '9';
      }
      for (int at = hasNumeral || end - start > LETTERS_MAX ? start : end; at < end; at++) {
        if (low < 0) {
          low = digit(text[at]);
        } else {
          digits.int8(low | digit(text[at]) << 4);
          low = -1;
        }
        text[at] = HOLE;
      }
      start = end;
    }
    if (low >= 0) {
      digits.int8(low);
    }
  }

  static int digit(byte letter) {
    return DIGITS[letter & 0xFF];
  }

  /** Writes what the columns do not hold, and forgets all values. */
  void finish(ByteWriter out) {
    out.raw(bytes);
    bytes.clear();
    restBytes = 0;
    lastOfWhole.clear();
    others.clear();
    templates.clear();
    packedByHash.clear();
    packedTexts.count = 0;
    for (Mould mould : moulds) {
      mould.template = -1;
    }
  }
}

package io.causeline.wire.batch;

import static io.causeline.wire.Values.InWords.TEXT_START_BYTES;

import io.causeline.wire.ByteWriter;

/**
 * One of a batch's templates, laid out as a {@code Values.InWords} text is. A further text that
 * fits it is then compared a word at a time, and only its digits are read one by one.
 */
final class Mould {
  private static final int WORDS_MAX = 8;
  static final int LENGTH_MAX = WORDS_MAX * Long.BYTES - TEXT_START_BYTES;

  /** The template's number in its batch, or -1 if this stands for none. */
  int template = -1;

  /** For each word: its bytes that are no holes, and a mask of those. */
  private final long[] fixed = new long[2 * WORDS_MAX];

  /** Counted from the first word's first byte. */
  private final byte[] holes = new byte[LENGTH_MAX];

  private int holeCount;

  static int wordsOf(int length) {
    return (TEXT_START_BYTES + length + Long.BYTES - 1) / Long.BYTES;
  }

  /**
   * Takes the shape of a text, unless a number or a text beyond ASCII could then fit.
   *
   * @param holed has the same text with its holes, from {@code from} to {@code to}
   */
  void cast(int number, long[] words, int at, int length, byte[] holed, int from, int to) {
    template = -1;
    if (to - from != length) {
      return;
    }
    for (int word = 0; word < wordsOf(length); word++) {
      fixed[2 * word] = words[at + word];
      fixed[2 * word + 1] = -1;
    }
    holeCount = 0;
    for (int i = 0; i < length; i++) {
      int place = TEXT_START_BYTES + i;
      if (holed[from + i] == ValueWriter.HOLE) {
        holes[holeCount++] = (byte) place;
        long others = ~(0xFFL << (place << 3));
        fixed[2 * (place >> 3)] &= others;
        fixed[2 * (place >> 3) + 1] &= others;
      } else if (i > 0 || holed[from] != '-') {
        template = number;
      }
    }
  }

  /** Writes the digits of a text, the first into a byte's low half, if it fits. */
  boolean takeDigits(long[] words, int at, int count, ByteWriter out) {
    // The first word has the length, so a text of another one stops here.
    for (int word = 0; word < count; word++) {
      if ((words[at + word] & fixed[2 * word + 1]) != fixed[2 * word]) {
        return false;
      }
    }
    byte[] into = out.room((holeCount + 1) / 2);
    int end = out.size();
    int all = 0;
    for (int hole = 0; hole < holeCount; hole += 2) {
      int low = digitAt(words, at, holes[hole]);
      int high = hole + 1 < holeCount ? digitAt(words, at, holes[hole + 1]) : 0;
      all |= low | high;
      into[end++] = (byte) (low | high << 4);
    }
    out.skip(all < 0 ? 0 : end - out.size());
    return all >= 0;
  }

  private static int digitAt(long[] words, int at, int place) {
    return ValueWriter.digit((byte) (words[at + (place >> 3)] >>> (place << 3)));
  }
}

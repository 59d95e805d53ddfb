package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import io.causeline.wire.WireException;
import java.util.Arrays;

/** A text with holes for hexadecimal digits, as {@link ValueWriter} makes it. */
final class Template {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final int CODED_TOGETHER = 4;

  /** As {@link Values} writes a text, and then a spare word. */
  private final byte[] bytes;

  private final int length;
  private final int firstLetter;

  /** For each run of up to eight holes, its place and its length. */
  private final int[] runs;

  private final int holes;

  /** Whether it is ASCII, and no number whatever its digits are. */
  private final boolean isPlain;

  /** Where the texts begin that have no code yet. */
  private final int[] uncoded = new int[CODED_TOGETHER];

  private final long[] codes = new long[CODED_TOGETHER];
  private int uncodedCount;

  /** Takes a text that ends where the reader is. */
  Template(ByteReader in, int from, int letters) {
    length = in.position() - from;
    firstLetter = length - letters;
    bytes = Arrays.copyOfRange(in.bytes(), from, in.position() + Long.BYTES);
    Column found = new Column();
    int count = 0;
    boolean isAscii = true;
    boolean isText = false;
    for (int at = firstLetter; at < length; ) {
      int start = at;
      while (at < Math.min(length, start + Long.BYTES) && bytes[at] == ValueWriter.HOLE) {
        at++;
      }
      if (at > start) {
        found.add(start);
        found.add((long) at - start);
        count += at - start;
      } else {
        isAscii &= bytes[at] >= 0;
        isText |= bytes[at] == '-' ? at > firstLetter : bytes[at] < '0' || bytes[at] > '9';
        at++;
      }
    }
    runs = new int[found.count];
    Arrays.setAll(runs, at -> (int) found.numbers[at]);
    holes = count;
    isPlain = isAscii && isText;
  }

  /**
   * Reads digits, and appends the text that has them. Its {@link Keys#code} follows it once {@link
   * #finish} has been called.
   */
  void fill(ByteReader in, ByteWriter out) {
    int digit = 2 * in.position();
    in.skip((holes + 1) / 2);
    if (in.remaining() < Column.SLACK) {
      throw new WireException("input ends too early");
    }
    int start = out.size();
    byte[] text = out.raw(bytes, 0, length).int64(0).bytes();
    for (int run = 0; run < runs.length; run += 2) {
      long digits = (long) ByteReader.WORDS.get(in.bytes(), digit >>> 1) >>> (4 * (digit & 1));
      long mask = -1L >>> (Long.SIZE - Byte.SIZE * runs[run + 1]);
      long around = (long) ByteReader.WORDS.get(bytes, runs[run]);
      ByteReader.WORDS.set(text, start + runs[run], (spell(digits) & mask) | (around & ~mask));
      digit += runs[run + 1];
    }
    if (!isPlain) {
      setCode(text, start, Values.readCode(new ByteReader(text).reset(text, start)));
      return;
    }
    uncoded[uncodedCount++] = start;
    if (uncodedCount == CODED_TOGETHER) {
      finish(text);
    }
  }

  void finish(byte[] texts) {
    if (uncodedCount > 0) {
      for (int at = 0; at < CODED_TOGETHER; at++) {
        codes[at] = uncoded[at < uncodedCount ? at : 0] + (long) firstLetter;
      }
      Keys.codesOfAscii(texts, codes, length - firstLetter);
    }
    while (uncodedCount > 0) {
      uncodedCount--;
      setCode(texts, uncoded[uncodedCount], codes[uncodedCount]);
    }
  }

  private void setCode(byte[] texts, int start, long code) {
    ByteReader.WORDS.set(texts, start + length, Long.reverseBytes(code));
  }

  /** Turns the eight lowest digits into their letters, all at once. */
  private static long spell(long digits) {
    long spread = (digits & 0xFFFFL) | (digits & 0xFFFF_0000L) << 16;
    spread = (spread | spread << 8) & 0x00FF_00FF_00FF_00FFL;
    spread = (spread | spread << 4) & (15 * EACH_BYTE);
    long aboveNine = ((spread + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return spread + '0' * EACH_BYTE + aboveNine * ('a' - '0' - 10);
  }
}

package io.causeline.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hash of keys that all nodes and monitors share. Gaps name its partitions, so it is fixed.
 * Anybody can make two texts share it, so where that matters, {@link SecretCodes} tell them apart.
 */
public final class Keys {
  public static final int PARTITIONS = 60;

  /** The code of {@link Values#UNREADABLE}. */
  public static final long UNREADABLE = 0x2545F4914F6CDD1DL;

  private Keys() {}

  /** Whole numbers never collide with each other. */
  public static long code(long whole) {
    return mix(whole + 0x9E3779B97F4A7C15L);
  }

  /** A 64-bit code of a value in its normal form. */
  public static long code(@Nullable Object value) {
    if (value instanceof Long whole) {
      return code(whole.longValue());
    } else if (Values.UNREADABLE.equals(value)) {
      return UNREADABLE;
    }
    String text = String.valueOf(value);
    long start = value instanceof String || Values.isDigits(value) ? 1 : 2;
    return codeOfLetters(text, Texts.lengthInCode(text), start);
  }

  /** Whether two values have one code because they are one value, and not by a collision. */
  public static boolean areAlike(@Nullable Object one, @Nullable Object other) {
    return code(one) == code(other) && Texts.areAlike(String.valueOf(one), String.valueOf(other));
  }

  static long codeOfLetters(String text, int length, long start) {
    long hash = start;
    for (int i = 0; i < length; i++) {
      hash = withLetter(hash, text.charAt(i), i);
    }
    return mix(hash);
  }

  /** The code of the text with these characters. */
  public static long codeOfAscii(byte[] bytes, int from, int length) {
    long hash = 1;
    for (int i = 0; i < length; i++) {
      hash = withLetter(hash, bytes[from + i], i);
    }
    return mix(hash);
  }

  /**
   * As {@link #codeOfAscii} for four texts of one length, whose starts are replaced by their codes.
   * Each letter waits for the one before, so four texts take little longer than one.
   */
  public static void codesOfAscii(byte[] bytes, long[] texts, int length) {
    int first = (int) texts[0];
    int second = (int) texts[1];
    int third = (int) texts[2];
    int fourth = (int) texts[3];
    long ofFirst = 1;
    long ofSecond = 1;
    long ofThird = 1;
    long ofFourth = 1;
    for (int i = 0; i < length; i++) {
      ofFirst = withLetter(ofFirst, bytes[first + i], i);
      ofSecond = withLetter(ofSecond, bytes[second + i], i);
      ofThird = withLetter(ofThird, bytes[third + i], i);
      ofFourth = withLetter(ofFourth, bytes[fourth + i], i);
    }
    texts[0] = mix(ofFirst);
    texts[1] = mix(ofSecond);
    texts[2] = mix(ofThird);
    texts[3] = mix(ofFourth);
  }

  private static long withLetter(long hash, int letter, int place) {
    return (Long.rotateLeft(hash, 23) ^ letter) * 0x9E3779B97F4A7C15L + place;
  }

  /** Adds the next value's code to a key's hash, which starts at 0. */
  public static long combine(long hash, long code) {
    return mix(hash * 31 + code);
  }

  public static int partition(long hash) {
    return (int) ((hash >>> 32) * PARTITIONS >>> 32);
  }

  /** The partition of a key. An empty key goes by its rule's name. */
  public static int partition(String rule, List<@Nullable Object> key) {
    long hash = key.isEmpty() ? code(rule) : 0;
    for (Object value : key) {
      hash = combine(hash, code(value));
    }
    return partition(hash);
  }

  private static long mix(long bits) {
    long mixed = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 31;
  }
}

package io.causeline.wire;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The normal form of text. A text that is too long, or that UTF-8 cannot hold because it has half
 * of a surrogate pair, is abridged to its beginning and two hashes of the whole. The first is its
 * {@link Keys#code}, and the second one that nobody can make equal. So it still joins exactly, and
 * every normal text can be sent, stored and shown as it is.
 */
public final class Texts {
  private static final int CODE_POINTS_KEPT = Values.TEXT_MAX / 4;
  private static final int DIGEST_BYTES = 16;
  private static final char REPLACEMENT = '\uFFFD';

  /** Its first group is the part that is as it was. */
  private static final Pattern ABRIDGED =
      Pattern.compile(
          "(?s)([^\uFFFD]{"
              + CODE_POINTS_KEPT
              + "}|[^\uFFFD]*(?=\uFFFD))(\uFFFD.*)?…[0-9a-f]{8,16}(/[0-9a-f]{32})?");

  private Texts() {}

  static String normalize(String text) {
    return text.length() <= Values.TEXT_MAX && isWellFormed(text) ? text : abridge(text);
  }

  /** The sign of the order of two normal texts. Empty if it rests on what was left out. */
  public static OptionalInt compare(String one, String other) {
    int known = Math.min(knownLength(one), knownLength(other));
    int sign = Integer.signum(one.compareTo(other));
    return sign != 0 && one.regionMatches(0, other, 0, known)
        ? OptionalInt.empty()
        : OptionalInt.of(sign);
  }

  private static int knownLength(String text) {
    Matcher abridged = text.indexOf('…') < 0 ? null : ABRIDGED.matcher(text);
    return abridged != null && abridged.matches() ? abridged.end(1) : Integer.MAX_VALUE;
  }

  private static boolean isWellFormed(String text) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (isHalf(point)) {
        return false;
      }
      at += Character.charCount(point);
    }
    return true;
  }

  private static boolean isHalf(int point) {
    return point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE;
  }

  private static String abridge(String text) {
    StringBuilder kept = new StringBuilder();
    for (int count = 0; count < CODE_POINTS_KEPT && kept.length() < text.length(); count++) {
      int point = text.codePointAt(kept.length());
      kept.appendCodePoint(isHalf(point) ? REPLACEMENT : point);
    }
    kept.append('…').append(Long.toHexString(Keys.codeOfLetters(text, text.length(), 1)));
    return kept.append('/')
        .append(HexFormat.of().formatHex(sha256(text), 0, DIGEST_BYTES))
        .toString();
  }

  /** It is of the UTF-16 units, since UTF-8 would make all halves of pairs one sign. */
  public static byte[] sha256(String text) {
    ByteBuffer units = ByteBuffer.allocate(Character.BYTES * text.length());
    units.asCharBuffer().put(text);
    try {
      return MessageDigest.getInstance("SHA-256").digest(units.array());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM has no SHA-256", e);
    }
  }

  /** Whether two normal texts are one. An abridged text in an old archive has no second hash. */
  static boolean areAlike(String one, String other) {
    return one.equals(other)
        || one.substring(0, lengthInCode(one)).equals(other)
        || other.substring(0, lengthInCode(other)).equals(one);
  }

  /**
   * How much of a normal text its {@link Keys#code} is made from. Stored codes are of abridged
   * texts that had no second hash, so that is left out.
   */
  static int lengthInCode(String text) {
    int slash = text.length() - 2 * DIGEST_BYTES - 1;
    return slash > 0 && text.charAt(slash) == '/' && text.lastIndexOf('…', slash) >= 0
        ? slash
        : text.length();
  }
}

package io.causeline.wire;

import org.jspecify.annotations.Nullable;

/**
 * Codes of values that nobody can make equal without a secret, as anybody can with {@link
 * Keys#code}. A code is a polynomial of the value's bytes at a secret point, modulo a prime. So two
 * values of n bytes share one with a chance of about n in 2^64, however they were chosen. The codes
 * give the secret away, and must stay among the monitors and agents.
 */
public final class SecretCodes {
  private static final long PRIME = (1L << 61) - 1;
  private static final int STEP_BYTES = 7;

  /** A polynomial begins with its value's length, and none is as long as this. */
  private static final long WHOLE = 1L << 40;

  private final long point;
  private final long pointOfKeys;

  public SecretCodes(long secret) {
    point = Long.remainderUnsigned(Keys.code(secret), PRIME);
    pointOfKeys = Long.remainderUnsigned(Keys.code(~secret), PRIME);
  }

  /** For a value in its normal form. */
  public long of(@Nullable Object value) {
    if (value instanceof Long whole) {
      return ofWhole(whole);
    }
    ByteWriter out = new ByteWriter();
    Values.write(out, value);
    return of(out.bytes(), 0, out.size());
  }

  public long ofWhole(long whole) {
    return step(step(WHOLE, point, whole >>> Integer.SIZE), point, whole & 0xFFFFFFFFL);
  }

  /** For a value that is no whole number, as {@link Values} writes it. */
  public long of(byte[] bytes, int from, int to) {
    long code = (long) to - from;
    int at = from;
    for (; to - at > STEP_BYTES; at += STEP_BYTES) {
      code = step(code, point, (long) ByteReader.WORDS.get(bytes, at) << Byte.SIZE >>> Byte.SIZE);
    }
    long rest = 0;
    for (; at < to; at++) {
      rest = rest << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return step(code, point, rest);
  }

  /** Adds the next value's code to that of a key, which starts at 0. */
  public long combine(long ofKey, long code) {
    return step(ofKey + code, pointOfKeys, 0);
  }

  /** A key's hash with a secret lower half. The upper half decides its partition, and stays. */
  public static long guard(long keyHash, long ofKey) {
    return (keyHash & 0xFFFFFFFF00000000L) | Keys.code(ofKey) >>> Integer.SIZE;
  }

  /** {@code code * factor + added} modulo the prime. The code may have 62 bits, and the rest 61. */
  private static long step(long code, long factor, long added) {
    long low = code * factor;
    long sum = (low & PRIME) + (low >>> 61 | Math.multiplyHigh(code, factor) << 3) + added;
    long folded = (sum & PRIME) + (sum >>> 61);
    return folded >= PRIME ? folded - PRIME : folded;
  }
}

package io.causeline.engine.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The fingerprints of the actors that have stepped in one slice. Few are watched, so a filter that
 * rules those out costs far less to make than a set of them all.
 */
public final class SteppedActors {
  private final long[] pairs;

  /** A fingerprint sets two bits of one word. */
  private final long[] filter;

  /** Takes them as an outline has them, two to a word. */
  public SteppedActors(long[] pairs) {
    this.pairs = pairs;
    filter = new long[HashCommon.nextPowerOfTwo(pairs.length / 2 + 1)];
    for (int at = 0; at < count(); at++) {
      filter[wordOf(fingerprint(at))] |= bitsOf(fingerprint(at));
    }
  }

  int count() {
    return 2 * pairs.length;
  }

  int fingerprint(int at) {
    return (int) (pairs[at >> 1] >>> ((at & 1) * Integer.SIZE));
  }

  /** The next fingerprint whose low six bits are in a set, or else the {@link #count}. */
  int next(int from, long lowBits) {
    int at = from;
    while (at < count() && (lowBits >>> (fingerprint(at) & 63) & 1) == 0) {
      at++;
    }
    return at;
  }

  boolean mayHave(int fingerprint) {
    return (filter[wordOf(fingerprint)] & bitsOf(fingerprint)) == bitsOf(fingerprint);
  }

  private int wordOf(int fingerprint) {
    return (fingerprint >>> 12) & (filter.length - 1);
  }

  private static long bitsOf(int fingerprint) {
    return (1L << (fingerprint & 63)) | (1L << ((fingerprint >>> 6) & 63));
  }
}

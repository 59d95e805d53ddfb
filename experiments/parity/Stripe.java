package io.causeline.engine.slice;

import java.util.Arrays;
import java.util.List;

/**
 * Three owners' volumes and two sums of them, on five disks. The first sum is the exclusive or. The
 * second weighs the volumes by 1, 2 and 4 in the field of 256 elements, so any two disks may go.
 */
final class Stripe {
  static final int OWNERS = 3;
  static final int DISKS = 5;

  private static final int PLAIN_SUM = 3;
  private static final int WEIGHTED_SUM = 4;

  private final byte[][] disks = new byte[DISKS][];

  Stripe(List<byte[]> volumes) {
    int length = volumes.stream().mapToInt(volume -> volume.length).max().orElseThrow();
    Arrays.setAll(
        disks, disk -> disk < OWNERS ? Arrays.copyOf(volumes.get(disk), length) : new byte[length]);
  }

  void sum() {
    byte[] a = disks[0];
    byte[] b = disks[1];
    byte[] c = disks[2];
    byte[] plain = disks[PLAIN_SUM];
    byte[] weighted = disks[WEIGHTED_SUM];
    for (int at = 0; at < a.length; at++) {
      plain[at] = (byte) (a[at] ^ b[at] ^ c[at]);
      weighted[at] = (byte) (a[at] ^ twice((byte) (b[at] ^ twice(c[at]))));
    }
  }

  long bytesOfSums() {
    return 2L * disks[PLAIN_SUM].length;
  }

  /** Works out a part of a lost owner's volume. It reads neither that disk nor the other. */
  void mend(int owner, int alsoLost, int offset, byte[] into, int length) {
    byte[][] left = disks.clone();
    left[owner] = null;
    left[alsoLost] = null;
    int factor = inverse(1 << owner ^ (alsoLost < OWNERS ? 1 << alsoLost : 0));
    for (int at = offset; at < offset + length; at++) {
      byte plain = alsoLost == PLAIN_SUM ? 0 : left[PLAIN_SUM][at];
      byte weighted = alsoLost == WEIGHTED_SUM ? 0 : left[WEIGHTED_SUM][at];
      for (int other = 0; other < OWNERS; other++) {
        if (left[other] != null) {
          plain ^= left[other][at];
          weighted ^= times(left[other][at], 1 << other);
        }
      }
      weighted ^= alsoLost < OWNERS ? times(plain, 1 << alsoLost) : 0;
      into[at - offset] = alsoLost == WEIGHTED_SUM ? plain : times(weighted, factor);
    }
  }

  private static byte twice(byte value) {
    return (byte) (value << 1 ^ value >> 7 & 0x1D);
  }

  private static byte times(byte value, int factor) {
    byte product = 0;
    byte power = value;
    for (int bits = factor; bits != 0; bits >>>= 1, power = twice(power)) {
      product ^= (byte) (power & -(bits & 1));
    }
    return product;
  }

  private static int inverse(int value) {
    int candidate = 1;
    while (times((byte) value, candidate) != 1) {
      candidate++;
    }
    return candidate;
  }
}

package io.causeline.simulator;

import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.workload.TextIds;
import io.causeline.workload.World;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one copy of a recorded run differs from it: in its nodes, its ids and its time.
 *
 * <p>An id becomes a UUID that looks random, and from which the id can be worked out again. Its
 * last digits are chosen so that its partition is the id's, turned by the copy's number. So a gap's
 * key ranges can be translated too, and the copies of a hot key fall in different partitions.
 *
 * @param number from 0
 * @param nodes how many the recorded run has
 */
public record Copy(int number, int nodes) {
  /** Copies are up to so many slices apart, so that they do not run in step. */
  private static final int SHIFTS = 20;

  private static final String ID_PREFIX = TextIds.of(0).substring(0, TextIds.of(0).length() - 1);
  private static final Pattern ID = Pattern.compile(ID_PREFIX + "-?\\d+");
  private static final int UUID_LENGTH = 36;
  private static final long VERSION_BITS = 0xF000;
  private static final long VERSION_4 = 0x4000;
  private static final int CHOSEN_DIGITS = 4;
  private static final int ROUNDS = 3;

  /** By how much its times are later than the recorded ones. */
  public long shiftMicros() {
    return number % SHIFTS * Slices.MICROS;
  }

  /** The number on the copies' tape of a recorded node. Both count from 0. */
  int node(int recorded) {
    return number * nodes + recorded;
  }

  /** The name under which a recorded node is played. */
  public String nodeName(int recorded) {
    return Node.name(node(recorded));
  }

  /** The recorded keys that are in this partition in the copy are in that one. */
  public int recordedPartition(int partition) {
    return Math.floorMod(partition - number, Keys.PARTITIONS);
  }

  /** A code that must differ between copies, such as that of a persistence id. 0 is none. */
  long code(long recorded) {
    return recorded == 0 ? 0 : recorded ^ World.mix(number + 1L) >>> 16;
  }

  /** Replaces each recorded id in a text, such as an actor's path. */
  String withIds(String text) {
    return ID.matcher(text).replaceAll(recorded -> id(recorded.group()));
  }

  /** The UUID that stands for a recorded id. */
  public String id(String recorded) {
    long bits = scrambled(TextIds.number(recorded), true);
    long high = bits & ~VERSION_BITS | VERSION_4;
    long low = lowHalf(bits);
    byte[] text = new UUID(high, low).toString().getBytes(StandardCharsets.US_ASCII);
    int wanted = partitionOf(recorded);
    for (long tail = low; ; tail++) {
      for (int digit = 0; digit < CHOSEN_DIGITS; digit++) {
        text[UUID_LENGTH - 1 - digit] =
            (byte) HexFormat.of().toLowHexDigit((int) tail >> 4 * digit);
      }
      String id = new String(text, StandardCharsets.US_ASCII);
      if (recordedPartition(partitionOf(id)) == wanted) {
        return id;
      }
    }
  }

  /** The recorded id that a UUID stands for; null if it is none of this copy's. */
  public @Nullable String recordedId(String id) {
    UUID uuid = UUID.fromString(id);
    long bits =
        uuid.getMostSignificantBits() & ~VERSION_BITS
            | uuid.getLeastSignificantBits() >>> 44 & VERSION_BITS;
    // This turns nearly all of other copies away, with no search for digits.
    if ((uuid.getLeastSignificantBits() ^ lowHalf(bits)) >>> 4 * CHOSEN_DIGITS != 0) {
      return null;
    }
    String recorded = TextIds.of(scrambled(bits, false));
    return id(recorded).equals(id) ? recorded : null;
  }

  /** The four bits that make way for the version go below the variant. */
  private long lowHalf(long bits) {
    return Long.MIN_VALUE | (bits & VERSION_BITS) << 44 | World.mix(bits + number) >>> 8;
  }

  private static int partitionOf(String id) {
    return Keys.partition(Keys.combine(0, Keys.code(id)));
  }

  /** A Feistel network, which is undone by its rounds in the other order. */
  private long scrambled(long bits, boolean forward) {
    int left = (int) (bits >>> 32);
    int right = (int) bits;
    for (int step = 0; step < ROUNDS; step++) {
      long key = (long) number * ROUNDS + (forward ? step : ROUNDS - 1 - step);
      int mixed = left ^ (int) World.mix(key + 1 << 32 | Integer.toUnsignedLong(right));
      left = right;
      right = mixed;
    }
    return (long) right << 32 | Integer.toUnsignedLong(left);
  }
}

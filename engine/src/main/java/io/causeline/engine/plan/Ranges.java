package io.causeline.engine.plan;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routes that each value of one subject rules out. All constants that it is compared with
 * divide the numbers into ranges: below the first, the first itself, between it and the second, and
 * so on. A demand has one outcome for a whole range.
 */
final class Ranges {
  private static final BigDecimal LEAST = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal GREATEST = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final BigDecimal HALF = new BigDecimal("0.5");

  /** The routes that make a demand of the subject, as bits. */
  final long[] demanding;

  private final Subject subject;
  private final BigDecimal[] constants;
  private final long[][] ruledOut;

  /** For each range that 64 bits reach, the least whole number that is not below it. */
  private final long[] firstWholes;

  /** The demands are by their route's number. */
  Ranges(Subject subject, Map<Integer, List<Demand>> demands, int words) {
    this.subject = subject;
    constants =
        demands.values().stream()
            .flatMap(List::stream)
            .flatMap(demand -> demand.constants().stream())
            .map(BigDecimal::stripTrailingZeros)
            .distinct()
            .sorted()
            .toArray(BigDecimal[]::new);
    demanding = bits(demands.keySet().stream().mapToInt(route -> route), words);
    ruledOut = new long[2 * constants.length + 1][];
    Arrays.setAll(ruledOut, range -> bits(failing(demands, sampleOf(range)), words));
    firstWholes =
        IntStream.range(0, ruledOut.length)
            .mapToObj(range -> firstWholeOf(range).max(LEAST))
            .filter(first -> first.compareTo(GREATEST) <= 0)
            .mapToLong(BigDecimal::longValueExact)
            .toArray();
  }

  /** The routes that a record cannot match, as bits. Null if its subject is no plain number. */
  long @Nullable [] ruledOutBy(RecordValues values) {
    long whole = subject.of(values);
    if (whole == RecordValues.NOT_WHOLE) {
      return ruledOutByFraction(values);
    }
    int range = 0;
    for (int left = firstWholes.length; left > 1; left -= left / 2) {
      range += firstWholes[range + left / 2] <= whole ? left / 2 : 0;
    }
    return ruledOut[range];
  }

  private long @Nullable [] ruledOutByFraction(RecordValues values) {
    if (subject instanceof Subject.Value it && values.get(it.place()) instanceof BigDecimal value) {
      int found = Arrays.binarySearch(constants, value);
      return ruledOut[found >= 0 ? 2 * found + 1 : 2 * ~found];
    }
    return null;
  }

  static long[] bits(IntStream routes, int words) {
    BitSet bits = new BitSet();
    routes.forEach(bits::set);
    return Arrays.copyOf(bits.toLongArray(), words);
  }

  private static IntStream failing(Map<Integer, List<Demand>> demands, BigDecimal value) {
    return demands.entrySet().stream()
        .filter(own -> !own.getValue().stream().allMatch(demand -> demand.isMetBy(value)))
        .mapToInt(Map.Entry::getKey);
  }

  private BigDecimal sampleOf(int range) {
    if (range == 0) {
      return constants[0].subtract(BigDecimal.ONE);
    } else if (range == 2 * constants.length) {
      return constants[range / 2 - 1].add(BigDecimal.ONE);
    }
    return constants[(range - 1) / 2].add(constants[range / 2]).multiply(HALF);
  }

  private BigDecimal firstWholeOf(int range) {
    if (range == 0) {
      return LEAST;
    }
    BigDecimal from = constants[(range - 1) / 2];
    return range % 2 == 1
        ? from.setScale(0, RoundingMode.CEILING)
        : from.setScale(0, RoundingMode.FLOOR).add(BigDecimal.ONE);
  }
}

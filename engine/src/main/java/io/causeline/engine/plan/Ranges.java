package io.causeline.engine.plan;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final long[] @Nullable [] ruledOut;

  /** For each range that 64 bits reach, the least whole number that is not below it. */
  private final long[] firstWholes;

  /** {@code demands} has the routes that make each list of demands. */
  Ranges(Subject subject, Map<List<Demand>, BitSet> demands, long[] demanding, RouteSets sets) {
    this.subject = subject;
    this.demanding = demanding;
    constants = constantsOf(demands.keySet().stream().flatMap(List::stream));
    Map<Integer, List<BitSet>> changes = new HashMap<>();
    demands.forEach((own, routes) -> addChanges(own, routes, changes));
    ruledOut = new long[2 * constants.length + 1][];
    BitSet failing = new BitSet();
    for (int range = 0; range < ruledOut.length; range++) {
      changes.getOrDefault(range, List.of()).forEach(failing::xor);
      ruledOut[range] = sets.of(failing);
    }
    firstWholes =
        IntStream.range(0, ruledOut.length)
            .mapToObj(range -> firstWholeOf(range).max(LEAST))
            .filter(first -> first.compareTo(GREATEST) <= 0)
            .mapToLong(BigDecimal::longValueExact)
            .toArray();
  }

  /**
   * The routes that a record cannot match, as bits. Null if its subject is no plain number, or if
   * there was no room for the set.
   */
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

  private static BigDecimal[] constantsOf(Stream<Demand> demands) {
    return demands
        .flatMap(demand -> demand.constants().stream())
        .map(BigDecimal::stripTrailingZeros)
        .distinct()
        .sorted()
        .toArray(BigDecimal[]::new);
  }

  /**
   * Notes the ranges at which some routes begin or cease to fail. That happens only at their own
   * constants, so the cost does not grow with those of other rules.
   */
  private void addChanges(List<Demand> demands, BitSet routes, Map<Integer, List<BitSet>> changes) {
    BigDecimal[] own = constantsOf(demands.stream());
    boolean wereMet = true;
    for (int range = 0; range <= 2 * own.length; range++) {
      BigDecimal sample = sampleOf(own, range);
      if (demands.stream().allMatch(demand -> demand.isMetBy(sample)) != wereMet) {
        wereMet = !wereMet;
        int first =
            range == 0
                ? 0
                : 2 * Arrays.binarySearch(constants, own[(range - 1) / 2]) + 2 - range % 2;
        changes.computeIfAbsent(first, none -> new ArrayList<>()).add(routes);
      }
    }
  }

  private static BigDecimal sampleOf(BigDecimal[] constants, int range) {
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

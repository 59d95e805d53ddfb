package io.causeline.conformance;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded choices. */
final class Dice {
  private final SplittableRandom random;

  /** Each {@code purpose} gets a stream of its own, so that shrinking one leaves the rest alone. */
  Dice(long seed, String purpose) {
    random = new SplittableRandom(seed * 1_000_003 + purpose.hashCode()).split();
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  String pick(String... choices) {
    return pick(List.of(choices));
  }

  int pick(int... choices) {
    return choices[below(choices.length)];
  }
}

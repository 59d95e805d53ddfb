package io.causeline.monitor.sim;

import java.util.SplittableRandom;

/** Seeded chance. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** From {@code least} up to but not including {@code most}. */
  long between(long least, long most) {
    return random.nextLong(least, most);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }
}

package io.causeline.monitor.sim;

import java.util.SplittableRandom;

/** Seeded chance. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** From {@code least} up to but not including {@code most}. */
  public long between(long least, long most) {
    return random.nextLong(least, most);
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }
}

package io.causeline.engine.owner;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The things that a pass keeps on the heap, and how each is given up. They share one allowance. */
enum HeapUse {
  KEYS(1, pass -> pass.rows.size(), Pass::makeRoom),
  LIVING_ENTITIES(2 / 3.0, pass -> pass.residences.size(), pass -> pass.residences.forget()),
  ENDED_HISTORIES(
      1 / 3.0, pass -> pass.scope.ended.size(), pass -> pass.scope.ended.forgetOldest());

  /** What one takes, as a part of what a key does. */
  private final double weight;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final ToIntFunction<Pass> count;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Consumer<Pass> giveUp;

  HeapUse(double weight, ToIntFunction<Pass> count, Consumer<Pass> giveUp) {
    this.weight = weight;
    this.count = count;
    this.giveUp = giveUp;
  }

  /** Past the allowance, the use that takes the most is cut back, where it is largest. */
  static void bound(List<Pass> all, long keysMax) {
    double excess = inAll(all) - keysMax;
    if (excess <= 0) {
      return;
    }
    HeapUse most =
        Stream.of(values()).max(Comparator.comparingDouble(use -> use.of(all))).orElseThrow();
    for (Pass pass : all.stream().sorted(Comparator.comparingDouble(it -> -most.of(it))).toList()) {
      if (excess > 0) {
        // Keys go only with the next slice, and then half of them do.
        excess -= most.of(pass) / 2;
        most.giveUp.accept(pass);
      }
    }
  }

  /** What the passes take together, counted in keys. */
  static double inAll(List<Pass> all) {
    double sum = 0;
    for (HeapUse use : values()) {
      sum += use.of(all);
    }
    return sum;
  }

  private double of(Pass pass) {
    return weight * count.applyAsInt(pass);
  }

  private double of(List<Pass> all) {
    double sum = 0;
    for (Pass pass : all) {
      sum += of(pass);
    }
    return sum;
  }
}

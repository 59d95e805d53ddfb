package io.causeline.bench.mirror;

/** About 8 µs of arithmetic. To spin on the clock instead would keep the agent's clock warm. */
final class Work {
  private static final int ROUNDS = 5000;

  private long state = 1;

  void perform(long input) {
    long mixed = state + input;
    for (int round = 0; round < ROUNDS; round++) {
      mixed ^= mixed << 13;
      mixed ^= mixed >>> 7;
      mixed ^= mixed << 17;
    }
    state = mixed;
  }
}

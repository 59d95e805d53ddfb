package io.causeline.simulator;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Complains of the processes that a worker waits for, once none has answered for long. */
final class Stall {
  private static final long LIMIT_NANOS = Duration.ofSeconds(20).toNanos();

  private final Consumer<List<Integer>> complain;
  private List<Integer> awaited = List.of();
  private long sinceNanos;

  Stall(Consumer<List<Integer>> complain) {
    this.complain = complain;
  }

  void note(List<Integer> unanswered, long nanos) {
    if (!unanswered.equals(awaited)) {
      awaited = unanswered;
      sinceNanos = nanos;
    } else if (!awaited.isEmpty() && nanos - sinceNanos > LIMIT_NANOS) {
      sinceNanos = nanos;
      complain.accept(awaited);
    }
  }
}

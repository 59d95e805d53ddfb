package io.causeline.engine.owner;

import io.causeline.engine.gap.Unchecked;
import io.causeline.report.Gap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The gaps that one partition is about to state as checked late. A late pass can take the first
 * one's place while some of its keys still wait for answers, and their reports must come first.
 */
final class CheckedGaps {
  /** {@code left} has the triggers that have ended as unchecked since. */
  private record Batch(List<Gap> gaps, long through, UncheckedTimes left) {}

  private final Queue<Batch> batches = new ArrayDeque<>(0);

  /** They wait until all that was settled by {@code through} has its verdict. */
  void add(List<Gap> gaps, long through) {
    batches.add(new Batch(gaps, through, new UncheckedTimes()));
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Takes a trigger that gets no new gap, because an old one stands for it. */
  void noteLeft(Unchecked trigger) {
    batches.forEach(batch -> batch.left.add(trigger));
  }

  void moveDueTo(List<Gap> stated, Pass pass) {
    int partition = pass.scope.partition;
    while (!batches.isEmpty()
        && Math.min(pass.judgedThrough(), pass.vouchesThrough()) >= batches.element().through) {
      Batch batch = batches.remove();
      for (Gap gap : batch.gaps) {
        long before = gap.checkedLate().getOrDefault(partition, 0L);
        stated.add(gap.checkedLateIn(partition, before + batch.left.under(gap)));
      }
    }
  }
}

package io.causeline.engine.owner;

import io.causeline.engine.owner.late.LackGaps;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * The gaps that one partition's late passes have gone through. A late pass can take the first one's
 * place while some of its keys still wait for answers, and their reports must come first.
 */
final class CheckedGaps {
  private static final int DONE_MAX = 2 * LackGaps.KEPT_MAX;

  private record Batch(List<Gap> gaps, long through, long latestEnd) {}

  private final Queue<Batch> batches = new ArrayDeque<>(0);

  /** The ids of the latest gaps that were due. The ledger may hold them wider, or they may grow. */
  private final Set<String> done = new LinkedHashSet<>(0);

  /** These closed gaps wait until all that was settled by {@code through} has its verdict. */
  void add(List<Gap> gaps, long through) {
    long latestEnd =
        gaps.stream()
            .mapToLong(it -> Times.micros(Objects.requireNonNull(it.to())))
            .max()
            .orElse(0);
    batches.add(new Batch(gaps, through, latestEnd));
  }

  /** Whether none waits. */
  boolean isEmpty() {
    return batches.isEmpty();
  }

  List<Gap> takeDue(Pass pass) {
    List<Gap> due = new ArrayList<>(0);
    while (!batches.isEmpty()
        && pass.judgedThrough() > batches.element().latestEnd
        && Math.min(pass.judgedThrough(), pass.vouchesThrough()) >= batches.element().through) {
      due.addAll(batches.remove().gaps);
    }
    due.forEach(gap -> done.add(gap.id()));
    while (done.size() > DONE_MAX) {
      done.remove(done.iterator().next());
    }
    return due;
  }

  boolean isDone(Gap gap) {
    return done.contains(gap.id());
  }
}

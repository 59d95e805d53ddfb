package io.causeline.engine.judge.partition;

import io.causeline.engine.plan.Check;
import java.util.Arrays;

/**
 * For each clause, the nodes and times of a few triggers that have lately held. Noting one takes
 * two stores, and may overwrite another: a node that is not here may have had triggers too.
 */
public final class HeldSamples {
  /** A power of two. */
  private static final int PER_CHECK = 8;

  /** A node's id and then a time. No node has the id 0. */
  private long[] pairs = new long[0];

  /** Takes one sample. */
  public interface Taker {
    void take(int checkIndex, int node, long time);
  }

  public void note(Check check, int node, long time) {
    int at = 2 * (check.index * PER_CHECK + (node & (PER_CHECK - 1)));
    if (at >= pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * (check.index + 8) * PER_CHECK);
    }
    pairs[at] = node;
    pairs[at + 1] = time;
  }

  /** Gives up all that it has. */
  public void drain(Taker taker) {
    for (int at = 0; at < pairs.length; at += 2) {
      if (pairs[at] != 0) {
        taker.take(at / 2 / PER_CHECK, (int) pairs[at], pairs[at + 1]);
        pairs[at] = 0;
      }
    }
  }
}

package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.rules.Relation;

/** Shows that no crossing joins an event to a lost node. Its methods throw while they wait. */
public final class LostNodes {
  private LostNodes() {}

  /**
   * Whether each read in an event's past has a known write, or came before every loss. That is
   * undecided while a write that it may have read has yet to learn its position.
   */
  public static Order wroteNothingBefore(
      Graph graph, long event, Relation relation, long from, long to) {
    long skew = graph.skewSince(from);
    Doubt doubt =
        Related.whyMayReach(
            graph, event, relation, Math.max(0, from - skew), to + skew, any -> false);
    return doubt == null ? Order.YES : doubt == Doubt.UNDECIDED ? Order.unknown(doubt) : Order.NO;
  }

  /** Whether an event's future has no write to a journal, a topic or a call. */
  public static boolean readNothingAfter(
      Graph graph, long event, Relation relation, long from, long to) {
    long skew = graph.skewSince(from);
    return !Related.mayReach(
        graph, event, relation, from - skew, to + skew, it -> CrossingRecord.isWrite(it.type));
  }
}

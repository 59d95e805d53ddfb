package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.rules.Relation;
import io.causeline.wire.Mark;

/** Shows that no crossing joins an event to a lost node. Its methods throw while they wait. */
public final class LostNodes {
  private LostNodes() {}

  /** Whether each read in an event's past has a known write, or came before every loss. */
  public static boolean wroteNothingBefore(
      Graph graph, long event, Relation relation, long from, long to) {
    long skew = graph.skewSince(from);
    return !Related.mayReach(
        graph, event, relation, Math.max(0, from - skew), to + skew, any -> false);
  }

  /** Whether an event's future has no write, with or without those to journals. */
  public static boolean readNothingAfter(
      Graph graph, long event, Relation relation, long from, long to, boolean journals) {
    long skew = graph.skewSince(from);
    return !Related.mayReach(
        graph,
        event,
        relation,
        from - skew,
        to + skew,
        record ->
            journals ? CrossingRecord.isWrite(record.type) : record.type.mark() == Mark.WRITE);
  }
}

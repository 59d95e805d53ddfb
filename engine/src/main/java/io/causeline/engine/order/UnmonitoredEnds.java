package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.Relation;
import io.causeline.rules.Unmonitored;
import io.causeline.wire.Mark;
import io.causeline.wire.Stamp;

/**
 * Shows that none of the crossings which a rule declares {@code unmonitored} joins an event to what
 * may lie beyond them. Its methods throw while they wait.
 */
public final class UnmonitoredEnds {
  private UnmonitoredEnds() {}

  /** Whether an event's past, or its causes, took nothing from one in this time. */
  public static boolean noneBefore(
      Graph graph, Unmonitored declared, long event, Relation relation, long from, long to) {
    long skew = graph.skewSince(from);
    return !Related.mayReach(
            graph,
            event,
            relation,
            Math.max(0, from - skew),
            to + skew,
            it ->
                CrossingRecord.isAnyRead(it.type)
                    && isDeclared(it, declared)
                    && !isDirect(graph, new CrossingRecord(it)))
        && (!declared.journal()
            || relation.causal()
            || Recoveries.areAllExplained(graph, event, from, to));
  }

  /** Whether an event's future, or its effects, gave nothing to one in this time. */
  public static boolean noneAfter(
      Graph graph, Unmonitored declared, long event, Relation relation, long from, long to) {
    long skew = graph.skewSince(from);
    return !Related.mayReach(
        graph,
        event,
        relation,
        from - skew,
        to + skew,
        it -> CrossingRecord.isWrite(it.type) && isDeclared(it, declared));
  }

  /**
   * A stamp shows only that some earlier caller had an agent, since a gateway may pass it on. None
   * has if the address that the client called is the one at which the server took the call.
   */
  private static boolean isDirect(Graph graph, CrossingRecord read) {
    long stamped = read.stampedPart();
    return Stamp.isRecord(stamped)
        && read.proof != 0
        && graph.findAll(new long[] {stamped}, 0).stream()
            .anyMatch(
                it -> it.type.mark() == Mark.WRITE && new CrossingRecord(it).proof == read.proof);
  }

  private static boolean isDeclared(Vertex record, Unmonitored declared) {
    if (record.type.mark().writesJournal()) {
      return declared.journal();
    }
    CrossingRecord crossing = new CrossingRecord(record);
    return switch (crossing.transport) {
      case JOURNAL -> declared.journal();
      case KAFKA ->
          crossing.place() instanceof String topic
              ? declared.hasTopic(topic)
              : !declared.topics().isEmpty();
      default -> declared.calls();
    };
  }
}

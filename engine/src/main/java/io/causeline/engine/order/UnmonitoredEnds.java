package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.Relation;
import io.causeline.rules.Unmonitored;

/**
 * Shows that none of the crossings which a rule declares {@code unmonitored} joins an event to what
 * may lie beyond them. Its methods throw while they wait.
 */
public final class UnmonitoredEnds {
  private UnmonitoredEnds() {}

  /**
   * Whether an event's past, or its causes, took nothing from one in this time. A call's stamp
   * shows only that some earlier caller had an agent, since a gateway may pass it on.
   */
  public static boolean noneBefore(
      Graph graph, Unmonitored declared, long event, Relation relation, long from, long to) {
    long skew = graph.skewSince(from);
    return !Related.mayReach(
            graph,
            event,
            relation,
            Math.max(0, from - skew),
            to + skew,
            it -> CrossingRecord.isAnyRead(it.type) && isDeclared(it, declared))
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

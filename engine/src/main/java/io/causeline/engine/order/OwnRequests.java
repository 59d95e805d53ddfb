package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.RecordKind;

/**
 * Which records are of the two events' own requests, which a {@code through} passes as it does
 * their own actors. A request is what a thread does after it has read a crossing, with all the
 * continuations that this sets up.
 */
final class OwnRequests {
  private OwnRequests() {}

  /** Whether an event may be a request's. It throws while it waits. */
  static boolean mayHave(Graph graph, Vertex event) {
    return Passage.isThreads(event)
        && graph.coverage.mayHaveReadBy(event.clock)
        && Lineage.of(graph, event).hasReadFrom(0) != Answer.NO;
  }

  /** It asks no question. */
  static boolean mayInclude(Vertex record, Vertex event) {
    return Passage.isThreads(event) && record.node() == event.node();
  }

  /** Whether a record is of that event's request. It throws while it waits. */
  static Answer include(Graph graph, Vertex record, Vertex event) {
    if (!mayInclude(record, event) || !mayHave(graph, event)) {
      return Answer.NO;
    }
    Branch other = new Branch(Lineage.of(graph, record));
    Branch own = new Branch(Lineage.of(graph, event));
    while (!other.readsAnew) {
      Vertex others = other.lineage.at(other.steps);
      Vertex owns = own.lineage.at(own.steps);
      if (others == null || owns == null) {
        Lineage ended = others == null ? other.lineage : own.lineage;
        return !ended.endsBy(Lineage.End.ORIGIN) && mayMeet(other.lineage, own.lineage)
            ? Answer.UNKNOWN
            : Answer.NO;
      } else if (others.id > owns.id) {
        other.pass(others);
      } else if (others.id < owns.id) {
        own.pass(owns);
      } else if (own.readsAnew && !other.isSetUp) {
        // What a polling thread did for one record precedes the next one's callbacks by accident.
        return Answer.NO;
      } else {
        Answer read = own.lineage.hasReadFrom(own.steps);
        return own.overran || other.overran ? read.and(Answer.UNKNOWN) : read;
      }
    }
    return Answer.NO;
  }

  /** For two that have not met when one of them breaks off. */
  private static boolean mayMeet(Lineage other, Lineage own) {
    if (other.hasReadFrom(0) == Answer.NO) {
      return false;
    }
    return other.endsBy(Lineage.End.LOST)
        || own.endsBy(Lineage.End.LOST)
        || other.isCutOnThreadOf(own)
        || own.isCutOnThreadOf(other);
  }

  /** The part of a lineage that the other does not share. */
  private static final class Branch {
    final Lineage lineage;
    int steps;
    boolean isSetUp;
    boolean overran;

    /** Whether it begins another request. The response to a call that it makes begins none. */
    boolean readsAnew;

    Branch(Lineage lineage) {
      this.lineage = lineage;
    }

    void pass(Vertex record) {
      steps++;
      isSetUp |= record.kind() == RecordKind.STRAND;
      overran |= record.kind() == RecordKind.OVERRUN;
      readsAnew |=
          CrossingRecord.isRead(record.type) && !new CrossingRecord(record).transport.isResponse();
    }
  }
}

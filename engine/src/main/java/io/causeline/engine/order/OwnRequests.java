package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.RecordKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which records are of the two events' own requests, which a {@code through} passes as it does
 * their own actors. A request is what a thread does after it has read a crossing, with all the
 * continuations that this sets up. It is an event's own if it holds or causes that event.
 */
final class OwnRequests {
  private record Refused(long from, long to) {}

  private OwnRequests() {}

  /** The threads' records that searches between two events have not passed, by id. */
  static Map<Long, Vertex> refused(Graph graph, Vertex from, Vertex to) {
    return graph.resume(new Refused(from.id, to.id), LinkedHashMap::new);
  }

  /** Whether one of those may be of an own request. It throws while it waits. */
  static boolean mayBeRefused(Graph graph, Vertex from, Vertex to) {
    boolean waits = false;
    for (Vertex record : refused(graph, from, to).values()) {
      try {
        if (include(graph, record, from, to) != Answer.NO) {
          return true;
        }
      } catch (NotYet waiting) {
        // The others ask their questions in the same round.
        waits = true;
      }
    }
    if (waits) {
      throw NotYet.INSTANCE;
    }
    return false;
  }

  /** Whether a thread's record is of either event's request. It throws while it waits. */
  static Answer include(Graph graph, Vertex record, Vertex from, Vertex to) {
    Lineage lineage = Lineage.of(graph, record);
    if (!graph.coverage.mayHaveReadBy(record.clock) || lineage.hasReadFrom(0) == Answer.NO) {
      return Answer.NO;
    }
    long since = beginningOf(lineage);
    Answer own = Answer.NO;
    for (Vertex event : List.of(to, from)) {
      CausingThreads causes = new CausingThreads(graph, event, since);
      own = causes.whole ? own : Answer.UNKNOWN;
      for (Vertex cause : causes.records) {
        own = cause.node() == record.node() ? own.or(shareRequest(graph, record, cause)) : own;
      }
      if (own == Answer.YES) {
        break;
      }
    }
    return own;
  }

  /** The clock of the read that begins its request, or of its earliest known record. */
  private static long beginningOf(Lineage lineage) {
    Branch branch = new Branch(lineage);
    long clock = 0;
    for (Vertex at = lineage.at(0);
        at != null;
        at = branch.readsAnew ? null : lineage.at(branch.steps)) {
      branch.pass(at);
      clock = at.clock;
    }
    return branch.readsAnew || !lineage.endsBy(Lineage.End.LOST) ? clock : 0;
  }

  private static Answer shareRequest(Graph graph, Vertex record, Vertex event) {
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

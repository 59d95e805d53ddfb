package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a thread's record comes from: back along its strand, then along the strand that set that
 * one up, and so on while they are threads' and may follow a read. Ids fall along it. It is fetched
 * as far as it is used, so its methods throw while they wait.
 */
final class Lineage {
  private static final int RECORDS_MAX = 4_096;

  /** A slow strand costs a question for each record, so only this many are followed. */
  private static final int SLOW_RECORDS_MAX = 32;

  /** Why it goes no further. */
  enum End {
    ORIGIN,
    LOST,
    TOO_LONG
  }

  private record Key(long record) {}

  private final Graph graph;
  private final List<Vertex> records = new ArrayList<>();
  private long next;
  private int strandEnteredAt;
  private int earliestReadAt = -1;
  private @Nullable End end;

  private Lineage(Graph graph, long record) {
    this.graph = graph;
    next = record;
  }

  static Lineage of(Graph graph, Vertex record) {
    return graph.resume(new Key(record.id), () -> new Lineage(graph, record.id));
  }

  /** The record that many steps back, or null past the end. */
  @Nullable Vertex at(int steps) {
    while (end == null && records.size() <= steps) {
      goBack();
    }
    graph.spend(1);
    return steps < records.size() ? records.get(steps) : null;
  }

  /** False until {@link #at} has passed the end. */
  boolean endsBy(End reason) {
    return end == reason;
  }

  /** Whether a crossing was read that many steps back, or earlier. */
  Answer hasReadFrom(int steps) {
    while (end == null && earliestReadAt < steps) {
      goBack();
    }
    return earliestReadAt >= steps ? Answer.YES : endsBy(End.ORIGIN) ? Answer.NO : Answer.UNKNOWN;
  }

  /** Whether it was given up on a thread on which the other has run too. */
  boolean isCutOnThreadOf(Lineage other) {
    if (!endsBy(End.TOO_LONG)) {
      return false;
    }
    // A thread's `actor` differs from batch to batch.
    long thread = ThreadKeys.ofThread(records.get(records.size() - 1));
    return other.records.stream().anyMatch(it -> ThreadKeys.ofThread(it) == thread);
  }

  private void goBack() {
    Vertex record = graph.find(next, Walk.OWN, 0);
    if (record == null || !Passage.isThreads(record) || record.type.role.followsNoRead()) {
      end = record == null && next != Stamp.NONE ? End.LOST : End.ORIGIN;
      return;
    }
    earliestReadAt = CrossingRecord.isAnyRead(record.type) ? records.size() : earliestReadAt;
    records.add(record);
    graph.noteReached();
    boolean begins = record.kind() == RecordKind.STRAND || record.kind() == RecordKind.OVERRUN;
    next = begins ? record.cause : record.previous;
    strandEnteredAt = begins ? records.size() : strandEnteredAt;
    boolean slow =
        records.size() - strandEnteredAt > SLOW_RECORDS_MAX
            && records.get(strandEnteredAt).clock - record.clock > Timing.PROMISE;
    if (next != Stamp.NONE && (slow || records.size() == RECORDS_MAX)) {
      end = End.TOO_LONG;
    }
  }
}

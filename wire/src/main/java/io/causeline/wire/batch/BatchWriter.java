package io.causeline.wire.batch;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one node's records, in their sequence, as batches. One thread uses it. Each record is
 * {@link #begin}, {@link #cause}, {@link #message}, and one {@link #value} for each shape field.
 */
public final class BatchWriter {
  private final int node;
  private final ColumnWriter body = new ColumnWriter();
  private final ByteWriter whole = new ByteWriter();
  private final List<Notice> notices = new ArrayList<>();
  private final Map<Integer, Notice.OldCauses> oldCauses = new TreeMap<>();
  private final TentativeSteps tentative = new TentativeSteps();
  private long number;
  private long nextSeq;
  private long batchFirstSeq;
  private long since;
  private long previousSlice = -1;
  private long earliest = Long.MAX_VALUE;
  private long latest;
  private long latestEarlier;
  private long liveEntities;

  public BatchWriter(int node) {
    this.node = node;
  }

  /** Gives every role the node's service, if that is known. Call it before the first record. */
  public void setService(@Nullable String service) {
    body.legend.service = service == null ? "" : service;
  }

  /** Goes on after another writer's batch. See also {@link #restoreOpenSteps}. */
  public BatchWriter(BatchHeader previous) {
    node = previous.node();
    goOnAfter(previous);
  }

  /** Writes what another writer needs, beside the latest batch's header, to go on from here. */
  public void saveOpenSteps(ByteWriter out) {
    tentative.save(out.text(body.legend.service));
  }

  public void restoreOpenSteps(ByteReader in) {
    body.legend.service = in.text();
    tentative.restore(in);
  }

  /** About how many bytes the records take. It is 0 only if there are none. */
  public int size() {
    return body.size();
  }

  /**
   * Begins a record and returns its id.
   *
   * @param id the entity id, else the actor's or thread's name; it is normalized here
   * @param begun how many steps the actor has begun, a tentative one and this record included
   * @param onStrand true if the record is not in the actor's own order: a continuation's, a root or
   *     a dead letter
   * @param previous the record before this one in the actor's or the strand's order, or {@link
   *     Stamp#NONE} or {@link Stamp#UNKNOWN}
   */
  public long begin(
      RecordKind kind,
      long clock,
      Actor actor,
      Role role,
      Object id,
      long begun,
      boolean onStrand,
      long previous) {
    long seq = nextSeq++;
    long step = onStrand ? tentative.stepOnStrand(actor, seq, begun) : begun;
    earliest = Math.min(earliest, clock);
    latest = Math.max(latest, clock);
    if ((kind == RecordKind.START || kind == RecordKind.STOP) && role.outlivesIncarnations()) {
      liveEntities += kind == RecordKind.START ? 1 : -1;
    }
    body.begin(Stamp.record(node, seq), kind, onStrand, clock);
    long implied = kind == RecordKind.STEP ? 1 : 0;
    if (actor.lastSeq >= batchFirstSeq && body.legend.isNumberOf(role, actor.lastRole)) {
      body.knownActor(actor.lastRole, seq - actor.lastSeq);
      implied += actor.lastStep;
    } else {
      actor.firstSeq = actor.firstSeq < 0 ? seq : actor.firstSeq;
      if (role.hasAncestry()) {
        body.values.add(actor.ancestry);
      }
      actor.lastRole = body.newActor(role, id, seq - actor.firstSeq, actor.identity);
    }
    body.order(step == implied ? ColumnWriter.IMPLIED : step, previous);
    actor.lastSeq = seq;
    actor.lastStep = step;
    if (kind == RecordKind.TENTATIVE) {
      tentative.add(actor, seq, step);
    }
    return Stamp.record(node, seq);
  }

  /**
   * Writes a whole record: the outcome of an earlier one of this actor.
   *
   * @param kind {@link RecordKind#CONFIRMED} or {@link RecordKind#WITHDRAWN}
   * @param role the actor's true role, under the plan that read the earlier record
   */
  public void outcome(
      RecordKind kind, long clock, Actor actor, Role role, Object id, long earlier) {
    long reached = tentative.settle(actor, Stamp.seq(earlier), kind);
    begin(kind, clock, actor, role, id, reached, true, Stamp.NONE);
    cause(earlier, Stamp.OWN).message(null);
  }

  /**
   * Says what caused the record.
   *
   * @param cause a stamp's record, an earlier record of the same actor, {@link Stamp#NONE} or an
   *     unknown past
   * @param index the stamp's index, or {@link Stamp#OWN}
   */
  public BatchWriter cause(long cause, int index) {
    body.cause(cause, index);
    return this;
  }

  /** Says when a cause on another node was made, which was long before its effect. */
  public void dateCause(long cause, long clock) {
    oldCauses.merge(Stamp.node(cause), new Notice.OldCauses(cause, clock), Notice.OldCauses::and);
  }

  /**
   * Gives a step its actor's <em>news</em>: no record that led to the actor's earlier records from
   * outside its own order has a later clock. See journal/decisions/flows-with-no-search.md.
   */
  public void news(long clock) {
    body.news(clock, Stamp.record(node, batchFirstSeq));
  }

  /** Says which message the record sends or receives; null if it has none. */
  public BatchWriter message(@Nullable Shape shape) {
    body.message(shape);
    return this;
  }

  public BatchWriter value(long value) {
    body.values.add(value);
    return this;
  }

  /** The value is normalized here. */
  public BatchWriter value(@Nullable Object value) {
    body.values.add(value);
    return this;
  }

  public void notice(Notice notice) {
    notices.add(notice);
  }

  /** Has it run an action after each small part of the work of ending a batch. */
  public void pauseWith(Runnable between) {
    body.between = between;
  }

  /** Ends the batch. {@link BatchHeader} explains the arguments. */
  public byte[] finish(long watermark, int clockErrorMicros, int planVersion, boolean last) {
    since = number == 0 ? Math.min(earliest, watermark + 1) : since;
    notices.addAll(oldCauses.values());
    oldCauses.clear();
    BatchHeader header =
        new BatchHeader(
            node,
            number,
            Slices.of(since) != previousSlice,
            last,
            last && liveEntities != 0,
            batchFirstSeq,
            (int) (nextSeq - batchFirstSeq),
            since,
            watermark,
            latestEarlier,
            latest,
            clockErrorMicros,
            planVersion,
            notices);
    byte[] batch = body.finish(header, whole);
    goOnAfter(header);
    notices.clear();
    latest = 0;
    return batch;
  }

  private void goOnAfter(BatchHeader previous) {
    number = previous.number() + 1;
    nextSeq = previous.firstSeq() + previous.records();
    batchFirstSeq = nextSeq;
    previousSlice = previous.slice();
    since = Math.max(previous.since(), previous.watermark() + 1);
    latestEarlier = Math.max(previous.latestEarlier(), previous.latest());
    // If that batch never arrives, the next must show how far its losses reached.
    for (Notice notice : previous.notices()) {
      if (notice instanceof Notice.Loss loss && loss.scope() != Notice.Scope.PEER) {
        latestEarlier = Math.max(latestEarlier, loss.to());
      }
    }
  }
}

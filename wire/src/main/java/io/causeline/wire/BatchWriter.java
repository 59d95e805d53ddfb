package io.causeline.wire;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one node's records, in their sequence, as batches. One thread uses it. Each record is
 * {@link #begin}, {@link #cause}, {@link #message}, and one {@link #value} for each shape field.
 */
public final class BatchWriter {
  /** Roles and shapes of plans that have gone are forgotten when there are this many in all. */
  private static final int DEFINITIONS_KEPT = 4096;

  private final int node;
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter whole = new ByteWriter();
  private final IdentityHashMap<Role, Integer> roles = new IdentityHashMap<>();
  private final IdentityHashMap<Shape, Integer> shapes = new IdentityHashMap<>();
  private final List<Role> rolesInOrder = new ArrayList<>();
  private final IdentityHashMap<Object, byte[]> definitions = new IdentityHashMap<>();
  private final List<Notice> notices = new ArrayList<>();
  private final TentativeSteps tentative = new TentativeSteps();
  private long number;
  private long nextSeq;
  private long batchFirstSeq;
  private long since;
  private long previousSlice = -1;
  private long lastClock;
  private long earliest = Long.MAX_VALUE;
  private long latest;
  private long latestEarlier;
  private long liveEntities;

  public BatchWriter(int node) {
    this.node = node;
  }

  /** Goes on after another writer's batch. */
  public BatchWriter(BatchHeader previous) {
    node = previous.node();
    goOnAfter(previous);
  }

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
  @SuppressWarnings("ReferenceEquality") // Roles are told apart by identity.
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
    boolean known = actor.lastSeq >= batchFirstSeq && rolesInOrder.get(actor.lastRole) == role;
    boolean stepFollows = !known || step != actor.lastStep + (kind == RecordKind.STEP ? 1 : 0);
    int previousMode = previousMode(previous, known ? actor.lastSeq : -1);
    body.int8(
        kind.ordinal()
            | (onStrand ? RecordLayout.ON_STRAND : 0)
            | (stepFollows ? RecordLayout.STEP_FOLLOWS : 0)
            | previousMode);
    body.signed(clock - lastClock);
    lastClock = clock;
    earliest = Math.min(earliest, clock);
    latest = Math.max(latest, clock);
    if ((kind == RecordKind.START || kind == RecordKind.STOP) && role.outlivesIncarnations()) {
      liveEntities += kind == RecordKind.START ? 1 : -1;
    }
    if (known) {
      body.varint(seq - actor.lastSeq);
    } else {
      define(actor, role, id, seq);
    }
    if (stepFollows) {
      body.varint(step);
    }
    if (previousMode == RecordLayout.PREVIOUS_FOLLOWS) {
      body.varint(seq - Stamp.seq(previous));
    }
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
   * @param cause a stamp's record, an earlier record of the same actor, {@link Stamp#NONE} or
   *     {@link Stamp#UNKNOWN}
   * @param index the stamp's index, or {@link Stamp#OWN}
   */
  public BatchWriter cause(long cause, int index) {
    if (!Stamp.isRecord(cause)) {
      body.varint(cause == Stamp.NONE ? RecordLayout.CAUSE_NONE : RecordLayout.CAUSE_UNKNOWN);
    } else if (index == Stamp.OWN) {
      body.varint(RecordLayout.CAUSE_OWN).varint(nextSeq - 1 - Stamp.seq(cause));
    } else if (Stamp.node(cause) == node) {
      body.varint(RecordLayout.CAUSE_LOCAL).varint(nextSeq - 1 - Stamp.seq(cause)).varint(index);
    } else {
      body.varint((long) RecordLayout.CAUSE_LOCAL + Stamp.node(cause));
      body.varint(Stamp.seq(cause)).varint(index);
    }
    return this;
  }

  /** Says which message the record sends or receives; null if it has none. */
  public BatchWriter message(@Nullable Shape shape) {
    Integer index = shape == null ? Integer.valueOf(0) : shapes.get(shape);
    if (index != null) {
      body.varint(index);
    } else if (shape != null) {
      shapes.put(shape, shapes.size() + 1);
      body.varint(shapes.size()).blob(definition(shape, shape::write));
    }
    return this;
  }

  public BatchWriter value(long value) {
    Values.write(body, value);
    return this;
  }

  /** The value is normalized here. */
  public BatchWriter value(@Nullable Object value) {
    Values.write(body, value);
    return this;
  }

  public void notice(Notice notice) {
    notices.add(notice);
  }

  /** Ends the batch. {@link BatchHeader} explains the arguments. */
  public byte[] finish(long watermark, int clockErrorMicros, int planVersion, boolean last) {
    since = number == 0 ? Math.min(earliest, watermark + 1) : since;
    whole.clear();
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
    header.write(whole);
    byte[] batch = whole.raw(body).toArray();
    goOnAfter(header);
    body.clear();
    notices.clear();
    roles.clear();
    rolesInOrder.clear();
    shapes.clear();
    latest = 0;
    lastClock = 0;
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

  private byte[] definition(Object of, Consumer<ByteWriter> write) {
    byte[] bytes = definitions.get(of);
    if (bytes == null) {
      ByteWriter out = new ByteWriter();
      write.accept(out);
      bytes = out.toArray();
      if (definitions.size() == DEFINITIONS_KEPT) {
        definitions.clear();
      }
      definitions.put(of, bytes);
    }
    return bytes;
  }

  private static int previousMode(long previous, long actorsLastSeq) {
    if (!Stamp.isRecord(previous)) {
      return previous == Stamp.NONE ? RecordLayout.PREVIOUS_NONE : RecordLayout.PREVIOUS_UNKNOWN;
    }
    return Stamp.seq(previous) == actorsLastSeq
        ? RecordLayout.PREVIOUS_IS_ACTORS_LAST
        : RecordLayout.PREVIOUS_FOLLOWS;
  }

  private void define(Actor actor, Role role, Object id, long seq) {
    body.varint(0);
    Integer index = roles.get(role);
    actor.lastRole = index == null ? roles.size() : index;
    body.varint(actor.lastRole + 1L);
    if (index == null) {
      roles.put(role, actor.lastRole);
      rolesInOrder.add(role);
      body.blob(definition(role, role::write));
    }
    Values.write(body, id);
    if (actor.firstSeq < 0) {
      actor.firstSeq = seq;
    }
    if (RecordLayout.namesFirstRecord(role)) {
      body.varint(seq - actor.firstSeq);
    } else if (role.nature() == Role.Nature.PERSISTENT) {
      body.int64(actor.identity);
    }
  }
}

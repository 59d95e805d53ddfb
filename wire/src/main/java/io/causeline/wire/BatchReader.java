package io.causeline.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the records of a batch. Every batch can be read alone. It allocates nothing for a
 * record, and the caller remembers who each record's actor is, and at which step it was.
 */
public final class BatchReader {
  private static final long IMPLIED = Long.MIN_VALUE;

  private final ByteReader in = new ByteReader(new byte[0]);
  private final Definitions<Role> roles = new Definitions<>(Role::read);
  private final Definitions<Shape> shapes = new Definitions<>(Shape::read);

  /** By a role's or shape's number in the batch, from 1: its number in this reader. */
  private int[] rolesInBatch = new int[16];

  private int[] shapesInBatch = {-1};
  private int[] fieldCounts = new int[1];
  private int roleCount;
  private int shapeCount;
  private long first;
  private long end;
  private long record;
  private int flags;
  private long clock;
  private long sameActorAs;
  private int roleIndex;
  private int idOffset;
  private int idLength;
  private long firstRecord;
  private long identity;
  private long step;
  private long previous;
  private long cause;
  private int causeIndex;
  private int shapeIndex;
  private int valuesOffset;

  public BatchHeader open(byte[] batch) {
    BatchHeader header = BatchHeader.read(in.reset(batch, 0));
    record = Stamp.record(header.node(), header.firstSeq()) - 1;
    end = record + header.records();
    clock = 0;
    first = record + 1;
    roleCount = 0;
    shapeCount = 0;
    return header;
  }

  /** Moves to the batch's next record, if it has one. */
  public boolean next() {
    if (record == end) {
      return false;
    }
    record++;
    flags = in.int8();
    clock += in.signed();
    readActor();
    step = (flags & RecordLayout.STEP_FOLLOWS) != 0 ? in.varint() : IMPLIED;
    previous =
        switch (flags & RecordLayout.PREVIOUS_MASK) {
          case RecordLayout.PREVIOUS_IS_ACTORS_LAST -> sameActorAs;
          case RecordLayout.PREVIOUS_NONE -> Stamp.NONE;
          case RecordLayout.PREVIOUS_UNKNOWN -> Stamp.UNKNOWN;
          default -> back(in.varint(), 1);
        };
    readCause();
    int shape = readShape();
    shapeIndex = shapesInBatch[shape];
    valuesOffset = in.position();
    for (int left = fieldCounts[shape]; left > 0; left--) {
      Values.skip(in);
    }
    return true;
  }

  private int readShape() {
    int number = in.count();
    if (number > shapeCount) {
      requireNext(number, shapeCount++);
      if (number == shapesInBatch.length) {
        shapesInBatch = Arrays.copyOf(shapesInBatch, 2 * number);
        fieldCounts = Arrays.copyOf(fieldCounts, 2 * number);
      }
      shapesInBatch[number] = shapes.read(in);
      fieldCounts[number] = shapes.get(shapesInBatch[number]).fields().size();
    }
    return number;
  }

  private int readRole() {
    int number = in.count();
    if (number == 0) {
      throw new WireException("an actor has no role");
    }
    if (number > roleCount) {
      requireNext(number, roleCount++);
      if (number == rolesInBatch.length) {
        rolesInBatch = Arrays.copyOf(rolesInBatch, 2 * number);
      }
      rolesInBatch[number] = roles.read(in);
    }
    return rolesInBatch[number];
  }

  private void readActor() {
    long distance = in.varint();
    if (distance != 0) {
      sameActorAs = back(distance, 1);
      if (sameActorAs < first) {
        throw new WireException("a record's actor is not defined in its batch");
      }
      return;
    }
    sameActorAs = Stamp.NONE;
    roleIndex = readRole();
    idOffset = in.position();
    Values.skip(in);
    idLength = in.position() - idOffset;
    firstRecord = RecordLayout.namesFirstRecord(role()) ? back(in.varint(), 0) : Stamp.NONE;
    identity = role().nature() == Role.Nature.PERSISTENT ? in.int64() : 0;
  }

  private void readCause() {
    int mode = in.count();
    causeIndex = 0;
    if (mode <= RecordLayout.CAUSE_UNKNOWN) {
      cause = mode == RecordLayout.CAUSE_NONE ? Stamp.NONE : Stamp.UNKNOWN;
    } else if (mode == RecordLayout.CAUSE_OWN) {
      cause = back(in.varint(), 1);
      causeIndex = Stamp.OWN;
    } else {
      int node = mode - RecordLayout.CAUSE_LOCAL;
      cause = node == 0 ? back(in.varint(), 1) : Stamp.record(node, Stamp.seq(in.varint()));
      causeIndex = in.count();
      if (node > Stamp.NODE_MAX || node == Stamp.node(record) || causeIndex > Stamp.INDEX_MAX) {
        throw new WireException("a record's cause is out of range");
      }
    }
  }

  private long back(long distance, int least) {
    if (distance < least || distance > Stamp.seq(record)) {
      throw new WireException("a record names one that cannot precede it");
    }
    return record - distance;
  }

  private static void requireNext(int number, int defined) {
    if (number != defined + 1) {
      throw new WireException("a name is used before it is defined");
    }
  }

  public long record() {
    return record;
  }

  public RecordKind kind() {
    return RecordKind.of(flags & RecordLayout.KIND_MASK);
  }

  public boolean onStrand() {
    return (flags & RecordLayout.ON_STRAND) != 0;
  }

  public long clock() {
    return clock;
  }

  /** The actor's last record in this batch, or {@link Stamp#NONE} if this record defines it. */
  public long sameActorAs() {
    return sameActorAs;
  }

  /** Of a record that defines its actor. */
  public Role role() {
    return roles.get(roleIndex);
  }

  /** The role's number in this reader, from 0. */
  public int roleIndex() {
    return roleIndex;
  }

  /** Where in the batch the id of the actor that this record defines lies, as a value. */
  public int idOffset() {
    return idOffset;
  }

  public int idLength() {
    return idLength;
  }

  /**
   * Tells the defined actor from others of its name; {@link Stamp#NONE} for entities and threads.
   */
  public long firstRecord() {
    return firstRecord;
  }

  /** The {@link Actor#identity} of an actor that this record defines. */
  public long identity() {
    return identity;
  }

  /**
   * The actor's step, given the step of {@link #sameActorAs}. {@link TentativeSteps} explains a
   * negative one.
   */
  public long step(long stepOfActorsLast) {
    return step != IMPLIED ? step : stepOfActorsLast + (kind() == RecordKind.STEP ? 1 : 0);
  }

  public long previous() {
    return previous;
  }

  public long cause() {
    return cause;
  }

  public int causeIndex() {
    return causeIndex;
  }

  public @Nullable Shape shape() {
    return shapeIndex < 0 ? null : shapes.get(shapeIndex);
  }

  /** The shape's number in this reader, from 0; -1 if there is none. */
  public int shapeIndex() {
    return shapeIndex;
  }

  /** Where in the batch the record's values lie. */
  public int valuesOffset() {
    return valuesOffset;
  }
}

package io.causeline.wire.batch;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.OldFormats;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.WireException;

/**
 * Converts batches of formats 2 to 4, which old archives hold. They have one row for each record.
 * Numbers are varints, and "back" is a distance in the node's sequence.
 *
 * <pre>
 * byte      kind (4 bits), on a strand, step follows, how to find the previous record (2 bits)
 * signed    clock, less the clock of the record before it in the batch
 * back      to the actor's last record in this batch; or 0, then: role, id, and either back to
 *           the actor's first record or its identity, if its role has one
 * [step]    unless it is that of the actor's last record, plus one for a STEP
 * [back]    to the previous record, unless the first byte tells
 * cause     0 none | 1 unknown | 2 back (own) | 3 back index (this node) | node+3 seq index
 * shape     0 for none; then one value for each of its fields
 * </pre>
 *
 * Roles and shapes count from 1 in each batch, and the first use of each is followed by its text.
 */
final class RowBatches {
  private static final int KIND_MASK = 0x0F;
  private static final int ON_STRAND = 0x10;
  private static final int STEP_FOLLOWS = 0x20;
  private static final int PREVIOUS_MASK = 0xC0;
  private static final int PREVIOUS_IS_ACTORS_LAST = 0x00;
  private static final int PREVIOUS_NONE = 0x40;
  private static final int PREVIOUS_UNKNOWN = 0x80;

  private static final int CAUSE_NONE = 0;
  private static final int CAUSE_UNKNOWN = 1;
  private static final int CAUSE_OWN = 2;
  private static final int CAUSE_LOCAL = 3;

  private final Definitions<Role> roles;
  private final Definitions<Shape> shapes =
      new Definitions<>(text -> OldFormats.withoutCollections(Shape.read(text)));
  private final ColumnWriter out = new ColumnWriter();
  private final ByteWriter whole = new ByteWriter();
  private final ByteReader in = new ByteReader(new byte[0]);
  private final Column rolesInBatch = new Column();
  private final Column shapesInBatch = new Column();

  /** For each record so far, its role's number in the new batch. */
  private final Column roleNumbers = new Column();

  private final Values.Packed nextValue =
      into -> {
        int from = in.position();
        Values.skip(in);
        into.raw(in.bytes(), from, in.position() - from);
      };

  private long record;
  private long clock;

  RowBatches(Definitions<Role> roles) {
    this.roles = roles;
  }

  /** After it has refused a batch, it must not be used again. */
  byte[] toColumns(byte[] batch) {
    BatchHeader header = BatchHeader.read(in.reset(batch, 0));
    rolesInBatch.count = 0;
    shapesInBatch.count = 0;
    roleNumbers.count = 0;
    record = Stamp.record(header.node(), header.firstSeq());
    for (int left = header.records(); left > 0; left--, record++) {
      convertRecord();
    }
    return out.finish(header, whole);
  }

  private void convertRecord() {
    int flags = in.int8();
    clock = (roleNumbers.count == 0 ? 0 : clock) + in.signed();
    out.begin(record, RecordKind.of(flags & KIND_MASK), (flags & ON_STRAND) != 0, clock);
    long actorsLast = convertActor();
    out.order(
        (flags & STEP_FOLLOWS) != 0 ? in.varint() : ColumnWriter.IMPLIED,
        switch (flags & PREVIOUS_MASK) {
          case PREVIOUS_IS_ACTORS_LAST -> actorsLast;
          case PREVIOUS_NONE -> Stamp.NONE;
          case PREVIOUS_UNKNOWN -> Stamp.UNKNOWN;
          default -> readEarlier();
        });
    convertCause();
    int number = in.count();
    Shape shape = number == 0 ? null : named(number, shapesInBatch, shapes);
    out.message(shape);
    for (int left = shape == null ? 0 : shape.fields().size(); left > 0; left--) {
      out.values.add(nextValue);
    }
  }

  /** Returns the actor's last record in this batch, if it has one. */
  private long convertActor() {
    int back = in.count();
    if (back > roleNumbers.count) {
      throw new WireException("a record's actor is not defined in its batch");
    } else if (back > 0) {
      int role = (int) roleNumbers.numbers[roleNumbers.count - back];
      roleNumbers.add(role);
      out.knownActor(role, back);
      return record - back;
    }
    Role role = named(in.count(), rolesInBatch, roles);
    int idAt = in.position();
    Values.skip(in);
    long backToFirst = Form.namesFirstRecord(role) ? in.varint() : 0;
    long identity = role.nature() == Role.Nature.PERSISTENT ? in.int64() : 0;
    int end = in.position();
    in.seek(idAt);
    roleNumbers.add(out.newActor(role, nextValue, backToFirst, identity));
    in.seek(end);
    return Stamp.NONE;
  }

  private void convertCause() {
    int mode = in.count();
    if (mode <= CAUSE_UNKNOWN) {
      out.cause(mode == CAUSE_NONE ? Stamp.NONE : Stamp.UNKNOWN, 0);
    } else if (mode == CAUSE_OWN) {
      out.cause(readEarlier(), Stamp.OWN);
    } else {
      int node = mode - CAUSE_LOCAL;
      long cause = node == 0 ? readEarlier() : Stamp.record(node, Stamp.seq(in.varint()));
      int index = in.count();
      if (node > Stamp.NODE_MAX || node == Stamp.node(record) || index > Stamp.INDEX_MAX) {
        throw new WireException("a record's cause is out of range");
      }
      out.cause(cause, index);
    }
  }

  private long readEarlier() {
    long back = in.varint();
    if (back < 1 || back > Stamp.seq(record)) {
      throw new WireException("a record names one that cannot precede it");
    }
    return record - back;
  }

  private <T> T named(int number, Column inBatch, Definitions<T> known) {
    if (number == inBatch.count + 1) {
      inBatch.add(known.read(in));
    } else if (number < 1 || number > inBatch.count) {
      throw new WireException("a name is used before it is defined");
    }
    return known.get((int) inBatch.numbers[number - 1]);
  }
}

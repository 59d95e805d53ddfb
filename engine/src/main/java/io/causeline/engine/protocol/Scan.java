package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordType;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Values;
import java.util.Comparator;
import java.util.Objects;

/**
 * Asks for the latest events of some slices that carry a value. No index lists values, since that
 * would cost every message something. So the slices' pieces are read. See
 * journal/decisions/trace.md.
 *
 * @param field the only field that counts. If empty, all do, and so do actors' ids
 * @param kind if not empty, only the id of an actor of this kind counts. With a slash, it is an
 *     entity's type and then the ancestry of that actor
 * @param from and {@code to} bound the events' clocks
 * @param before only what comes before this place is wanted
 * @param limit it stops after the slice in which it has found more
 */
public record Scan(
    Object value,
    String field,
    String kind,
    long from,
    long to,
    Span slices,
    Place before,
    int limit) {

  /** Where a record lies in the order of pages. */
  public record Place(long slice, long clock, long record) implements Comparable<Place> {
    public static final Place LAST = new Place(Long.MAX_VALUE, 0, 0);

    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::slice)
            .thenComparingLong(Place::clock)
            .thenComparingLong(Place::record);

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  public Scan of(Span others, int most) {
    return new Scan(value, field, kind, from, to, others, before, most);
  }

  /**
   * Whether the value counts in such a record. Place 0 is its actor's id, and its fields follow.
   */
  public boolean counts(RecordType type, int place) {
    if (!type.isShown()) {
      return false;
    } else if (place == 0) {
      return field.isEmpty()
          && !ThreadKeys.isOfThread(type)
          && (kind.isEmpty()
              || type.role.kind().equals(kind)
              || type.role.kinds().contains(kind)
              || (type.role.hasAncestry() && kind.startsWith(type.role.under() + "/")));
    }
    // A crossing's offset or sequence number is no key.
    return kind.isEmpty()
        && !CrossingRecord.isAnyRead(type)
        && !CrossingRecord.isWrite(type)
        && (field.isEmpty() || field.equals(type.fields().get(place - 1)));
  }

  public void write(ByteWriter out) {
    Values.write(out, value);
    slices.write(out.text(field).text(kind).varint(from).varint(to));
    out.varint(before.slice).varint(before.clock).int64(before.record).varint(limit);
  }

  public static Scan read(ByteReader in) {
    return new Scan(
        Objects.requireNonNull(Values.read(in)),
        in.text(),
        in.text(),
        in.varint(),
        in.varint(),
        Span.read(in),
        new Place(in.varint(), in.varint(), in.int64()),
        in.count());
  }
}

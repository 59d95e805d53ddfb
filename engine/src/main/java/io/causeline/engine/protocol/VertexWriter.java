package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordType;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/** Writes the records of one message. It spells out each type at its first use. */
public final class VertexWriter {
  static final int ON_STRAND = 1;
  static final int FOLLOWED = 2;
  static final int SHORTENED = 4;

  /** Not by their own numbers, since the records may be of several numberings. */
  private final Object2IntOpenHashMap<RecordType> typeNumbers = new Object2IntOpenHashMap<>();

  private long id;
  private long clock;

  public void write(ByteWriter out, Vertex record) {
    int known = typeNumbers.getInt(record.type);
    if (known == 0) {
      typeNumbers.put(record.type, typeNumbers.size() + 1);
      record.type.write(out.varint(0));
    } else {
      out.varint(known);
    }
    out.int8(
        (record.onStrand ? ON_STRAND : 0)
            | (record.followedIn != 0 ? FOLLOWED : 0)
            | (record.shortened.isEmpty() ? 0 : SHORTENED));
    out.signed(record.id - id).signed(record.clock - clock).int64(record.actor).varint(record.step);
    out.signed(record.id - record.cause).varint(record.causeIndex);
    out.signed(record.id - record.previous).varint(record.newsAge).blob(record.values);
    if (record.followedIn != 0) {
      out.signed(record.followedIn - Slices.of(record.clock));
    }
    if (!record.shortened.isEmpty()) {
      out.varint(record.shortened.size());
      record.shortened.forEach((place, text) -> out.varint(place).text(text));
    }
    id = record.id;
    clock = record.clock;
  }
}

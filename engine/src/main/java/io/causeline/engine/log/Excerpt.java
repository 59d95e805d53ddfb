package io.causeline.engine.log;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored form of the few records that a long-lived event keeps when the step log moves on. */
public final class Excerpt {
  private static final int USUAL_FACT_BYTES = 48;

  private Excerpt() {}

  public static byte[] encode(List<Fact> facts) {
    ByteWriter out = new ByteWriter(USUAL_FACT_BYTES * facts.size());
    out.varint(facts.size());
    long clock = 0;
    for (Fact fact : facts) {
      Vertex record = fact.vertex();
      out.varint(record.id).signed(record.clock - clock).int64(record.actor);
      out.int8(record.kind.ordinal() << 1 | (record.onStrand ? 1 : 0)).varint(record.step);
      out.signed(record.id - record.cause).varint(record.causeIndex);
      out.signed(record.id - record.previous).varint(record.role).varint(record.shape);
      Values.write(out, fact.actorId());
      out.varint(fact.values().length);
      for (Object value : fact.values()) {
        Values.write(out, value);
      }
      clock = record.clock;
    }
    return out.toArray();
  }

  public static List<Fact> decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    List<Fact> facts = new ArrayList<>();
    long clock = 0;
    for (int left = in.count(); left > 0; left--) {
      Vertex record = new Vertex();
      record.kept = true;
      record.id = in.varint();
      clock += in.signed();
      record.clock = clock;
      record.actor = in.int64();
      int flags = in.int8();
      record.kind = RecordKind.of(flags >> 1);
      record.onStrand = (flags & 1) != 0;
      record.step = in.varint();
      record.cause = record.id - in.signed();
      record.causeIndex = in.count();
      record.previous = record.id - in.signed();
      record.role = in.count();
      record.shape = in.count();
      Object actorId = Values.read(in);
      @Nullable Object[] values = new Object[in.count()];
      for (int at = 0; at < values.length; at++) {
        values[at] = Values.read(in);
      }
      facts.add(new Fact(record, actorId, values));
    }
    return facts;
  }
}

package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordType;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import io.causeline.wire.batch.Definitions;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Reads what one {@link VertexWriter} wrote. */
public final class VertexReader {
  private final Definitions<RecordType> known;
  private final List<RecordType> types = new ArrayList<>();
  private long id;
  private long clock;

  public VertexReader(Definitions<RecordType> known) {
    this.known = known;
  }

  public Vertex read(ByteReader in) {
    int number = in.count();
    if (number == 0) {
      types.add(known.get(known.read(in)));
    } else if (number > types.size()) {
      throw new WireException("a type is used before it is defined");
    }
    RecordType type = types.get((number == 0 ? types.size() : number) - 1);
    int flags = in.int8();
    id += in.signed();
    clock += in.signed();
    Vertex record = new Vertex(id, clock, type, (flags & VertexWriter.ON_STRAND) != 0, in.int64());
    record.step = in.varint();
    record.cause = id - in.signed();
    record.causeIndex = in.count();
    record.previous = id - in.signed();
    record.newsAge = in.count();
    record.values = in.blob();
    record.followedIn = (flags & VertexWriter.FOLLOWED) == 0 ? 0 : Slices.of(clock) + in.signed();
    if ((flags & VertexWriter.SHORTENED) != 0) {
      record.shortened = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        record.shortened.put(in.count(), in.text());
      }
    }
    return record;
  }
}

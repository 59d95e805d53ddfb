package io.causeline.engine.judge;

import io.causeline.engine.order.Trail;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.VertexReader;
import io.causeline.engine.protocol.VertexWriter;
import io.causeline.engine.state.Notes;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** The records around an old event, and how much of its future they hold. */
record Excerpt(Trail trail, List<Vertex> records) {
  /** Each record is written once. If some do not fit, the trail ends. */
  ByteWriter write() {
    ByteWriter fitted = new ByteWriter();
    VertexWriter writer = new VertexWriter();
    LongSet written = new LongOpenHashSet();
    boolean allFit = true;
    for (Vertex record : records) {
      allFit &= fitted.size() < Notes.EXCERPT_BYTES_MAX / 2;
      if (allFit && written.add(record.id)) {
        writer.write(fitted, record);
      }
    }
    ByteWriter out = new ByteWriter();
    (allFit ? trail : Trail.NONE).write(out);
    return out.varint(written.size()).raw(fitted);
  }

  static Excerpt read(byte[] bytes, VertexReader records) {
    ByteReader in = new ByteReader(bytes);
    return new Excerpt(Trail.read(in), in.list(records::read));
  }
}

package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** What the owners have said to one {@link Question}. */
public final class Reply {
  public final List<Vertex> records = new ArrayList<>();

  /** Some slice lacks pieces or gave no answer, so the absence of a record shows nothing. */
  public boolean partial;

  /** The limit has left out records with this clock or later ones. */
  public long cutAt = Long.MAX_VALUE;

  public void write(ByteWriter out, VertexWriter vertices) {
    out.int8(partial ? 1 : 0).varint(cutAt == Long.MAX_VALUE ? 0 : cutAt).varint(records.size());
    records.forEach(record -> vertices.write(out, record));
  }

  /** Adds one owner's part. */
  public void read(ByteReader in, VertexReader vertices) {
    partial |= in.int8() != 0;
    long cut = in.varint();
    cutAt = cut == 0 ? cutAt : Math.min(cutAt, cut);
    for (int left = in.count(); left > 0; left--) {
      records.add(vertices.read(in));
    }
  }
}

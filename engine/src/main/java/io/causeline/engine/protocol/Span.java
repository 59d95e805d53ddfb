package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/** The slices from one through another. */
public record Span(long first, long last) {
  public void write(ByteWriter out) {
    out.varint(first).varint(last - first);
  }

  public static Span read(ByteReader in) {
    long first = in.varint();
    return new Span(first, first + in.varint());
  }
}

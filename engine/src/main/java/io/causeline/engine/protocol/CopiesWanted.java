package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * Asks a monitor for whole slices, from its log or its archive.
 *
 * @param had the copies that the asker has. It gets only those that add to these
 * @param onlyOwn whether to leave out spare copies, which another monitor would send too
 * @param bytesMost the answer ends with the slice that passes this
 */
public record CopiesWanted(Span slices, Holdings had, boolean onlyOwn, long bytesMost) {
  public void write(ByteWriter out) {
    slices.write(out);
    had.write(out);
    out.int8(onlyOwn ? 1 : 0).varint(bytesMost);
  }

  public static CopiesWanted read(ByteReader in) {
    return new CopiesWanted(Span.read(in), new Holdings().read(in), in.int8() != 0, in.varint());
  }
}

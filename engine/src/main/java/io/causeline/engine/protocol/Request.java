package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * Asks for a slice, as soon as it is sealed.
 *
 * @param partitions those whose cells are wanted, one bit each
 * @param drops grows when the asker had no room for an answer, which must then be sent again at
 *     once
 */
public record Request(Purpose purpose, long slice, long partitions, long drops) {
  public Request(Purpose purpose, long slice, long partitions) {
    this(purpose, slice, partitions, 0);
  }

  /** Why a slice is wanted. */
  public enum Purpose {
    CHECKING,
    /** It is linked only in spare time. */
    LATE_CHECKING,
    /** Only its {@link Extent} is wanted. */
    FINDING_RECORDS,
    /** The same, but only from a monitor that has linked the whole slice. */
    FINDING_LINKER
  }

  public void write(ByteWriter out) {
    out.int8(purpose.ordinal()).varint(slice).int64(partitions).varint(drops);
  }

  public static Request read(ByteReader in) {
    return new Request(in.oneOf(Purpose.values()), in.varint(), in.int64(), in.varint());
  }
}

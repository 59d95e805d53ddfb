package io.causeline.agent.trace.remoting;

import static io.causeline.recorder.base.Direct.UNSAFE;

import io.causeline.recorder.base.Direct;
import io.causeline.recorder.jit.ForceInline;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The little-endian numbers in a buffer, up to its limit, with a third of the code that its own
 * methods take. The buffer's order does not count: Akka 2.6.8 forgets it as it copies a handshake.
 */
final class FrameBytes {
  private final ByteBuffer buffer;
  private final @Nullable Object array;
  private final long address;
  private final int limit;

  @ForceInline
  FrameBytes(ByteBuffer frame) {
    limit = frame.limit();
    buffer = Direct.ON ? frame : frame.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    array = Direct.ON ? Direct.arrayOf(frame) : null;
    address = Direct.ON ? Direct.addressOf(frame) : 0;
  }

  @ForceInline
  int intAt(int at) {
    return Direct.ON
        ? UNSAFE.getIntUnaligned(array, checked(at, Integer.BYTES))
        : buffer.getInt(at);
  }

  @ForceInline
  long longAt(int at) {
    return Direct.ON ? UNSAFE.getLongUnaligned(array, checked(at, Long.BYTES)) : buffer.getLong(at);
  }

  @ForceInline
  void putInt(int at, int value) {
    if (Direct.ON) {
      UNSAFE.putIntUnaligned(array, checked(at, Integer.BYTES), value);
    } else {
      buffer.putInt(at, value);
    }
  }

  @ForceInline
  void putLong(int at, long value) {
    if (Direct.ON) {
      UNSAFE.putLongUnaligned(array, checked(at, Long.BYTES), value);
    } else {
      buffer.putLong(at, value);
    }
  }

  /** The two places may overlap. */
  @ForceInline
  void copy(int from, int to, int size) {
    if (Direct.ON) {
      UNSAFE.copyMemory(array, checked(from, size), array, checked(to, size), size);
    } else {
      buffer.put(to, buffer, from, size);
    }
  }

  @ForceInline
  private long checked(int at, int size) {
    if (at < 0 || at > limit - size) {
      throw new IndexOutOfBoundsException(at);
    }
    return address + at;
  }
}

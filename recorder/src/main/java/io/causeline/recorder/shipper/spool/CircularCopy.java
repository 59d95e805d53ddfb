package io.causeline.recorder.shipper.spool;

import java.nio.ByteBuffer;

/** Copies to and from a buffer whose end joins its start. A place may lie any laps ahead. */
final class CircularCopy {
  private CircularCopy() {}

  static void put(ByteBuffer circle, long place, byte[] source) {
    int at = (int) (place % circle.capacity());
    int beforeWrap = Math.min(source.length, circle.capacity() - at);
    circle.put(at, source, 0, beforeWrap).put(0, source, beforeWrap, source.length - beforeWrap);
  }

  static byte[] get(ByteBuffer circle, long place, int length) {
    byte[] copy = new byte[length];
    int at = (int) (place % circle.capacity());
    int beforeWrap = Math.min(length, circle.capacity() - at);
    circle.get(at, copy, 0, beforeWrap).get(0, copy, beforeWrap, length - beforeWrap);
    return copy;
  }
}

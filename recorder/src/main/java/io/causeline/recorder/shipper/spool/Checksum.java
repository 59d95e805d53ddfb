package io.causeline.recorder.shipper.spool;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** Tells the bytes that a sender saved from those that a damaged file gives back. */
public final class Checksum {
  private Checksum() {}

  /** The sum also covers a number that the bytes belong with. It is never 0, so zeros fail. */
  public static int of(long number, byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    crc.update(bytes);
    return (int) Math.max(1, crc.getValue());
  }
}

package io.causeline.api.server;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Holds answers for as long as their readers take. A few stay as they are. The others wait
 * compressed, since hundreds of slow readers would fill a small heap.
 */
public final class HeldAnswers {
  private static final int SMALL_BYTES = 32 << 10;

  private final Semaphore plain;

  public HeldAnswers(int plainMost) {
    plain = new Semaphore(plainMost);
  }

  public InputStream hold(byte[] answer) throws IOException {
    if (answer.length <= SMALL_BYTES) {
      return new ByteArrayInputStream(answer);
    }
    return plain.tryAcquire() ? new Plain(answer) : compressed(answer);
  }

  private static InputStream compressed(byte[] answer) throws IOException {
    ByteArrayOutputStream deflated = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream out = new DeflaterOutputStream(deflated, deflater)) {
      out.write(answer);
    } finally {
      deflater.end();
    }
    return new InflaterInputStream(new ByteArrayInputStream(deflated.toByteArray()));
  }

  private final class Plain extends ByteArrayInputStream {
    private boolean closed;

    Plain(byte[] answer) {
      super(answer);
    }

    @Override
    public void close() {
      plain.release(closed ? 0 : 1);
      closed = true;
    }
  }
}

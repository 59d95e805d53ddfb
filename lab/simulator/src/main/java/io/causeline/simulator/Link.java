package io.causeline.simulator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** A connection to another worker. It carries frames of a length and a body, and never blocks. */
final class Link {
  private static final int FIRST_BYTES = 4 << 10;

  private final SocketChannel channel;
  private ByteBuffer in = ByteBuffer.allocate(FIRST_BYTES);
  private ByteBuffer out = ByteBuffer.allocate(FIRST_BYTES);
  private int written;
  private int frameStart;
  private long unsentSince;

  Link(SocketChannel channel) {
    this.channel = channel;
  }

  SocketChannel channel() {
    return channel;
  }

  boolean hasUnsent() {
    return out.position() > 0;
  }

  /** When the link last went from having nothing to write to having something. */
  long unsentSince() {
    return unsentSince;
  }

  /** Returns a buffer for a body of at most so many bytes. {@link #endFrame} must follow. */
  ByteBuffer beginFrame(int bytesMax) {
    if (!hasUnsent()) {
      unsentSince = System.nanoTime();
    }
    if (out.remaining() < Character.BYTES + bytesMax) {
      out.flip().position(written);
      out = ByteBuffer.allocate(2 * (out.remaining() + bytesMax) + FIRST_BYTES).put(out);
      written = 0;
    }
    frameStart = out.position();
    return out.putChar('\0');
  }

  void endFrame() {
    out.putChar(frameStart, (char) (out.position() - frameStart - Character.BYTES));
  }

  /** Writes what the socket will take. The JDK copies all that it is offered, hence the slices. */
  void flush() throws IOException {
    while (written < out.position()) {
      ByteBuffer slice = out.slice(written, Math.min(out.position() - written, 1 << 16));
      written += channel.write(slice);
      if (slice.hasRemaining()) {
        return;
      }
    }
    out.clear();
    written = 0;
  }

  /** Hands over each whole frame that has come. Returns false at the end of the stream. */
  boolean read(Consumer<ByteBuffer> onFrame) throws IOException {
    if (channel.read(in) < 0) {
      return false;
    }
    boolean wasFull = !in.hasRemaining();
    in.flip();
    while (in.remaining() >= Character.BYTES
        && in.remaining() >= Character.BYTES + in.getChar(in.position())) {
      int end = in.getChar() + in.position();
      onFrame.accept(in);
      in.position(end);
    }
    in =
        wasFull && in.capacity() < 1 << 20
            ? ByteBuffer.allocate(2 * in.capacity()).put(in)
            : in.compact();
    return true;
  }
}

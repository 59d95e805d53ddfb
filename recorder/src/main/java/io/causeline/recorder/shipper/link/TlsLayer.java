package io.causeline.recorder.shipper.link;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The client side of mutual TLS on a socket that never blocks. The server must be a monitor. */
final class TlsLayer {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  /** The sender cannot yield its core while it encrypts a record, so these are short. */
  private static final int RECORD_BYTES = 4 << 10;

  /** Records go to the socket together, up to about this size. */
  private static final int WRITE_BYTES = 16 << 10;

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final ByteBuffer fromSocket;
  private final ByteBuffer toSocket;
  private boolean trusted;

  TlsLayer(SocketChannel socket, Credentials credentials) throws SSLException {
    this.socket = socket;
    engine = credentials.context().createSSLEngine();
    engine.setUseClientMode(true);
    engine.beginHandshake();
    fromSocket = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    toSocket = ByteBuffer.allocate(WRITE_BYTES + engine.getSession().getPacketBufferSize()).flip();
  }

  /** The room that {@link #read} needs. */
  int plainBytesMax() {
    return engine.getSession().getApplicationBufferSize();
  }

  boolean hasUnwritten() {
    return toSocket.hasRemaining();
  }

  /** Sends what the handshake has to say, and returns whether data can be written. */
  boolean prepareToWrite() throws IOException {
    while (flush() && engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      wrap(NOTHING);
    }
    return trusted && !hasUnwritten();
  }

  /** Adds one record's worth, and returns whether more can follow. Call {@link #flush} last. */
  boolean write(ByteBuffer plain) throws IOException {
    int end = plain.limit();
    plain.limit(Math.min(end, plain.position() + RECORD_BYTES));
    int made = wrap(plain);
    plain.limit(end);
    return made > 0 && (toSocket.remaining() < WRITE_BYTES || flush());
  }

  /** Returns how many bytes it added, or -1 at the stream's end. */
  int read(ByteBuffer plain) throws IOException {
    try {
      return unwrap(plain);
    } catch (SSLException failure) {
      if (!trusted) {
        sendAlert(failure);
      }
      throw failure;
    }
  }

  /** It tells a monitor that this agent's key needs another kind of handshake. */
  private void sendAlert(SSLException failure) {
    try {
      for (boolean more = true; more; ) {
        more = engine.wrap(NOTHING, toSocket.clear()).bytesProduced() > 0;
        socket.write(toSocket.flip());
      }
    } catch (IOException e) {
      failure.addSuppressed(new IOException("its alert was not sent: " + e));
    }
  }

  private int unwrap(ByteBuffer plain) throws IOException {
    while (true) {
      SSLEngineResult result = engine.unwrap(fromSocket.flip(), plain);
      fromSocket.compact();
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        return -1;
      }
      advance(result);
      if (result.bytesProduced() > 0) {
        return result.bytesProduced();
      }
      if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        if (!prepareToWrite() && hasUnwritten()) {
          return 0;
        }
      } else if (result.bytesConsumed() == 0) {
        int count = socket.read(fromSocket);
        if (count <= 0) {
          return count;
        }
      }
    }
  }

  private int wrap(ByteBuffer plain) throws IOException {
    SSLEngineResult result = engine.wrap(plain, toSocket.compact());
    toSocket.flip();
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("the session ended: " + result.getStatus());
    }
    advance(result);
    return result.bytesProduced();
  }

  private void advance(SSLEngineResult result) throws SSLException {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    if (!trusted && result.getHandshakeStatus() == HandshakeStatus.FINISHED) {
      if (Credentials.accessOf(engine.getSession()) != Credentials.Access.MONITOR) {
        throw new SSLPeerUnverifiedException("its certificate is not a monitor's");
      }
      trusted = true;
    }
  }

  /** Returns whether the socket has taken all records. */
  boolean flush() throws IOException {
    if (toSocket.hasRemaining()) {
      socket.write(toSocket);
    }
    return !toSocket.hasRemaining();
  }
}

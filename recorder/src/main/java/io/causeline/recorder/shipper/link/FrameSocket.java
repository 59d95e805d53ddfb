package io.causeline.recorder.shipper.link;

import io.causeline.recorder.base.Log;
import io.causeline.recorder.ring.Yielding;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.LocalUser;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.security.cert.Certificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frames to and from one monitor, over a socket that never blocks. */
final class FrameSocket implements AutoCloseable {
  /** The one that this end shows, if any. */
  final @Nullable Certificate certificate;

  private final SocketChannel socket;
  private final SelectionKey key;
  private final Yielding yielding;
  private final @Nullable TlsLayer tls;
  private final Deque<ByteBuffer> outgoing = new ArrayDeque<>();
  private ByteBuffer incoming;
  private boolean socketFull;
  private boolean ended;
  private boolean ownerChecked;

  FrameSocket(
      InetSocketAddress address,
      @Nullable Credentials credentials,
      Selector selector,
      Object owner,
      Yielding yielding)
      throws IOException {
    this.yielding = yielding;
    certificate = credentials == null ? null : credentials.chain()[0];
    if (address.isUnresolved()) {
      throw new UnknownHostException("the host is unknown");
    }
    if (credentials == null && !address.getAddress().isLoopbackAddress()) {
      throw new ProtocolException("off loopback, the agent needs the option credentials=DIR");
    }
    socket = SocketChannel.open();
    try {
      socket.configureBlocking(false);
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      socket.connect(address);
      key = socket.register(selector, SelectionKey.OP_CONNECT, owner);
      tls = credentials == null ? null : new TlsLayer(socket, credentials);
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
    incoming = ByteBuffer.allocate(tls == null ? 1 << 10 : 2 * tls.plainBytesMax());
  }

  void send(AgentMessage message) {
    outgoing.addLast(ByteBuffer.wrap(AgentMessages.encode(message)));
  }

  /** Says whether arriving bytes, and room in a full socket, are to wake the sender. */
  void wakeOn(boolean arrival, boolean room) {
    int whenConnected =
        (arrival ? SelectionKey.OP_READ : 0) | (room && socketFull ? SelectionKey.OP_WRITE : 0);
    key.interestOps(room && socket.isConnectionPending() ? SelectionKey.OP_CONNECT : whenConnected);
  }

  /** Any user can take a local monitor's port while it is down, and would then send the rules. */
  private boolean isConnected() throws IOException {
    boolean connected = socket.finishConnect();
    if (connected && tls == null && !ownerChecked) {
      LocalUser.requireServer((InetSocketAddress) socket.getRemoteAddress());
      ownerChecked = true;
    }
    return connected;
  }

  /** Writes what the socket will take, and returns whether that was everything. */
  boolean flush() throws IOException {
    if (!isConnected()) {
      return false;
    }
    boolean ready = tls == null || tls.prepareToWrite();
    while (ready && !outgoing.isEmpty()) {
      yielding.yieldCore();
      ByteBuffer first = outgoing.getFirst();
      if (tls == null) {
        socket.write(first);
        ready = !first.hasRemaining();
      } else {
        ready = tls.write(first);
      }
      if (!first.hasRemaining()) {
        outgoing.removeFirst();
      }
    }
    ready = ready && (tls == null || tls.flush());
    socketFull = tls == null ? !ready : tls.hasUnwritten();
    return ready;
  }

  /** Returns the messages that have arrived. Those that came before the stream's end are kept. */
  List<AgentMessage> receive() throws IOException {
    List<AgentMessage> messages = new ArrayList<>();
    boolean more = isConnected();
    while (more && !ended) {
      yielding.yieldCore();
      int room = incoming.remaining();
      int count = tls == null ? socket.read(incoming) : tls.read(incoming);
      ended = count < 0;
      more = tls == null ? count == room : count > 0;
      decodeInto(messages);
    }
    if (ended && messages.isEmpty()) {
      throw new EOFException("it closed the connection");
    }
    return messages;
  }

  private void decodeInto(List<AgentMessage> messages) throws ProtocolException {
    incoming.flip();
    while (incoming.remaining() >= AgentMessages.LENGTH_BYTES) {
      int length = AgentMessages.checkLength(incoming.getInt(incoming.position()));
      if (incoming.remaining() < AgentMessages.LENGTH_BYTES + length) {
        break;
      }
      byte[] body = new byte[length];
      incoming.position(incoming.position() + AgentMessages.LENGTH_BYTES).get(body);
      messages.add(AgentMessages.decode(body));
    }
    incoming.compact();
    if (incoming.position() > incoming.capacity() / 2) {
      incoming = ByteBuffer.allocate(2 * incoming.capacity()).put(incoming.flip());
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      Log.warn("cannot close a socket: " + e);
    }
  }
}

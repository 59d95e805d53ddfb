package io.causeline.api;

import io.causeline.ledger.Known;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.IO;

/**
 * A port that can tell what the monitor knew before a request arrived. A request may wait for any
 * time in the queue of new connections, in its socket, or behind another. But whatever was known
 * when those were last seen empty was known before it came.
 */
final class ArrivalPort extends ServerConnector {
  /** Well within the time for which the acknowledgement of a change is held back. */
  private static final long LOOK_MILLIS = 100;

  private final Supplier<Known> known;
  private final Selector newConnections;
  private final Set<Line> lines = ConcurrentHashMap.newKeySet();
  private final Object looking = new Object();
  private Known atLastLook;
  private Known whenQueueWasEmpty;

  ArrivalPort(Server server, Supplier<Known> known, ConnectionFactory... protocols) {
    super(server, 1, 1, protocols);
    try {
      newConnections = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    this.known = known;
    atLastLook = known.get();
    whenQueueWasEmpty = atLastLook;
  }

  /** Call it before the request's body is read. */
  static Known knownBefore(Context http) {
    EndPoint end = connectionOf(http).getConnection().getEndPoint();
    return ((Line) (end instanceof EndPoint.Wrapper tls ? tls.unwrap() : end)).beforeLastRead;
  }

  /** Call it before an answer is sent. What its reader sends next then knows as much. */
  static void beforeAnswer(Context http) {
    try {
      ((ArrivalPort) connectionOf(http).getConnector()).look(false);
    } catch (IOException e) {
      LOG.debug("a connection could not be taken; the acceptor tries again", e);
    }
  }

  @Override
  public void open(ServerSocketChannel port) throws IOException {
    super.open(port);
    port.configureBlocking(false).register(newConnections, SelectionKey.OP_ACCEPT);
  }

  @Override
  public void accept(int acceptor) throws IOException {
    newConnections.select(ready -> {}, LOOK_MILLIS);
    look(true);
  }

  @Override
  public void close() {
    super.close();
    IO.close(newConnections);
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel socket, ManagedSelector selector, SelectionKey key) {
    Line line = new Line(socket, selector, key, (Known) key.attachment());
    line.setIdleTimeout(getIdleTimeout());
    lines.add(line);
    line.look();
    return line;
  }

  private void look(boolean due) throws IOException {
    synchronized (looking) {
      Known now = known.get();
      if (due || !now.equals(whenQueueWasEmpty)) {
        acceptAll(now);
      }
      // A socket that is not empty yet is looked at again when it has been read.
      if (!now.equals(atLastLook)) {
        atLastLook = now;
        lines.forEach(Line::look);
      }
    }
  }

  private void acceptAll(Known now) throws IOException {
    while (isAccepting() && getTransport() instanceof ServerSocketChannel port) {
      SocketChannel socket = port.accept();
      if (socket == null) {
        whenQueueWasEmpty = now;
        return;
      }
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      getSelectorManager().accept(socket, whenQueueWasEmpty);
    }
  }

  private static ConnectionMetaData connectionOf(Context http) {
    return ServletContextRequest.getServletContextRequest(http.req()).getConnectionMetaData();
  }

  private final class Line extends SocketChannelEndPoint {
    private final Object reading = new Object();
    private Known whenEmpty;
    private volatile Known beforeLastRead;

    /** Whether Jetty has handled every whole request that it has read. */
    private volatile boolean drained = true;

    Line(SocketChannel socket, ManagedSelector selector, SelectionKey key, Known atStart) {
      super(socket, selector, key, ArrivalPort.this.getScheduler());
      whenEmpty = atStart;
      beforeLastRead = atStart;
    }

    @Override
    public int fill(ByteBuffer buffer) throws IOException {
      synchronized (reading) {
        // TLS reads ahead, and a request that it still holds must not pass for a later one.
        if (!drained && !whenEmpty.equals(beforeLastRead)) {
          return 0;
        }
        int bytes = super.fill(buffer);
        if (bytes > 0) {
          drained = false;
          beforeLastRead = whenEmpty;
          look();
        }
        return bytes;
      }
    }

    @Override
    protected void needsFillInterest() {
      drained = true;
      super.needsFillInterest();
    }

    @Override
    public void onClose(Throwable cause) {
      lines.remove(this);
      super.onClose(cause);
    }

    void look() {
      synchronized (reading) {
        Known now = known.get();
        if (!now.equals(whenEmpty) && isEmpty()) {
          whenEmpty = now;
        }
      }
    }

    private boolean isEmpty() {
      try {
        return getChannel().socket().getInputStream().available() == 0;
      } catch (IOException closed) {
        return false;
      }
    }
  }
}

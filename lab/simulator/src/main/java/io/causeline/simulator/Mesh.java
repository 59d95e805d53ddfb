package io.causeline.simulator;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's connections to all the others: one for each pair, opened by the higher number. All
 * are open and have carried a greeting before the load starts.
 */
final class Mesh implements AutoCloseable {
  /** What the mesh tells its worker. */
  interface Listener {
    void onEnvelope(Envelope envelope);

    /** A worker vanished before it was done. These are its nodes' ids at the monitors. */
    void onDeath(int worker, int[] monitorIds);
  }

  private static final byte VERSION = 1;
  private static final byte HELLO = 0;
  private static final byte ENVELOPE = 1;
  private static final byte DONE = 2;
  private static final long REDIAL_NANOS = Duration.ofMillis(300).toNanos();

  /** What is known of another worker. */
  private static final class Peer {
    @Nullable Link link;
    int @Nullable [] monitorIds;
    boolean done;
  }

  private final Settings settings;
  private final int self;
  private final int[] ownMonitorIds;
  private final Listener listener;
  private final Selector selector = Selector.open();
  private final List<Peer> peers;
  private final List<Link> unflushed = new ArrayList<>();
  private final Figures peerFigures;
  private int greeted;
  private int finished;

  Mesh(Settings settings, int self, int[] ownMonitorIds, Listener listener) throws IOException {
    this.settings = settings;
    this.self = self;
    peerFigures = new Figures(settings.load());
    this.ownMonitorIds = ownMonitorIds;
    this.listener = listener;
    peers = settings.workers().stream().map(address -> new Peer()).toList();
  }

  /** Returns when every other worker has greeted this one. */
  void connect(Duration limit) throws IOException {
    long deadline = System.nanoTime() + limit.toNanos();
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(settings.workers().get(self), peers.size());
      server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
      long nextDial = System.nanoTime();
      while (greeted < peers.size() - 1) {
        long now = System.nanoTime();
        if (now - deadline > 0) {
          throw new IOException("these simulators did not answer: " + silentPeers());
        }
        if (now - nextDial >= 0) {
          dial();
          nextDial = now + REDIAL_NANOS;
        }
        poll(50);
      }
    }
  }

  /** Queues an envelope. One for a dead worker is lost, as on a real network. */
  void send(int worker, Envelope envelope) {
    Link link = peers.get(worker).link;
    if (link != null) {
      envelope.encode(begin(link, ENVELOPE, Envelope.BYTES_MAX));
      link.endFrame();
    }
  }

  /** Takes a worker for dead, though its link is still open. */
  void abandon(int worker) throws IOException {
    Link link = peers.get(worker).link;
    if (link != null) {
      drop(link);
    }
  }

  /** Tells everyone that this worker has nothing left to start, and what it counted. */
  void announceDone(Figures figures) {
    for (Peer peer : peers) {
      if (peer.link != null) {
        figures.encode(begin(peer.link, DONE, Figures.BYTES));
        peer.link.endFrame();
      }
    }
  }

  /** Whether every other worker is done or dead, and nothing waits to be written. */
  boolean isDone() {
    return finished == peers.size() - 1 && unflushed.isEmpty();
  }

  /** How long the slowest link has gone without taking all that it was given. */
  double secondsBehind() {
    return unflushed.isEmpty() ? 0 : (System.nanoTime() - unflushed.get(0).unsentSince()) / 1e9;
  }

  Figures peerFigures() {
    return peerFigures;
  }

  /** Writes what is queued and reads what has come, waiting for at most so long. */
  void poll(long waitMs) throws IOException {
    unflushed.removeIf(this::flush);
    if (waitMs > 0) {
      selector.select(waitMs);
    } else {
      selector.selectNow();
    }
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.channel() instanceof ServerSocketChannel server) {
        accept(server);
      } else if (key.isValid()) {
        serve(key);
      }
    }
    selector.selectedKeys().clear();
  }

  @Override
  public void close() throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }

  private void dial() throws IOException {
    for (int worker = 0; worker < self; worker++) {
      if (peers.get(worker).link == null) {
        Link link = register(SocketChannel.open(), SelectionKey.OP_CONNECT);
        peers.get(worker).link = link;
        try {
          if (link.channel().connect(settings.workers().get(worker))) {
            greet(link);
          }
        } catch (IOException notUpYet) {
          drop(link);
        }
      }
    }
  }

  private void accept(ServerSocketChannel server) throws IOException {
    for (SocketChannel channel = server.accept(); channel != null; channel = server.accept()) {
      greet(register(channel, SelectionKey.OP_READ));
    }
  }

  private Link register(SocketChannel channel, int interest) throws IOException {
    Link link = new Link(channel);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.configureBlocking(false).register(selector, interest, link);
    return link;
  }

  private void greet(Link link) {
    link.channel().keyFor(selector).interestOps(SelectionKey.OP_READ);
    ByteBuffer body = begin(link, HELLO, 1 + Integer.BYTES * (3 + ownMonitorIds.length));
    body.put(VERSION).putInt(settings.fingerprint()).putInt(self).putInt(ownMonitorIds.length);
    IntStream.of(ownMonitorIds).forEach(body::putInt);
    link.endFrame();
    flush(link);
  }

  private void serve(SelectionKey key) throws IOException {
    Link link = (Link) key.attachment();
    try {
      if (key.isConnectable()) {
        link.channel().finishConnect();
        greet(link);
      } else if (!link.read(frame -> onFrame(link, frame))) {
        drop(link);
      }
    } catch (IOException broken) {
      drop(link);
    }
  }

  private void onFrame(Link link, ByteBuffer frame) {
    byte type = frame.get();
    if (type == ENVELOPE) {
      listener.onEnvelope(Envelope.decode(frame));
    } else if (type == DONE) {
      peerFigures.addEncoded(frame);
      peers.get(workerOf(link)).done = true;
      finished++;
    } else if (frame.get() == VERSION && frame.getInt() == settings.fingerprint()) {
      Peer peer = peers.get(frame.getInt());
      peer.link = link;
      peer.monitorIds = IntStream.generate(frame::getInt).limit(frame.getInt()).toArray();
      greeted++;
    } else {
      throw new IllegalArgumentException("another simulator was started with different options");
    }
  }

  private void drop(Link link) throws IOException {
    link.channel().close();
    int worker = workerOf(link);
    if (worker < 0) {
      return;
    }
    Peer peer = peers.get(worker);
    peer.link = null;
    if (peer.monitorIds != null && !peer.done) {
      finished++;
      listener.onDeath(worker, peer.monitorIds);
    }
  }

  private ByteBuffer begin(Link link, byte type, int bytesMax) {
    if (!link.hasUnsent()) {
      unflushed.add(link);
    }
    return link.beginFrame(1 + bytesMax).put(type);
  }

  /** Returns whether nothing more can be written. The reader finds out about a broken link. */
  private boolean flush(Link link) {
    try {
      link.flush();
      return !link.hasUnsent();
    } catch (IOException broken) {
      return true;
    }
  }

  private int workerOf(Link link) {
    return IntStream.range(0, peers.size())
        .filter(worker -> peers.get(worker).link == link)
        .findAny()
        .orElse(-1);
  }

  private List<String> silentPeers() {
    return IntStream.range(0, peers.size())
        .filter(worker -> worker != self && peers.get(worker).monitorIds == null)
        .mapToObj(worker -> settings.workers().get(worker).toString())
        .toList();
  }
}

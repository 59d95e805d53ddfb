package io.causeline.simulator;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's connections to the other processes: one to the worker with the same place in each,
 * opened by the higher number. A link for each pair of workers would carry a packet for every few
 * messages. All are open, and every process has said so, before the load starts.
 */
final class Mesh implements AutoCloseable {
  /** What the mesh tells its worker. */
  interface Listener {
    void onEnvelope(Envelope envelope);

    /** A process vanished before it was done. These are the ids of its linked worker's nodes. */
    void onDeath(int process, int[] monitorIds);
  }

  private static final byte VERSION = 2;
  private static final byte HELLO = 0;
  private static final byte ENVELOPE = 1;
  private static final byte DONE = 2;
  private static final byte READY = 3;
  private static final byte BEAT = 4;

  /** Among many processes, each dials less often, so that they do not flood a slow starter. */
  private static final long REDIAL_NANOS = Duration.ofMillis(300).toNanos();

  private static final long REDIAL_NANOS_PER_PEER = Duration.ofMillis(3).toNanos();

  /** Some networks forget an idle path, and are slow to find it again. */
  private static final long BEAT_NANOS = Duration.ofSeconds(5).toNanos();

  /** What is known of another process. */
  private static final class Peer {
    @Nullable Link link;
    int @Nullable [] monitorIds;
    boolean ready;
    boolean done;
    boolean usedSinceBeat;

    boolean hasAnswered() {
      return done || monitorIds != null;
    }
  }

  private final Settings settings;
  private final List<InetSocketAddress> addresses;
  private final int self;
  private final int[] ownMonitorIds;
  private final Listener listener;
  private final Selector selector = Selector.open();
  private final List<Peer> peers;
  private final List<Link> unflushed = new ArrayList<>();
  private final Figures peerFigures;
  private final ServerSocketChannel server = ServerSocketChannel.open();
  private long nextDial = System.nanoTime();
  private long nextBeat = nextDial + BEAT_NANOS;

  /** {@code addresses} has one for each process, and {@code self} is this one's place there. */
  Mesh(
      Settings settings,
      List<InetSocketAddress> addresses,
      int self,
      int[] ownMonitorIds,
      Listener listener)
      throws IOException {
    this.settings = settings;
    this.addresses = addresses;
    this.self = self;
    peerFigures = new Figures(settings.load());
    this.ownMonitorIds = ownMonitorIds;
    this.listener = listener;
    peers = addresses.stream().map(address -> new Peer()).toList();
    peers.get(self).done = true;
    if (peers.size() > 1) {
      server.bind(addresses.get(self), peers.size());
      server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    }
  }

  /** Works at the connections for a moment. Returns true once every live process has them all. */
  boolean connect() throws IOException {
    long now = System.nanoTime();
    if (now - nextDial >= 0) {
      dial();
      nextDial = now + REDIAL_NANOS + peers.size() * REDIAL_NANOS_PER_PEER;
    }
    if (!peers.get(self).ready && peers.stream().allMatch(Peer::hasAnswered)) {
      peers.get(self).ready = true;
      peers.forEach(peer -> signal(peer, READY));
    }
    poll(5);
    return peers.get(self).ready && peers.stream().allMatch(peer -> peer.ready || peer.done);
  }

  /** The lowest id that the monitors gave to a node of this worker or of a linked one. */
  int lowestMonitorId() {
    return Stream.concat(Stream.of(ownMonitorIds), peers.stream().map(peer -> peer.monitorIds))
        .filter(Objects::nonNull)
        .flatMapToInt(IntStream::of)
        .min()
        .orElseThrow();
  }

  /** The ids of the nodes of a process's linked worker. None for this one, or one that is dead. */
  int[] monitorIdsOf(int process) {
    return Objects.requireNonNullElse(peers.get(process).monitorIds, new int[0]);
  }

  /** The places of the processes that have not answered. */
  List<Integer> unanswered() {
    return IntStream.range(0, peers.size())
        .filter(process -> !peers.get(process).hasAnswered())
        .boxed()
        .toList();
  }

  /** Those that have not answered, or else those that still wait for another. */
  List<InetSocketAddress> awaited() {
    return IntStream.range(0, peers.size())
        .filter(
            process -> {
              Peer peer = peers.get(process);
              return peers.get(self).ready ? !peer.ready && !peer.done : !peer.hasAnswered();
            })
        .mapToObj(addresses::get)
        .toList();
  }

  /** Queues an envelope. One for a dead process is lost, as on a real network. */
  void send(int process, Envelope envelope) {
    Peer peer = peers.get(process);
    Link link = peer.link;
    if (link != null) {
      envelope.encode(begin(link, ENVELOPE, Envelope.BYTES_MAX));
      link.endFrame();
      peer.usedSinceBeat = true;
    }
  }

  /** Takes a process for dead, though its link may still be open. */
  void abandon(int process) throws IOException {
    Link link = peers.get(process).link;
    if (link != null) {
      drop(link);
    }
    noteDeath(process);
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

  /** Whether every other process is done or dead, and nothing waits to be written. */
  boolean isDone() {
    return unflushed.isEmpty() && peers.stream().allMatch(peer -> peer.done);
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
    beatIfDue();
    unflushed.removeIf(this::flush);
    if (waitMs > 0) {
      selector.select(waitMs);
    } else {
      selector.selectNow();
    }
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.channel().equals(server)) {
        accept();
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
    server.close();
    selector.close();
  }

  private void beatIfDue() {
    if (System.nanoTime() - nextBeat >= 0) {
      nextBeat = System.nanoTime() + BEAT_NANOS;
      for (Peer peer : peers) {
        if (!peer.usedSinceBeat) {
          signal(peer, BEAT);
        }
        peer.usedSinceBeat = false;
      }
    }
  }

  private void signal(Peer peer, byte type) {
    if (peer.link != null && peer.monitorIds != null) {
      begin(peer.link, type, 0);
      peer.link.endFrame();
    }
  }

  private void dial() throws IOException {
    for (int process = 0; process < self; process++) {
      if (peers.get(process).link == null && !peers.get(process).done) {
        Link link = register(SocketChannel.open(), SelectionKey.OP_CONNECT);
        peers.get(process).link = link;
        try {
          if (link.channel().connect(addresses.get(process))) {
            greet(link);
          }
        } catch (IOException notUpYet) {
          drop(link);
        }
      }
    }
  }

  private void accept() throws IOException {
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
      peers.get(processOf(link)).done = true;
    } else if (type == READY) {
      peers.get(processOf(link)).ready = true;
    } else if (type == HELLO) {
      onHello(link, frame);
    }
  }

  private void onHello(Link link, ByteBuffer frame) {
    if (frame.get() == VERSION && frame.getInt() == settings.fingerprint()) {
      Peer peer = peers.get(frame.getInt());
      peer.link = link;
      peer.monitorIds = IntStream.generate(frame::getInt).limit(frame.getInt()).toArray();
    } else {
      throw new IllegalArgumentException("another simulator was started with different options");
    }
  }

  private void drop(Link link) throws IOException {
    link.channel().close();
    int process = processOf(link);
    if (process >= 0) {
      peers.get(process).link = null;
      if (peers.get(process).monitorIds != null) {
        noteDeath(process);
      }
    }
  }

  private void noteDeath(int process) {
    Peer peer = peers.get(process);
    if (!peer.done) {
      peer.done = true;
      listener.onDeath(process, Objects.requireNonNullElse(peer.monitorIds, new int[0]));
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

  private int processOf(Link link) {
    return IntStream.range(0, peers.size())
        .filter(process -> peers.get(process).link == link)
        .findAny()
        .orElse(-1);
  }
}

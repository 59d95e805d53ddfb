package io.causeline.monitor.net;

import io.causeline.engine.host.HeapPool;
import io.causeline.ledger.security.KnownAddresses;
import io.causeline.ledger.security.Loopback;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Release;
import io.causeline.wire.WireException;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This monitor's connections with the others: one that it opens to each for sending, and one that
 * each opens to it. A connection begins with a greeting, which has a magic number, the protocol's
 * version, the release and the sender's name.
 */
public final class PeerNetwork {
  public static final int BODY_BYTES_MAX = 64 << 20;

  private static final long MAGIC = 0x43534c4e50454552L;
  private static final int GREETING = 0;

  /** After a partition, a new connection is quicker than waiting for TCP to try again. */
  private static final long UNANSWERED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A peer that has stopped is tried this rarely, and at once when it has connected to this one.
   */
  private static final long REFUSED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Takes the other monitors' frames. A {@link WireException} closes the frame's connection. */
  public interface Receiver {
    /** Called on the exchange thread. */
    void received(String peer, int type, byte[] body);

    /** Called first, on a network thread. Returns false to leave the frame to {@link #received}. */
    default boolean takeAtOnce(String peer, int type, byte[] body) {
      return false;
    }
  }

  private final Sockets sockets;
  private final String self;
  private final int version;
  private final Executor resolver;
  private final Counters counters;
  private final Map<String, PeerLink> links = new ConcurrentHashMap<>();
  private final Map<String, String> releases = new ConcurrentHashMap<>();
  private final Set<String> greeted = ConcurrentHashMap.newKeySet();
  private final Backlogs backlogs;
  private volatile List<String> members = List.of();

  /**
   * @param resolver runs host name look-ups, which may block
   * @param heap for the frames that wait to be sent
   */
  public PeerNetwork(
      Sockets sockets,
      String self,
      int version,
      Executor resolver,
      HeapPool.Share heap,
      Counters counters) {
    backlogs = new Backlogs(heap);
    this.sockets = sockets;
    this.self = self;
    this.version = version;
    this.resolver = resolver;
    this.counters = counters;
  }

  public void listen(String host, int port, Receiver receiver) throws IOException {
    sockets.listen(
        host, port, Access.MONITOR, BODY_BYTES_MAX + 1, channel -> new Inbound(receiver));
  }

  /**
   * Queues a frame from any thread, and never waits. The body is not copied until it is written, so
   * it must not change.
   *
   * @param type from 1 to 255
   * @return false if the frame is dropped, since the peer is down or too far behind. One that is
   *     queued may still be lost with its connection
   */
  public boolean send(String peer, int type, byte[] body, SendTiming timing) {
    if (body.length > BODY_BYTES_MAX) {
      throw new IllegalArgumentException("a frame of " + body.length + " bytes is too large");
    }
    PeerLink link = links.get(peer);
    return link != null && link.send(new FrameReader.Frame(type, body), timing);
  }

  /** Whether frames have been waiting for the peer for 300 ms without a break. */
  public boolean isBackedUp(String peer) {
    PeerLink link = links.get(peer);
    return link != null && link.isBackedUp();
  }

  /** The release that a monitor last said it runs; null if it has never connected. */
  public @Nullable String release(String name) {
    return name.equals(self) ? Release.NAME : releases.get(name);
  }

  /**
   * Opens and closes connections as members come and go. Call it often, on the exchange thread.
   *
   * @param refused is told of each peer whose port has refused a connection
   */
  public void follow(List<String> names, Predicate<String> isLive, Consumer<String> refused) {
    members = names;
    backlogs.review();
    long now = System.nanoTime();
    links.forEach(
        (peer, link) -> {
          if (isLive.test(peer)) {
            link.answeredAtNanos = now;
          }
          if (link.wasRefused() && link.isClosed()) {
            refused.accept(peer);
          }
          boolean rests =
              link.wasRefused()
                  && now - link.answeredAtNanos < REFUSED_NANOS
                  && !greeted.remove(peer);
          if ((link.isClosed() && !rests)
              || now - link.answeredAtNanos > UNANSWERED_NANOS
              || !names.contains(peer)) {
            links.remove(peer);
            link.close();
          }
        });
    for (String peer : names) {
      if (!peer.equals(self) && !links.containsKey(peer)) {
        PeerLink link = new PeerLink(sockets, greeting(), backlogs, counters);
        links.put(peer, link);
        resolver.execute(() -> open(link, peer));
      }
    }
  }

  private void open(PeerLink link, String peer) {
    MonitorAddress name = MonitorAddress.parse(peer);
    List<InetSocketAddress> found = KnownAddresses.OF_THIS_PROCESS.of(name.host(), name.peerPort());
    if (found.isEmpty()) {
      return;
    }
    InetSocketAddress address = found.get(0);
    if (sockets.mayConnectTo(address)) {
      link.connect(address);
    } else {
      counters.warn(Count.BAD_CONNECTIONS, Loopback.refusal(peer));
    }
  }

  private FrameReader.Frame greeting() {
    ByteWriter body = new ByteWriter().int64(MAGIC).varint(version).text(Release.NAME).text(self);
    return new FrameReader.Frame(GREETING, body.toArray());
  }

  /** Returns the sender's name. */
  String readGreeting(int type, byte[] body) {
    ByteReader in = new ByteReader(body);
    if (type != GREETING || in.int64() != MAGIC) {
      throw new WireException("the peer is not a Causeline monitor");
    }
    int theirs = in.count();
    String release = in.text();
    if (theirs != version) {
      throw new WireException(
          "the peer runs release %s with protocol %d, and this monitor release %s with protocol %d"
              .formatted(release, theirs, Release.NAME, version));
    }
    String sender = in.text();
    releases.put(sender, release);
    greeted.add(sender);
    return sender;
  }

  private final class Inbound implements FrameListener {
    private final Receiver receiver;
    private @Nullable String peer;

    Inbound(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public boolean takeAtOnce(int type, byte[] body) {
      if (peer == null) {
        peer = readGreeting(type, body);
        return true;
      }
      // A monitor that was removed, or one of another cluster, is not heard.
      return !members.contains(peer) || receiver.takeAtOnce(peer, type, body);
    }

    @Override
    public void received(int type, byte[] body) {
      receiver.received(Objects.requireNonNull(peer), type, body);
    }

    @Override
    public void closed() {}
  }
}

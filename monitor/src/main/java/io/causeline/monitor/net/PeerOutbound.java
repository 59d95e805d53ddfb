package io.causeline.monitor.net;

import io.causeline.ledger.Loopback;
import io.causeline.monitor.MonitorAddress;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.monitor.peer.PeerCodec;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.Peers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This monitor's connections to the others, one each, for sending. Batches are gathered for a few
 * milliseconds and written together. A peer that is slow misses batches and fetches them later.
 */
public final class PeerOutbound implements PeerLinks {
  private static final long GATHER_MILLIS = 20;
  private static final int GATHER_BYTES = 256 << 10;
  private static final WriteBufferWaterMark BACKLOG = new WriteBufferWaterMark(12 << 20, 16 << 20);

  /** After a partition, a new connection is quicker than waiting for TCP to try again. */
  private static final long UNANSWERED_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Transport transport;
  private final Peers peers;
  private final Executor resolver;
  private final Counters counters;
  private final Map<String, Link> links = new HashMap<>();
  private boolean flushDue;

  /** {@code resolver} runs host name look-ups, which may block. */
  public PeerOutbound(Transport transport, Peers peers, Executor resolver, Counters counters) {
    this.transport = transport;
    this.peers = peers;
    this.resolver = resolver;
    this.counters = counters;
  }

  @Override
  public void send(String peer, PeerMessage message) {
    if (!transport.isOnThread()) {
      transport.execute(() -> send(peer, message));
      return;
    }
    Link link = links.get(peer);
    if (link == null || link.channel == null) {
      return;
    }
    boolean isBatch = message instanceof PeerMessage.Batch;
    if (isBatch && !link.channel.isWritable()) {
      counters.add(Count.RELAYS_DROPPED);
      return;
    }
    link.add(link.channel, PeerCodec.encode(message));
    if (!isBatch) {
      link.flush();
    } else if (!flushDue) {
      flushDue = true;
      transport.schedule(GATHER_MILLIS, this::flush);
    }
  }

  /** Opens and closes connections as members come and go. Call it on the network thread. */
  public void tick() {
    for (Link link : List.copyOf(links.values())) {
      if (peers.live(link.peer) != null) {
        link.answeredAt = System.nanoTime();
      }
      if (System.nanoTime() - link.answeredAt > UNANSWERED_NANOS
          || !peers.members().contains(link.peer)) {
        link.close();
      }
    }
    for (String member : peers.members()) {
      if (!member.equals(peers.self()) && !links.containsKey(member)) {
        Link link = new Link(member);
        links.put(member, link);
        link.open();
      }
    }
  }

  private void flush() {
    flushDue = false;
    List.copyOf(links.values()).forEach(Link::flush);
  }

  private final class Link extends ChannelInboundHandlerAdapter {
    final String peer;
    long answeredAt = System.nanoTime();
    @Nullable Channel socket;

    /** The socket, once it may be written to. */
    @Nullable Channel channel;

    @Nullable ByteBuf gathered;
    boolean closed;

    Link(String peer) {
      this.peer = peer;
    }

    void open() {
      MonitorAddress address = MonitorAddress.parse(peer);
      resolver.execute(
          () -> {
            var resolved = new InetSocketAddress(address.host(), address.peerPort());
            transport.execute(() -> connect(resolved));
          });
    }

    private void connect(InetSocketAddress address) {
      if (closed || address.isUnresolved()) {
        return;
      }
      if (!transport.mayConnectTo(address)) {
        counters.warn(Count.BAD_CONNECTIONS, Loopback.refusal(peer));
        return;
      }
      Channel opened = transport.connect(address, this).channel();
      // Out of file descriptors, Netty returns a stand-in that throws when it is closed.
      if (opened.isRegistered()) {
        socket = opened;
        socket.closeFuture().addListener(done -> close());
      }
    }

    void add(Channel to, PeerCodec.Encoded message) {
      if (gathered == null) {
        gathered = to.alloc().directBuffer(Math.max(GATHER_BYTES / 4, message.body().length + 8));
      }
      gathered.writeInt(message.body().length + 1).writeByte(message.type());
      gathered.writeBytes(message.body());
      if (gathered.readableBytes() >= GATHER_BYTES) {
        flush();
      }
    }

    void flush() {
      if (gathered != null && channel != null) {
        ByteBuf bytes = gathered;
        gathered = null;
        transport.write(channel, bytes);
      }
    }

    void close() {
      closed = true;
      links.remove(peer, this);
      ReferenceCountUtil.release(gathered);
      gathered = null;
      channel = null;
      if (socket != null) {
        var unused = socket.close();
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      channel = context.channel();
      channel.config().setWriteBufferWaterMark(BACKLOG);
      add(channel, PeerCodec.greeting(peers.self()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      transport.fail(context.channel(), cause);
    }
  }
}

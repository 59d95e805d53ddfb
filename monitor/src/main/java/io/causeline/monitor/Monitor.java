package io.causeline.monitor;

import io.causeline.api.ApiConfig;
import io.causeline.api.ApiServer;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.RaftLedger;
import io.causeline.ledger.RenewedCredentials;
import io.causeline.monitor.net.AgentConnection;
import io.causeline.monitor.net.Delivery;
import io.causeline.monitor.net.PeerNetwork;
import io.causeline.monitor.net.Transport;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.store.PieceStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** One running monitor: it gives the {@link Stages} a real machine, network and ledger. */
public final class Monitor implements AutoCloseable {
  private static final int SEGMENT_BYTES = 8 << 20;

  private final MonitorConfig config;
  private final MemoryPlan memory = MemoryPlan.ofThisProcess();
  private final Counters counters = new Counters();
  private final ClusterClock clock = new ClusterClock(RealMachine::monotonicMicros);
  private final Workers workers = new Workers(counters);
  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private volatile LongSupplier timeBeforeClock = RealMachine::wallClockMicros;

  private Monitor(MonitorConfig config) {
    this.config = config;
  }

  /** Opens the monitor's ports and returns. It does not wait for the other monitors. */
  public static Monitor start(MonitorConfig config) throws IOException {
    Monitor monitor = new Monitor(config);
    try {
      monitor.open();
    } catch (IOException | RuntimeException e) {
      monitor.close();
      throw e;
    }
    return monitor;
  }

  @Override
  public synchronized void close() {
    workers.stopLoops();
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        counters.bug(e);
      }
    }
    workers.close();
  }

  private void open() throws IOException {
    lockFolder();
    memory.warnIfTooLarge();
    Path credentials = config.credentials();
    RenewedCredentials tls = credentials == null ? null : new RenewedCredentials(credentials);
    // The ledger comes first, since it says where Netty unpacks its native code.
    Ledger ledger = openLedger();
    Transport transport =
        keep(
            new Transport(
                tls, Transport.defaultThreads(), workers.pool("handshakes", 1), counters));
    Peers peers =
        new Peers(
            config.self().toString(),
            config.members().stream().map(MonitorAddress::toString).toList(),
            RealMachine::monotonicMicros);
    PeerNetwork network =
        new PeerNetwork(
            transport, peers.self(), Topic.PROTOCOL_VERSION, workers.pool("names", 2), counters);
    PeerLinks links = links(network);
    var around =
        new Surroundings(RealMachine::monotonicMicros, clock, ledger, peers, links, counters);
    var figures = new Figures(config.dir(), tls, transport);
    var machine = keep(new RealMachine(config, memory, workers, transport, figures, counters));
    Stages stages = new Stages(around, machine, limits());

    String host = config.bindHost();
    AgentConnection.listen(transport, host, config.self().agentPort(), stages.intake());
    network.listen(
        host,
        config.self().peerPort(),
        (peer, type, body) -> stages.received(peer, Topic.of(type), body));
    transport.repeat(
        Exchange.TICK_MICROS,
        () -> {
          network.follow(peers.members(), peer -> peers.live(peer) != null);
          stages.tick();
        });
    Runnable stopListening = ledger.onChange(view -> stages.ledgerChanged());
    opened.push(stopListening::run);
    stages.start();

    var http = new InetSocketAddress(host, config.self().httpPort());
    var backend = new MonitorBackend(around, new StatusPage(stages, network));
    keep(ApiServer.start(new ApiConfig(http, credentials, config.webhooks()), backend));
  }

  /** Before anything else touches the folder: a second monitor would cut the first one's files. */
  private void lockFolder() throws IOException {
    Path lock = Files.createDirectories(config.dir()).resolve("lock");
    FileChannel file =
        keep(FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    try {
      if (file.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException("another monitor is using " + config.dir(), e);
    }
  }

  private Ledger openLedger() throws IOException {
    Ledger ledger =
        keep(
            RaftLedger.open(
                new LedgerConfig(
                    config.dir().resolve("ledger"),
                    config.self().member(),
                    config.members().stream().map(MonitorAddress::member).toList(),
                    config.credentials(),
                    () -> clock.known() ? clock.now() : timeBeforeClock.getAsLong(),
                    config.bindHost())));
    // A leader that has not yet learnt the cluster's time must not bring in its own wall clock.
    timeBeforeClock =
        () ->
            ledger.view().rosterTime() > 0
                ? ledger.view().rosterTime()
                : RealMachine.wallClockMicros();
    return ledger;
  }

  private Stages.Limits limits() {
    long inMemory = Math.min(memory.batchLogBytes(), config.logBytes());
    return new Stages.Limits(
        new PieceStore.Limits(
            SEGMENT_BYTES,
            Math.max(2L * SEGMENT_BYTES, inMemory),
            config.logBytes(),
            memory.pieces(),
            config.logAge().toMillis() * 1_000),
        memory.bufferBytes());
  }

  private static PeerLinks links(PeerNetwork network) {
    return new PeerLinks() {
      @Override
      public void send(String peer, Topic topic, byte[] body) {
        network.send(peer, topic.type(), body, delivery(topic));
      }

      @Override
      public boolean isBackedUp(String peer) {
        return network.isBackedUp(peer);
      }
    };
  }

  private static Delivery delivery(Topic topic) {
    return switch (topic) {
      case HEARTBEAT, PIECES_HELD -> Delivery.AHEAD;
      case PIECE, FETCHED_PIECE -> Delivery.GATHERED;
      case FETCH_ANSWERED, CHAIN_PART -> Delivery.AT_ONCE;
      case FETCH, CHAIN_PART_WANTED, FOR_SLICE_OWNER, FOR_KEY_OWNER -> Delivery.PROMPT;
    };
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }
}

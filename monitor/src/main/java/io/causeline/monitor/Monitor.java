package io.causeline.monitor;

import io.causeline.api.ApiConfig;
import io.causeline.api.ApiServer;
import io.causeline.engine.Engine;
import io.causeline.engine.EngineConfig;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.RaftLedger;
import io.causeline.ledger.RenewedCredentials;
import io.causeline.monitor.check.Checker;
import io.causeline.monitor.check.DiskCheckpoints;
import io.causeline.monitor.check.Outages;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.check.SpillingState;
import io.causeline.monitor.check.Surroundings;
import io.causeline.monitor.intake.Exchange;
import io.causeline.monitor.intake.LogUpkeep;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.log.DiskSegments;
import io.causeline.monitor.net.AgentConnection;
import io.causeline.monitor.net.Delivery;
import io.causeline.monitor.net.PeerNetwork;
import io.causeline.monitor.net.Transport;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.PeerCodec;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.Peers;
import io.causeline.report.Times;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** One running monitor: it gives the {@link Exchange} and the {@link Checker} a real machine. */
public final class Monitor implements AutoCloseable {
  private static final int SEGMENT_BYTES = 8 << 20;

  private final MonitorConfig config;
  private final MemoryPlan memory = MemoryPlan.ofThisProcess();
  private final Counters counters = new Counters();
  private final ClusterClock clock = new ClusterClock(Monitor::monotonic);
  private final Workers workers = new Workers(counters);
  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private volatile LongSupplier timeBeforeClock = Monitor::wallClock;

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
            Monitor::monotonic);
    PeerNetwork network =
        new PeerNetwork(
            transport, peers.self(), PeerCodec.VERSION, workers.pool("names", 2), counters);
    PeerLinks links =
        (peer, message) -> {
          PeerCodec.Encoded frame = PeerCodec.encode(message);
          network.send(
              peer,
              frame.type(),
              frame.body(),
              message instanceof PeerMessage.Batch ? Delivery.GATHERED : Delivery.AT_ONCE);
        };
    Rulebook rulebook = new Rulebook(workers.pool("rules", 1), counters);
    DiskSegments disk = new DiskSegments(config.dir().resolve("log"));
    Surroundings around =
        new Surroundings(
            Monitor::monotonic,
            clock,
            ledger,
            new Outages(ledger, clock),
            rulebook,
            openLog(disk),
            peers,
            links,
            counters);
    Checker checker = checker(around);
    Figures figures = new Figures(around, config.dir(), tls, transport);
    Executor reader = workers.droppingWhenBehind("log-reader", 256);
    Exchange exchange =
        new Exchange(
            around,
            checker,
            new Exchange.Host(transport, reader, Monitor::wallClock, figures::counters));

    String host = config.bindHost();
    AgentConnection.listen(transport, host, config.self().agentPort(), exchange.intake());
    network.listen(
        host,
        config.self().peerPort(),
        (peer, type, body) ->
            exchange.received(peer, PeerCodec.decode(new PeerCodec.Encoded(type, body))));
    transport.repeat(
        Exchange.TICK_MICROS,
        () -> {
          network.follow(peers.members(), peer -> peers.live(peer) != null);
          exchange.tick();
        });
    workers.loop("checker", Checker.TICK_MICROS, checker::tick);
    LogUpkeep upkeep = new LogUpkeep(around);
    workers.loop(
        "log-writer",
        LogUpkeep.TICK_MICROS,
        () -> {
          disk.cache(!checker.strained());
          return upkeep.tick();
        });

    var http = new InetSocketAddress(host, config.self().httpPort());
    var backend =
        new MonitorBackend(around, new StatusPage(around, checker, exchange, figures, network));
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
        () -> ledger.view().rosterTime() > 0 ? ledger.view().rosterTime() : wallClock();
    return ledger;
  }

  private BatchLog openLog(DiskSegments disk) throws IOException {
    return new BatchLog(
        disk,
        new BatchLog.Limits(
            SEGMENT_BYTES,
            Math.max(2L * SEGMENT_BYTES, Math.min(memory.batchLogBytes(), config.logBytes())),
            config.logBytes()));
  }

  private Checker checker(Surroundings around) throws IOException {
    SpillingState state =
        keep(
            new SpillingState(
                config.dir().resolve("state"), memory.stateBytes(), config.stateBytes(), counters));
    var engine = new EngineConfig(memory.stepLogBytes());
    engine.threads = config.threads();
    engine.executor = workers.pool("engine", config.threads());
    Executor writer = workers.droppingWhenBehind("checkpoints", 4);
    return new Checker(
        around,
        new DiskCheckpoints(config.dir().resolve("checkpoints"), writer, counters),
        () -> {
          engine.stateMemory = state.emptied();
          return new Engine(engine);
        });
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }

  private static long monotonic() {
    return System.nanoTime() / 1_000;
  }

  private static long wallClock() {
    return Times.micros(Instant.now());
  }
}

package io.causeline.monitor;

import io.causeline.api.ApiConfig;
import io.causeline.api.server.ApiServer;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.LedgerSizes;
import io.causeline.ledger.SetCompiler;
import io.causeline.ledger.View;
import io.causeline.ledger.Views;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.ledger.service.RaftLedger;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Surroundings;
import java.io.Closeable;
import java.io.File;
import java.io.IOError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running monitor: it gives the {@link Stages} a real machine, network and ledger. */
public final class Monitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);

  private static final String INIT_FILE = "init";

  private final MonitorConfig config;
  private final MemoryPlan memory = MemoryPlan.ofThisProcess();
  private final Counters counters = new Counters();
  private final ClusterClock clock = new ClusterClock(RealMachine::monotonicMicros);
  private final Workers workers = new Workers(counters);
  private volatile @Nullable RunningStages stages;
  private boolean closed;
  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private final KeptTime keptTime;
  private volatile LongSupplier timeBeforeClock;

  private Monitor(MonitorConfig config) {
    this.config = config;
    keptTime = KeptTime.ofThisMachine(config.dir().resolve("time"));
    timeBeforeClock = keptTime::now;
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

  /** Does for the monitor of this data folder, before it starts, what `monitors init` does. */
  public static void allowFounding(Path dir) throws IOException {
    Files.write(Files.createDirectories(dir).resolve(INIT_FILE), new byte[0]);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (stages != null) {
        stages.close();
      }
      closeAll(opened, counters);
    }
    workers.close();
  }

  /** Treats a failure of any thread of the process, such as the ledger's, as one of its own. */
  public void ownProcess() {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> counters.bug(failure));
  }

  static void closeAll(ArrayDeque<AutoCloseable> opened, Counters counters) {
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        counters.bug(e);
      }
    }
  }

  private void open() throws IOException {
    Path credentials = config.credentials();
    var http = new InetSocketAddress(config.bindHost(), config.self().httpPort());
    var api = new ApiConfig(http, credentials, config.webhooks());
    // The ledger comes first, since it says where Netty unpacks its native code.
    Ledger ledger = openOnceThereIsRoom(api);
    RenewedCredentials tls = credentials == null ? null : new RenewedCredentials(credentials);
    takeInitFile(ledger);
    stages = new RunningStages(config, memory, tls, ledger, clock, keptTime::now, counters);
    Executor renewal = workers.droppingWhenBehind("renewal", 1);
    Runnable stopListening =
        ledger.onChange(
            view -> {
              if (stages().areSuperseded()) {
                renewal.execute(() -> renewStages(tls, ledger));
              }
            });
    opened.push(stopListening::run);
    Executor merging = workers.droppingWhenBehind("merge", 1);
    SetCompiler cautious = SetEditor.compiler(/* restartOthers= */ false);
    opened.push(ledger.onChange(view -> merging.execute(() -> ledger.mergeGivenUp(cautious)))::run);
    Executor timekeeping = workers.droppingWhenBehind("time", 1);
    opened.push(ledger.onChange(view -> timekeeping.execute(() -> keepTime(view)))::run);

    var backend =
        new MonitorBackend(
            ledger,
            clock,
            () -> stages().status(),
            view -> stages().overdue(view),
            (query, job) -> stages().story(query, job),
            (study, job) -> stages().study(study, job),
            from -> stages().phases(from));
    keep(ApiServer.start(api, backend));
  }

  private Ledger openOnceThereIsRoom(ApiConfig api) throws IOException {
    boolean isNew = !Files.exists(config.dir().resolve("ledger"));
    if (isNew) {
      Mounts.OF_THIS_MACHINE.requireMounted(config.dir());
    }
    Supplier<@Nullable String> lack = () -> DiskRoom.whyNoStart(config.dir(), LedgerSizes.DEFAULT);
    Supplier<String> reason =
        () -> Objects.requireNonNullElse(lack.get(), Views.STARTING.problem());
    try (Closeable unused = lack.get() == null ? null : ApiServer.excusing(api, reason)) {
      if (isNew) {
        // Even a folder takes room. A ledger that is there first gives up its spare file.
        DiskRoom.awaitRoomToStart(config.dir());
      }
      lockFolder();
      memory.warnIfTooLarge();
      return openLedger();
    }
  }

  /** The file stays until there is a cluster, so that a first start may be interrupted. */
  private void takeInitFile(Ledger ledger) {
    File file = config.dir().resolve(INIT_FILE).toFile();
    if (!file.exists() || (ledger.allowFounding() && file.delete())) {
      return;
    }
    Executor disk = workers.droppingWhenBehind("init", 1);
    var removed = new AtomicBoolean();
    Consumer<View> removal =
        view -> {
          if (view.clusterId() != 0 && !removed.get()) {
            disk.execute(() -> removed.set(file.delete() || !file.exists()));
          }
        };
    opened.push(ledger.onChange(removal)::run);
  }

  private void keepTime(View view) {
    try {
      if (clock.known()) {
        boolean idle = Surroundings.isIdle(view);
        keptTime.note(clock.now(), idle);
      }
    } catch (IOException e) {
      LOG.debug("the cluster's time could not be kept", e);
    }
  }

  /** The ledger runs on meanwhile, since the recovered cluster may need its vote. */
  private synchronized void renewStages(@Nullable RenewedCredentials tls, Ledger ledger) {
    if (closed || !stages().areSuperseded()) {
      return;
    }
    LOG.warn("the cluster was recovered from older data, so this monitor drops its working state");
    stages().close();
    try {
      stages = new RunningStages(config, memory, tls, ledger, clock, keptTime::now, counters);
    } catch (IOException | RuntimeException e) {
      counters.bug(new IOError(e));
    }
  }

  private RunningStages stages() {
    return Objects.requireNonNull(stages);
  }

  /** Before anything else touches the folder: a second monitor would cut the first one's files. */
  private void lockFolder() throws IOException {
    Path lock = Files.createDirectories(config.dir()).resolve("lock");
    if (!Files.exists(lock) && !Files.exists(config.dir().resolve("log"))) {
      // No monitor has run here. A backup from before 0.4.0 would otherwise pass for an upgrade.
      RaftLedger.noteCopied(config.dir().resolve("ledger"));
    }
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
                    () -> stages == null ? Long.MAX_VALUE : stages().listeningSince(),
                    config.bindHost())));
    // A leader that has not yet learnt the cluster's time must not bring in its own wall clock.
    timeBeforeClock =
        () -> {
          long stored = ledger.unconfirmed().rosterTime();
          return stored > 0 ? stored : keptTime.now();
        };
    return ledger;
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }
}

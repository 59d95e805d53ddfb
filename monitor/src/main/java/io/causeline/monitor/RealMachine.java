package io.causeline.monitor;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.monitor.check.SpillingState;
import io.causeline.monitor.checkpoint.ChainFiles;
import io.causeline.monitor.checkpoint.DiskChains;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.runaway.Lookout;
import io.causeline.monitor.runaway.WarningFile;
import io.causeline.monitor.runaway.WarningStore;
import io.causeline.monitor.store.DiskArchive;
import io.causeline.monitor.store.DiskSegments;
import io.causeline.monitor.store.LedgerClaim;
import io.causeline.monitor.store.SegmentFiles;
import io.causeline.report.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This process's threads, clocks and disk. */
final class RealMachine implements Machine, AutoCloseable {
  private static final ElapsedTime ELAPSED =
      new ElapsedTime(
          RealMachine::awakeMicros,
          () -> System.currentTimeMillis() * 1_000,
          ElapsedTime::uptimeMicros);

  private final MonitorConfig config;
  private final MemoryPlan memory;
  private final Workers workers;
  private final Executor exchange;
  private final Executor reader;
  private final Executor compiler;
  private final Executor judges;
  private final Executor linkers;
  private final LongSupplier wallClock;
  private final LedgerClaim ledgerClaim;
  private final Figures figures;
  private final DiskSegments segments;
  private final DiskChains chains;
  private final WarningFile warnings;
  private final SpillingState state;
  private final SpillingState indexes;
  private final BusyTime linking = new BusyTime();
  private @Nullable DiskArchive archive;

  RealMachine(
      MonitorConfig config,
      MemoryPlan memory,
      Workers workers,
      Executor exchange,
      LongSupplier wallClock,
      LongSupplier ledgerWants,
      Figures figures,
      Counters counters)
      throws IOException {
    this.config = config;
    this.memory = memory;
    this.workers = workers;
    this.exchange = exchange;
    this.wallClock = wallClock;
    ledgerClaim = new LedgerClaim(ledgerWants, RealMachine::monotonicMicros);
    this.figures = figures;
    reader = workers.droppingWhenBehind("log-reader", 256);
    compiler = workers.pool("rules", 1);
    judges = workers.growingPool("judging");
    linkers = workers.growingPool("linking");
    segments = new DiskSegments(config.dir().resolve("log"));
    chains = new DiskChains(config.dir().resolve("checkpoints"));
    warnings =
        new WarningFile(
            config.dir().resolve("runaways"), workers.droppingWhenBehind("runaways", 1), counters);
    state =
        new SpillingState(
            config.dir().resolve("state"), memory.stateBytes(), config.stateBytes(), counters);
    indexes =
        new SpillingState(config.dir().resolve("indexes"), 0, memory.indexFileBytes(), counters);
  }

  static long monotonicMicros() {
    return ELAPSED.now();
  }

  /** It stands still in a suspend, but is the same in every process of one boot. */
  static long awakeMicros() {
    return System.nanoTime() / 1_000;
  }

  static long wallClockMicros() {
    return Times.micros(Instant.now());
  }

  @Override
  public long monotonic() {
    return monotonicMicros();
  }

  @Override
  public long systemClock() {
    return wallClockMicros();
  }

  @Override
  public long wallClock() {
    return wallClock.getAsLong();
  }

  @Override
  public Executor exchangeThread() {
    return exchange;
  }

  @Override
  public Executor readerThread() {
    return reader;
  }

  @Override
  public Executor compilerThread() {
    return compiler;
  }

  @Override
  public Loop loop(String name) {
    return workers.loop(name);
  }

  @Override
  public void lowerPriority(boolean lower) {
    workers.lowerPriority(lower);
  }

  @Override
  public SegmentFiles segmentFiles() {
    return segments;
  }

  @Override
  public ChainFiles chainFiles() {
    return chains;
  }

  @Override
  public WarningStore warningStore() {
    return warnings;
  }

  @Override
  public synchronized ArchiveFiles archiveFiles(long lineage) {
    if (archive == null || !archive.isOf(lineage)) {
      // The one before may have files open, which this one will delete.
      closeArchive();
      archive = new DiskArchive(archiveFolder(), lineage, ledgerClaim);
    }
    return archive;
  }

  private void closeArchive() {
    try {
      if (archive != null) {
        archive.close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public long archivedLineage() {
    return DiskArchive.lineageIn(archiveFolder());
  }

  private Path archiveFolder() {
    return config.dir().resolve("archive");
  }

  @Override
  public EngineConfig engineConfig(boolean forKeys, Lookout lookout) {
    var settings = new EngineConfig(memory.sliceBytes());
    settings.guard = lookout;
    settings.timeIsReal = true;
    settings.slicesMove = true;
    settings.archiving =
        config.archiveAge().isZero() ? EngineConfig.Archiving.NONE : EngineConfig.Archiving.ALL;
    settings.archiveCopies = config.archiveCopies();
    settings.archiveBytes = config.archiveBytes();
    settings.archiveMicros = config.archiveAge().toMillis() * 1_000;
    settings.threads = config.threads();
    settings.sliceCellBytesMax = memory.sliceCellBytes();
    settings.chainBytesMax = memory.chainBytes();
    settings.stopwatch = this::monotonic;
    settings.judgingMicros = workers::judgingMicros;
    settings.executor = forKeys ? judges : this::link;
    settings.indexMemory = longs -> hasDiskToSpare() ? indexes.allocate(longs) : null;
    if (forKeys) {
      settings.stateMemory = state.emptied();

      settings.keysMax = memory.keys();
      settings.partitionBytesMax = memory.partitionBytes();
    }
    return settings;
  }

  @Override
  public long linkingMicros() {
    return linking.micros() / config.threads();
  }

  @Override
  public Map<String, Long> figures() {
    return figures.read();
  }

  @Override
  public synchronized void close() throws IOException {
    state.close();
    indexes.close();
    closeArchive();
  }

  /** An index can be made again, so it leaves room for what cannot. */
  private boolean hasDiskToSpare() {
    return config.dir().toFile().getUsableSpace() > 2 * DiskRoom.bytesToLeave(config.dir());
  }

  void reserveState(long bytes) {
    state.reserve(bytes);
  }

  private void link(Runnable task) {
    linkers.execute(
        () -> {
          linking.begin();
          try {
            task.run();
          } finally {
            linking.end();
          }
        });
  }
}

package io.causeline.monitor;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.monitor.checkpoint.ChainFiles;
import io.causeline.monitor.runaway.Lookout;
import io.causeline.monitor.runaway.WarningStore;
import io.causeline.monitor.store.SegmentFiles;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** The threads, clocks and disks that a monitor's stages run on. A simulation has its own. */
public interface Machine {

  /** Microseconds from any origin. */
  long monotonic();

  /** Microseconds since 1970, as near to the cluster's time as this machine alone can tell. */
  long wallClock();

  /** The same as the machine's own clock has it, steps and all. It is only for display. */
  default long systemClock() {
    return wallClock();
  }

  /** The one thread on which all messages arrive. */
  Executor exchangeThread();

  /** One thread that may wait for the disk, and that drops tasks when it is behind. */
  Executor readerThread();

  /** One thread that runs every task, in order. */
  Executor compilerThread();

  /** Makes a thread that takes turns once it is started. */
  Loop loop(String name);

  /** Says whether checking must leave the processors to heartbeats, the ledger and the agents. */
  void lowerPriority(boolean lower);

  SegmentFiles segmentFiles();

  ChainFiles chainFiles();

  WarningStore warningStore();

  /** Whoever opens them deletes those of any other lineage. Call it on the archive's thread. */
  ArchiveFiles archiveFiles(long lineage);

  /** The lineage of the old slices on the disk, or 0 if there are none. */
  long archivedLineage();

  /** The settings for a new half of the engine. The last key owner's state memory is taken back. */
  EngineConfig engineConfig(boolean forKeys, Lookout lookout);

  /** The time that linking has taken so far, divided by the threads that it may use. */
  long linkingMicros();

  /** This process's own figures, for the status page. */
  Map<String, Long> figures();

  /** A thread that takes turns. */
  interface Loop {
    /** {@code turn} returns the microseconds until the next is due. */
    void start(LongSupplier turn);

    /** Has the next turn come within a few milliseconds. Any thread may call it. */
    void wake();

    /** The time that its turns have taken so far, the present one included. */
    long busyMicros();
  }
}

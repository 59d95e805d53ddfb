package io.causeline.monitor;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.slice.stored.ArchiveKeeper;
import io.causeline.engine.slice.stored.ClosedArchive;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archive's thread, and its mail. Until the monitor has the ledger its archive is closed, and
 * is read only if it or another closed one has to make room.
 */
final class ArchiveStage {
  /** A message that finds no room here is asked for again. */
  private static final int LETTERS_MAX = 16;

  private record Letter(String from, long lineage, boolean isFromClosed, ByteReader rest) {}

  private final Surroundings around;
  private final Machine machine;
  private final EngineConfig config;
  private final Post post;
  private final ArchiveKeeper open;
  private final Runnable wake;
  private final Queue<Letter> forClosed = new ArrayBlockingQueue<>(LETTERS_MAX);
  private final Set<String> mayBeClosed = ConcurrentHashMap.newKeySet();

  /** Counts are numbered by their time, which must go on rising after a restart. */
  private final long origin;

  private @Nullable ClosedArchive closed;
  private volatile long closedLineage;

  ArchiveStage(
      Surroundings around,
      Machine machine,
      EngineConfig config,
      Post post,
      ArchiveKeeper open,
      Runnable wake) {
    this.around = around;
    this.machine = machine;
    this.config = config;
    this.post = post;
    this.open = open;
    this.wake = wake;
    origin = machine.systemClock() - machine.monotonic();
  }

  /** Call it on the archive's thread. Open archives talk through their slices' owners. */
  void send(String monitor, byte[] message) {
    if (closed == null && !mayBeClosed.contains(monitor)) {
      post.toSliceOwner(monitor, message);
      return;
    }
    var out = new ByteWriter(message.length + Long.BYTES + 1);
    out.int64(closed == null ? around.peers().lineage() : closedLineage);
    out.int8(closed == null ? 0 : 1).raw(message, 0, message.length);
    around.links().send(monitor, Topic.FOR_ARCHIVE, out.toArray());
  }

  /** Any thread may call it. Node ids mean something else in another lineage's slices. */
  void received(String peer, byte[] body) {
    var in = new ByteReader(body);
    var letter = new Letter(peer, in.int64(), in.int8() != 0, in);
    Messages.next(in);
    if (letter.isFromClosed) {
      mayBeClosed.add(peer);
    }
    if (open.hasStarted()) {
      if (letter.lineage == around.peers().lineage()) {
        open.repair(peer, in);
      }
    } else if (forClosed.offer(letter)) {
      wake.run();
    }
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  long tick() {
    if (open.hasStarted()) {
      closed = null;
      forClosed.clear();
      return open.tick() ? 0 : Timing.QUICK_RETRY;
    }
    try {
      tickClosed();
    } catch (IOException failure) {
      around.counters().warn(Counters.Count.DISK_ERRORS, "cannot move old slices: " + failure);
    }
    return Timing.QUICK_RETRY;
  }

  private void tickClosed() throws IOException {
    ClosedArchive archive = closed != null ? closed : readIfNeeded();
    if (archive == null) {
      return;
    }
    closed = archive;
    archive.tick(origin + machine.monotonic(), mayRun());
    for (Letter letter = forClosed.poll(); letter != null; letter = forClosed.poll()) {
      if (letter.lineage == closedLineage) {
        archive.take(letter.from, letter.rest);
      }
    }
  }

  /** An empty archive takes the lineage of the first that asks. */
  private @Nullable ClosedArchive readIfNeeded() throws IOException {
    closedLineage = closedLineage != 0 ? closedLineage : machine.archivedLineage();
    boolean isAsked = false;
    for (Letter letter = forClosed.poll(); letter != null; letter = forClosed.poll()) {
      closedLineage = closedLineage == 0 && letter.isFromClosed ? letter.lineage : closedLineage;
      isAsked |= letter.isFromClosed && letter.lineage == closedLineage;
    }
    return closedLineage != 0 && (isAsked || machine.archiveFiles(closedLineage).owedBytes() > 0)
        ? new ClosedArchive(config, machine.archiveFiles(closedLineage), post)
        : null;
  }

  private List<String> mayRun() {
    Peers peers = around.peers();
    return Stream.concat(Stream.of(peers.self()), peers.members().stream())
        .filter(it -> !peers.hasStopped(it))
        .distinct()
        .sorted()
        .toList();
  }
}

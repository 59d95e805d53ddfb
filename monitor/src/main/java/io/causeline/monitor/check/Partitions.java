package io.causeline.monitor.check;

import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.owner.KeyOwner;
import io.causeline.monitor.checkpoint.Keeper;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.placement.Assignment;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the engine holding the partitions that are this monitor's, and takes their checkpoints. */
final class Partitions {
  private static final long LARGE_BYTES = 128 << 10;

  /** Changes smaller than this in all are not worth a new chain, whose file must be synced. */
  private static final long CHANGE_BYTES_MIN = 64 << 10;

  /** After a wait, checking leaps ahead of the checkpoints, and a takeover would replay it all. */
  private static final long OUTRUN_MICROS = Timing.PROMISE * 6 / 10;

  private static final long PROGRESS_MICROS = Timing.PROMISE / 4;

  private final Keeper keeper;
  private final StoredSuspects suspects;
  private final FindingsQueue findingsQueue;
  private final Counters counters;
  private final HeapPool.Share share;
  private final List<Partition> all =
      IntStream.range(0, Keys.PARTITIONS).mapToObj(Partition::new).toList();
  private final CheckpointSchedule schedule = new CheckpointSchedule();
  private long unwrittenBytes;

  /** An estimate of the checkpoints that this turn has chosen so far. */
  private long expectedBytes;

  private static final class Partition {
    final int number;
    final ArrayDeque<Unwritten> unwritten = new ArrayDeque<>();
    @Nullable CompletableFuture<List<Pages>> restored;
    StoredSuspects.@Nullable Reading suspects;
    boolean needsWhole;

    /** How far its last checkpoint here reaches; 0 if it has had none since it was adopted. */
    long savedThrough;

    long savedAt;

    long wholeBytes;
    long changeBytes;

    Partition(int number) {
      this.number = number;
    }
  }

  /** A checkpoint that waits for the findings before it to be stored, and then for the disk. */
  private static final class Unwritten {
    final Checkpoint checkpoint;
    final long write;
    @Nullable CompletableFuture<Boolean> saved;

    Unwritten(Checkpoint checkpoint, long write) {
      this.checkpoint = checkpoint;
      this.write = write;
    }
  }

  Partitions(
      Keeper keeper,
      StoredSuspects suspects,
      FindingsQueue findingsQueue,
      Counters counters,
      HeapPool.Share share) {
    this.keeper = keeper;
    this.suspects = suspects;
    this.findingsQueue = findingsQueue;
    this.counters = counters;
    this.share = share;
  }

  void arrange(KeyOwner engine, Assignment assignment, Situation situation, boolean restoring) {
    Map<Integer, List<Pages>> fetched = new TreeMap<>();
    for (Partition partition : all) {
      boolean owned = assignment.owns(partition.number);
      if (owned && !engine.holds(partition.number)) {
        fetch(partition, situation, restoring, fetched);
      } else if (!owned && engine.holds(partition.number)) {
        // With a last checkpoint, the next owner has next to nothing to take again.
        if (unwrittenBytes < share.roomWith(unwrittenBytes)) {
          take(engine, List.of(partition.number));
          findingsQueue.hurry();
        }
        engine.release(partition.number);
      } else if (!owned && partition.restored != null) {
        partition.restored.cancel(false);
        keeper.adopted(partition.number);
        partition.restored = null;
      }
    }
    if (!fetched.isEmpty()) {
      adopt(engine, fetched, situation);
    }
    for (Partition partition : all) {
      StoredSuspects.Reading shown = partition.suspects;
      if (shown != null && shown.triggers().isCompletedExceptionally()) {
        partition.suspects = suspects.read(situation.now());
      } else if (shown != null && shown.triggers().isDone() && engine.holds(partition.number)) {
        OptionalLong from = engine.noteSuspects(partition.number, shown.triggers().join());
        partition.suspects =
            from.isPresent() ? suspects.readFrom(from.getAsLong(), situation.now()) : null;
      }
    }
  }

  /** Takes the checkpoints that are due. */
  void checkpoint(KeyOwner engine, long now, boolean idle, int loadPercent) {
    expectedBytes = 0;
    long frontier = engine.frontier();
    if (!idle && now - frontier < Timing.GIVING_WAY) {
      all.stream()
          .filter(it -> it.savedThrough != 0 && frontier - it.savedThrough > OUTRUN_MICROS)
          .forEach(it -> schedule.bringForward(it.number, now));
    }
    List<Integer> due =
        schedule.takeDue(
            now,
            CheckpointSchedule.Pace.of(idle, loadPercent),
            engine.threads(),
            number -> all.get(number).wholeBytes > LARGE_BYTES,
            number ->
                engine.holds(number)
                    && isWorthSaving(all.get(number), engine.frontier(number), now)
                    && admit(all.get(number)));
    if (!due.isEmpty()) {
      due.forEach(number -> all.get(number).savedAt = now);
      take(engine, due);
    }
  }

  /** What a takeover must replay grows only with progress, and in a backlog that is slow. */
  private static boolean isWorthSaving(Partition partition, long frontier, long now) {
    return partition.wholeBytes <= LARGE_BYTES
        || now - frontier < Timing.GIVING_WAY
        || frontier - partition.savedThrough >= PROGRESS_MICROS
        || now - partition.savedAt >= Timing.PROMISE;
  }

  private boolean admit(Partition partition) {
    boolean may =
        partition.unwritten.isEmpty()
            && unwrittenBytes + expectedBytes < share.roomWith(unwrittenBytes);
    expectedBytes += may ? Math.max(partition.wholeBytes, partition.changeBytes) : 0;
    return may;
  }

  /** Hands on the checkpoints whose findings are stored. */
  void saveStored() {
    for (Partition partition : all) {
      Unwritten first = partition.unwritten.peek();
      if (first != null && first.saved == null && findingsQueue.hasStored(first.write)) {
        first.saved = keeper.save(first.checkpoint);
      }
      if (first != null && first.saved != null && first.saved.isDone()) {
        partition.unwritten.remove();
        unwrittenBytes -= first.checkpoint.pages().length();
        partition.needsWhole |= !first.saved.join();
      }
    }
    share.hold(unwrittenBytes);
  }

  /** Drops the checkpoints whose findings will never be stored. */
  void dropUnsaved() {
    for (Partition partition : all) {
      while (!partition.unwritten.isEmpty() && partition.unwritten.getLast().saved == null) {
        unwrittenBytes -= partition.unwritten.removeLast().checkpoint.pages().length();
      }
    }
  }

  long held(KeyOwner engine) {
    return bits(it -> engine.holds(it.number) || !it.unwritten.isEmpty());
  }

  long judged(KeyOwner engine) {
    return bits(it -> engine.holds(it.number));
  }

  long awaited() {
    return bits(it -> it.restored != null);
  }

  /** Adds its checkpoints to those that are fetched, once they have come. */
  private void fetch(
      Partition partition,
      Situation situation,
      boolean restoring,
      Map<Integer, List<Pages>> fetched) {
    if (partition.restored == null) {
      partition.restored =
          restoring
              ? keeper.restore(partition.number)
              : CompletableFuture.completedFuture(List.of());
      partition.suspects = suspects.read(situation.now());
    }
    if (partition.restored.isDone()
        && (partition.suspects == null || !partition.suspects.isAwaited(situation.now()))) {
      fetched.put(partition.number, partition.restored.join());
      partition.restored = null;
    }
  }

  private void adopt(KeyOwner engine, Map<Integer, List<Pages>> fetched, Situation situation) {
    for (int lost : engine.adopt(fetched, situation)) {
      counters.warn(Counters.Count.DISK_ERRORS, "cannot read the checkpoint of partition " + lost);
    }
    for (Map.Entry<Integer, List<Pages>> each : fetched.entrySet()) {
      Partition partition = all.get(each.getKey());
      List<Pages> checkpoints = each.getValue();
      engine.awaitSuspects(partition.number, situation.now());
      keeper.adopted(partition.number);
      partition.needsWhole = true;
      partition.savedThrough = 0;
      partition.wholeBytes = checkpoints.isEmpty() ? 0 : checkpoints.get(0).length();
      // While the restored chain still serves, catching up comes before a new one.
      schedule.setDue(
          partition.number, checkpoints.isEmpty() ? 0 : situation.now() + 2 * Timing.RETRY);
    }
  }

  private void take(KeyOwner engine, List<Integer> numbers) {
    engine.checkpoints(numbers, number -> needsWhole(all.get(number))).forEach(this::queue);
  }

  private static boolean needsWhole(Partition partition) {
    return partition.needsWhole
        || partition.changeBytes > Math.max(CHANGE_BYTES_MIN, 2 * partition.wholeBytes);
  }

  private void queue(Checkpoint checkpoint) {
    Partition partition = all.get(checkpoint.partition());
    int bytes = checkpoint.pages().length();
    partition.needsWhole = false;
    partition.savedThrough = Slices.firstMicro(checkpoint.nextSlice());
    partition.wholeBytes = checkpoint.whole() ? bytes : partition.wholeBytes;
    partition.changeBytes = checkpoint.whole() ? 0 : partition.changeBytes + bytes;
    partition.unwritten.add(new Unwritten(checkpoint, findingsQueue.writeOfAllSoFar()));
    unwrittenBytes += bytes;
  }

  private long bits(Predicate<Partition> test) {
    long bits = 0;
    for (Partition partition : all) {
      bits |= test.test(partition) ? 1L << partition.number : 0;
    }
    return bits;
  }
}

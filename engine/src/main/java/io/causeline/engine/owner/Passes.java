package io.causeline.engine.owner;

import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.owner.late.Snapshot;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Chunks;
import io.causeline.engine.state.KeptBytes;
import io.causeline.engine.state.ShownSuspects;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Makes passes, and shares the memory among them. */
final class Passes {
  private final EngineConfig config;
  private final NodesById roster;
  private final Snapshots snapshots;
  private final Chunks chunks;
  private final LateRoom room;

  Passes(EngineConfig config, NodesById roster, Snapshots snapshots, Chunks chunks, LateRoom room) {
    this.config = config;
    this.roster = roster;
    this.snapshots = snapshots;
    this.chunks = chunks;
    this.room = room;
  }

  /**
   * Starts a pass with no state. It goes back to the first node's start if that is recent.
   * Otherwise it starts from where the ledger is, and all before that is a loss.
   */
  Pass begin(int partition, long checkedThrough, long now) {
    long first = config.lostThrough != 0 ? config.lostThrough : roster.firstJoin();
    long from = Math.min(Math.max(checkedThrough, first), now);
    boolean seesAll = first >= from - config.searchMicros / 4 && !roster.lacksNodesSince(first);
    long slice = Slices.of(seesAll ? Math.min(from, first) : from);
    Pass pass =
        make(
            chunks,
            partition,
            new ShownSuspects(),
            new Coverage(),
            slice,
            Slices.firstMicro(slice) - 1);
    pass.scope.output.counts.beginAfter(checkedThrough);
    if (!seesAll || config.lostThrough != 0) {
      lackAllBefore(slice, pass);
    }
    return pass;
  }

  /**
   * A snapshot with no state, at a slice before the recovery. Its pass calls no gap of the lost
   * time checked, since no roster has all the nodes that ran then.
   */
  @Nullable Snapshot snapshotBeforeRecovery(Partition partition, long slice) {
    Pass pass =
        make(
            chunks,
            partition.number,
            new ShownSuspects(),
            new Coverage(),
            slice,
            Slices.firstMicro(slice) - 1);
    pass.scope.output.counts.beginAfter(partition.pass.scope.output.counts.begunAfter());
    pass.scope.output.left.beginAfter(config.lostThrough);
    lackAllBefore(slice, pass);
    Snapshot snapshot = snapshotOf(pass);
    close(pass);
    return snapshot;
  }

  private static void lackAllBefore(long slice, Pass pass) {
    pass.scope.output.counts.loseEarlierMatches();
    pass.scope.output.left.beginAfter(Slices.firstMicro(slice) - 1);
    pass.forget(0, Slices.firstMicro(slice) - 1, "no monitor had kept these keys' earlier events");
    pass.restorePosition(true);
  }

  /**
   * A pass that has been read from its checkpoints.
   *
   * @param rest a reader of what follows the pass in each
   * @param removed by rule, the clocks of the open triggers whose rule has gone since
   */
  record Restored(
      Pass pass,
      List<ByteReader> rest,
      boolean hasDebts,
      Map<String, LongSummaryStatistics> removed) {}

  /** Empty if there are none, or they cannot be read. Threads may read partitions at once. */
  Optional<Restored> restore(List<Pages> checkpoints, int number, long checkedThrough) {
    if (checkpoints.isEmpty()) {
      return Optional.empty();
    }
    Map<String, LongSummaryStatistics> removed = new TreeMap<>();
    BiConsumer<String, Long> noteRemoved =
        (rule, clock) ->
            removed.computeIfAbsent(rule, unused -> new LongSummaryStatistics()).accept(clock);
    try {
      List<Pages> converted =
          checkpoints.stream().map(it -> OldCheckpoints.convert(it, checkedThrough)).toList();
      List<ByteReader> readers = converted.stream().map(ByteReader::new).toList();
      Pass pass = read(chunks, readers, number, new ShownSuspects(), noteRemoved);
      return Optional.of(
          new Restored(pass, readers, Snapshots.hasDebts(converted.get(0)), removed));
    } catch (WireException unreadable) {
      return Optional.empty();
    }
  }

  /** Reads the rest of the checkpoints. Null if that cannot be read. */
  @Nullable Partition partitionOf(Restored restored, long checkedThrough) {
    List<ByteReader> readers = restored.rest;
    Partition partition = new Partition(restored.pass, checkedThrough);
    try {
      ByteReader last = readers.get(readers.size() - 1);
      if (restored.hasDebts) {
        readers.forEach(in -> partition.debts.read(in, room::keep));
      } else {
        boolean hasCopy = last.int8() != 0;
        if (hasCopy || last.int8() != 0) {
          throw new WireException("an earlier release was still checking this partition late");
        }
      }
      long replacesFrom = last.varint();
      if (restored.hasDebts) {
        partition.coverage.replaceFrom(replacesFrom);
        partition.suspects.readHeldWhileUnread(last);
      }
    } catch (WireException unreadable) {
      close(restored.pass);
      return null;
    }
    return partition;
  }

  Pass restoreLate(Partition partition, Snapshot from, Chunks memory) {
    List<ByteReader> readers = List.of(new ByteReader(from.bytes.read()));
    return read(memory, readers, partition.number, partition.suspects, (rule, clock) -> {});
  }

  private Pass read(
      Chunks memory,
      List<ByteReader> saved,
      int partition,
      ShownSuspects suspects,
      BiConsumer<String, Long> removed) {
    List<Pass> made = new ArrayList<>();
    try {
      return snapshots.read(
          saved,
          partition,
          (coverage, nextSlice, judgedThrough) -> {
            made.add(make(memory, partition, suspects, coverage, nextSlice, judgedThrough));
            return made.get(0);
          },
          removed);
    } catch (WireException | IndexOutOfBoundsException unreadable) {
      made.forEach(this::close);
      throw new WireException(String.valueOf(unreadable.getMessage()));
    }
  }

  /** Null if there is no room for it. */
  @Nullable Snapshot snapshotOf(Pass pass) {
    return room.mayKeep(pass.rows.arena().bytesHeld()) ? snapshotOf(pass, bytesOf(pass)) : null;
  }

  /** Threads may do this for different passes at once. */
  Pages bytesOf(Pass pass) {
    return snapshots.write(pass, true, false, (rows, plan) -> {}).toPages();
  }

  @Nullable Snapshot snapshotOf(Pass pass, Pages bytes) {
    KeptBytes kept = room.keep(bytes);
    return kept.isLost() ? null : new Snapshot(kept, pass.nextSlice);
  }

  Checkpoint checkpoint(Partition partition, boolean whole) {
    Pass pass = partition.pass;
    boolean all = whole || !pass.rows.tracksChanges() || !pass.residences.tracksChanges();
    long through = partition.settledThrough();
    ByteWriter out =
        snapshots.write(
            pass, all, true, (rows, plan) -> partition.census.note(rows, plan, through));
    partition.debts.write(out, all);
    out.varint(partition.coverage.replacesFrom());
    partition.suspects.writeHeldWhileUnread(out);
    return new Checkpoint(partition.number, all, pass.nextSlice, through, out.toPages());
  }

  void close(Pass pass) {
    pass.close();
  }

  private Pass make(
      Chunks memory,
      int partition,
      ShownSuspects suspects,
      Coverage coverage,
      long nextSlice,
      long judgedThrough) {
    Arena arena = new Arena(memory);
    return new Pass(
        new JudgedPartition(partition, coverage, suspects),
        arena,
        config,
        roster,
        nextSlice,
        judgedThrough);
  }
}

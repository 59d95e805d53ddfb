package io.causeline.monitor.check;

import io.causeline.engine.Engine;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.PeerMessage.SnapshotPart;
import io.causeline.monitor.peer.PeerMessage.SnapshotWanted;
import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries out, on one engine, what {@link Holdings}, {@link Takeover} and {@link Overload} say. */
final class Partitions {

  /** If room is short though the disk works, a fresh copy soon forgets too. */
  private static final long RENEW_MICROS = 60_000_000;

  private static final long CURRENT_MICROS = 500_000;

  private final String self;
  private final Engine engine;
  private final Counters counters;
  private final Checkpoints checkpoints;
  private final Checkpointer checkpointer;
  private final Holdings holdings;
  private final Takeover takeover;
  private final Transfers transfers;
  private Placement placement;
  private long held;
  private long acting;
  private long shed;

  /** Those that it has acted for since it adopted them: what was judged in them, it has said. */
  private long acted;

  private final long[] renewedAt = new long[Keys.PARTITIONS];

  Partitions(Surroundings around, Engine engine, Checkpoints checkpoints) {
    self = around.peers().self();
    this.engine = engine;
    counters = around.counters();
    this.checkpoints = checkpoints;
    checkpointer = new Checkpointer(engine, checkpoints);
    holdings = new Holdings(self);
    takeover = new Takeover(self);
    transfers = new Transfers(around.links());
    placement = new Placement(around.peers().members());
  }

  long held() {
    return held;
  }

  /** Those that it could act for with no needless gap. */
  long ready(View view, long skippedTo, long actingElsewhere) {
    long ready = acting;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      // What it has skipped, the one that acts may yet check.
      boolean premature =
          Standing.has(actingElsewhere, partition)
              && view.checkedThrough().get(partition) < skippedTo;
      boolean allSaid = Standing.has(acted, partition) || engine.ready(partition);
      ready |= allSaid && !premature ? 1L << partition : 0;
    }
    return ready;
  }

  long acting() {
    return acting;
  }

  long shed() {
    return shed;
  }

  /**
   * Adopts, releases, takes over and hands back.
   *
   * @param live the standing of each live monitor, this one included
   */
  void arrange(
      List<String> members,
      Standing own,
      Map<String, Standing> live,
      Holdings.Situation situation,
      View view,
      long now) {
    if (!members.equals(placement.members())) {
      placement = new Placement(members);
    }
    transfers.expire(now);
    if (!own.able()) {
      Arrays.fill(renewedAt, 0);
    }
    long afforded = afforded(situation.capacity());
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      long checked = view.checkedThrough().get(partition);
      boolean wanted = Standing.has(afforded, partition) && !isSpoilt(partition, own, now);
      Holdings.Move move =
          holdings.decide(partition, placement, own, live, situation, wanted, checked, now);
      switch (move.kind()) {
        case FETCH -> transfers.fetch(move.peer(), partition, now);
        case RESTORE_CHECKPOINT -> restore(partition, view);
        case START_FROM_LOG -> adopt(partition, null, view);
        case RELEASE -> {
          renewedAt[partition] = engine.forgot(partition) ? now : renewedAt[partition];
          engine.release(partition);
          held &= ~(1L << partition);
          acted &= held;
          shed &= held;
        }
        case NONE -> {
          if (own.holds(partition)) {
            List<String> order = placement.order(partition);
            setActing(
                partition,
                takeover.acts(partition, order, own, live, situation.justPaused(), checked, now),
                checked);
          }
        }
      }
    }
    shed(situation.shedding() ? acting & ~afforded(situation.capacity()) : 0);
  }

  /** A copy that had no room is dropped, and fetched again, once the disk works. */
  private boolean isSpoilt(int partition, Standing own, long now) {
    return engine.forgot(partition) && own.able() && now - renewedAt[partition] > RENEW_MICROS;
  }

  /**
   * The partitions that it has time for: first those that it acts for, then those that it is next
   * in line for. The order is steady, so that the same keys are checked whole throughout.
   */
  private long afforded(int capacity) {
    if (capacity >= Keys.PARTITIONS) {
      return -1L;
    }
    long afforded = 0;
    for (long group : new long[] {acting, ~acting}) {
      for (int rank = 0; rank < placement.members().size(); rank++) {
        for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
          if (Standing.has(group, partition)
              && Long.bitCount(afforded) < capacity
              && placement.order(partition).get(rank).equals(self)) {
            afforded |= 1L << partition;
          }
        }
      }
    }
    return afforded;
  }

  /** Tells the partitions that stand by how far others have checked them. */
  void standBy(View view) {
    engine.stored(view.openSince());
    engine.stored(view.counts());
    engine.storedOpenLosses(view.openLosses());
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (Standing.has(held & ~acting, partition)) {
        engine.standBy(partition, view.checkedThrough().get(partition));
      }
    }
  }

  void checkpoint(View view, long position, long now) {
    long optional = now - position < CURRENT_MICROS ? held & ~shed : 0;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      optional &= engine.forgot(partition) ? ~(1L << partition) : -1L;
    }
    checkpointer.tick(acting & ~shed, optional, view, position, now);
  }

  void received(String peer, PeerMessage message, View view, long now) {
    if (message instanceof SnapshotPart part) {
      byte[] snapshot = transfers.received(peer, part, now);
      if (snapshot != null && !Standing.has(held, part.partition())) {
        adopt(part.partition(), snapshot, view);
      }
    } else if (message instanceof SnapshotWanted wanted && wanted.offset() > 0) {
      transfers.sendPart(peer, wanted, now);
    } else if (message instanceof SnapshotWanted wanted && Standing.has(held, wanted.partition())) {
      transfers.offer(peer, wanted, engine.export(wanted.partition()), now);
    }
  }

  private void restore(int partition, View view) {
    byte[] snapshot = checkpoints.load(view.clusterId(), partition);
    if (snapshot != null) {
      adopt(partition, snapshot, view);
    }
  }

  private void adopt(int partition, byte @Nullable [] snapshot, View view) {
    if (!engine.adopt(partition, snapshot, view.checkedThrough().get(partition))) {
      counters.warn(
          Count.DISK_ERRORS,
          "a copy of partition " + partition + " is of another release or damaged, and is dropped");
    }
    held |= 1L << partition;
  }

  private void setActing(int partition, boolean acts, long checkedThrough) {
    if (acts == Standing.has(acting, partition)) {
      return;
    }
    acting ^= 1L << partition;
    acted |= acting;
    engine.standBy(partition, checkedThrough);
    if (acts) {
      engine.act(partition);
    }
  }

  private void shed(long partitions) {
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      boolean sheds = Standing.has(partitions, partition);
      if (sheds != Standing.has(shed, partition)) {
        shed ^= 1L << partition;
        engine.shed(partition, sheds);
      }
    }
  }
}

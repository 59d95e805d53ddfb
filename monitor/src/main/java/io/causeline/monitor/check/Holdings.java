package io.causeline.monitor.check;

import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Decides which partitions this monitor holds, and where it gets those that it lacks. */
final class Holdings {
  /** A snapshot is taken on once this engine has read nearly as far as the one that made it. */
  private static final long NEAR_MICROS = 1_000_000;

  /** How long a holder that is not heard is waited for, before making do with less than it has. */
  private static final long WAIT_MICROS = 2_000_000;

  /**
   * Under overload the holder is probably just slow, and making do reads the step log again, which
   * would stall every other partition.
   */
  private static final long OVERLOADED_WAIT_MICROS = 15_000_000;

  /** Further behind, it would copy from a holder that replays too, and slow that one down. */
  private static final long REPLAYING_MICROS = Overload.SKIP_LAG_MICROS + 1_000_000;

  private static final long STUCK_MICROS = 3_000_000;

  private static final long STAND_IN_MICROS = 500_000;

  private final String self;
  private final Timer[] unattended = Timer.array(Keys.PARTITIONS);
  private final Timer[] unheld = Timer.array(Keys.PARTITIONS);

  /** What to do about one partition now. {@code peer} is set for {@link Kind#FETCH}. */
  record Move(Kind kind, String peer) {
    private static Move of(Kind kind) {
      return new Move(kind, "");
    }
  }

  /**
   * How this monitor's engine stands.
   *
   * @param capacity how many partitions it has time for
   * @param shedding those that it acts for are limited to that number too
   * @param behind it acts and lags, so that taking on a partition must wait
   * @param logHasAll it has every record since the cluster began, and so needs no snapshot
   * @param justPaused peers may seem dead only because it could not hear them
   * @param replayedFor the partitions whose checkpoints its replay began early enough for
   */
  record Situation(
      int capacity,
      boolean shedding,
      boolean behind,
      boolean logHasAll,
      boolean justPaused,
      long replayedFor) {}

  /** The choices. Those that adopt are in order of preference. */
  enum Kind {
    NONE,
    RELEASE,
    FETCH,
    RESTORE_CHECKPOINT,
    START_FROM_LOG
  }

  Holdings(String self) {
    this.self = self;
  }

  /**
   * Decides for one partition.
   *
   * @param live the standing of each live monitor, this one included
   * @param wanted whether it has time for this partition, and its copy, if any, is worth keeping
   */
  Move decide(
      int partition,
      Placement placement,
      Standing own,
      Map<String, Standing> live,
      Situation situation,
      boolean wanted,
      long checkedThrough,
      long now) {
    List<String> holders = placement.holders(partition);
    List<String> others = new ArrayList<>();
    String source = "";
    Standing best = null;
    boolean covered = false;
    boolean attended = false;
    for (String name : placement.order(partition)) {
      Standing other = live.get(name);
      if (other != null && other.holds(partition) && !name.equals(self)) {
        others.add(name);
        boolean fit = other.able() && other.position() > own.position() - STUCK_MICROS;
        attended |= fit;
        covered |= fit && other.acts(partition);
        if (best == null || worth(other, partition, own) > worth(best, partition, own)) {
          source = name;
          best = other;
        }
      }
    }
    long unattendedFor = unattended[partition].heldFor(!attended && !own.holds(partition), now);
    long unheldFor = unheld[partition].heldFor(others.isEmpty() && !own.holds(partition), now);
    boolean placed = holders.contains(self);
    if (own.holds(partition)) {
      boolean replaced = !placed && others.containsAll(holders);
      boolean spare = covered && !own.acts(partition) && (!wanted || replaced);
      return Move.of(spare ? Kind.RELEASE : Kind.NONE);
    }
    if (placed
        && situation.logHasAll()
        && wanted
        && own.position() >= checkedThrough - NEAR_MICROS) {
      return Move.of(Kind.START_FROM_LOG);
    }
    if (best != null) {
      boolean near =
          canTakeOn(own, best.position()) || (own.position() > best.position() && !best.able());
      boolean free = wanted && !situation.behind() && now - own.position() < REPLAYING_MICROS;
      boolean standsIn =
          unattendedFor >= STAND_IN_MICROS && self.equals(standIn(partition, placement, live, now));
      return (placed || standsIn) && near && free
          ? new Move(Kind.FETCH, source)
          : Move.of(Kind.NONE);
    }
    long checkpoint = usableCheckpoint(own, partition, checkedThrough);
    if (isLeftToAnother(partition, holders, own, live, situation, checkedThrough)) {
      return Move.of(Kind.NONE);
    }
    if (placed && Standing.has(situation.replayedFor(), partition) && canTakeOn(own, checkpoint)) {
      return Move.of(Kind.RESTORE_CHECKPOINT);
    }
    boolean hasRoom = situation.capacity() > Long.bitCount(own.acting());
    boolean waited =
        hasRoom
            ? unheldFor >= WAIT_MICROS || live.keySet().containsAll(holders)
            : unheldFor >= OVERLOADED_WAIT_MICROS;
    if (!waited || !self.equals(rescuer(partition, placement, live, checkedThrough))) {
      return Move.of(Kind.NONE);
    }
    // One from an earlier turn at acting must not get ahead of a better one that is unheard.
    boolean latest =
        Checkpointer.isRecent(checkpoint, checkedThrough)
            || (checkpoint > 0 && live.keySet().containsAll(placement.members()));
    if (own.position() < (latest ? checkpoint : checkedThrough) - NEAR_MICROS) {
      return Move.of(Kind.NONE);
    }
    return Move.of(checkpoint > 0 ? Kind.RESTORE_CHECKPOINT : Kind.START_FROM_LOG);
  }

  /**
   * Whether the replay of a better placed holder will soon reach its checkpoint. Work that is
   * evenly shared ends soonest, but a holder that is wiped or far behind is not waited for.
   */
  private boolean isLeftToAnother(
      int partition,
      List<String> holders,
      Standing own,
      Map<String, Standing> live,
      Situation situation,
      long checkedThrough) {
    long patience = own.stepLogMicros() / 2;
    if (Standing.has(situation.replayedFor(), partition)) {
      // It runs out just as this monitor's own checkpoint becomes too old to take on.
      patience -= Math.max(0, own.position() - own.checkpoints()[partition]) * 3 / 2;
    }
    for (String name : holders) {
      Standing other = live.get(name);
      if (name.equals(self) && Standing.has(situation.replayedFor(), partition)) {
        return false;
      }
      if (other != null && !name.equals(self)) {
        long checkpoint = other.checkpoints()[partition];
        long toGo = checkpoint - other.position();
        if (Checkpointer.isRecent(checkpoint, checkedThrough)
            && !Checkpointer.isOutdated(checkpoint, own.checkpoints()[partition])
            && toGo > 0
            && toGo < patience) {
          return true;
        }
      }
    }
    return false;
  }

  /** A snapshot leans on two thirds of a step log before it, which must still be here. */
  private static boolean canTakeOn(Standing own, long snapshotTime) {
    long ahead = own.position() - snapshotTime;
    return ahead >= -NEAR_MICROS && ahead < own.stepLogMicros() / 3;
  }

  /**
   * How good a source of a snapshot a holder is. It should be current, or it may be stuck and never
   * answer. If it acts and cannot reach the ledger, its snapshot lacks what it could not store. One
   * that only stands by may be cut off by a full disk, and have forgotten events.
   */
  private static int worth(Standing holder, int partition, Standing own) {
    int current = holder.position() > own.position() - STUCK_MICROS ? 2 : 0;
    int whole = holder.able() || !holder.acts(partition) ? 4 : 0;
    return whole + current + (holder.able() ? 1 : 0);
  }

  /** Who takes on a partition whose holders are all slow, or cut off from the ledger. */
  private static String standIn(
      int partition, Placement placement, Map<String, Standing> live, long now) {
    for (String name : placement.order(partition)) {
      Standing standing = live.get(name);
      if (standing != null && standing.able() && now - standing.position() < NEAR_MICROS) {
        return name;
      }
    }
    return "";
  }

  /** Who brings back a partition that no live monitor holds: the one with the latest checkpoint. */
  private String rescuer(
      int partition, Placement placement, Map<String, Standing> live, long checkedThrough) {
    String best = self;
    long bestTime = -1;
    for (String name : placement.order(partition)) {
      Standing standing = live.get(name);
      if (standing != null && usableCheckpoint(standing, partition, checkedThrough) > bestTime) {
        best = name;
        bestTime = usableCheckpoint(standing, partition, checkedThrough);
      }
    }
    return best;
  }

  private static long usableCheckpoint(Standing standing, int partition, long checkedThrough) {
    long time = standing.checkpoints()[partition];
    return Checkpointer.isUsable(time, checkedThrough) ? time : 0;
  }
}

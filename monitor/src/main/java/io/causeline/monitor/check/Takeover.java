package io.causeline.monitor.check;

import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Decides which of its partitions this monitor acts for. No agreement is needed: two that act at
 * once find the same reports under the same ids. So every doubt ends in acting, and a monitor stops
 * only when it sees that a better one has begun.
 */
final class Takeover {
  /** One that acts may fall this far behind the best holder before it is replaced. */
  private static final long KEEPS_WITHIN_MICROS = 2_500_000;

  /** One that stands by must come this near to the best holder before it is chosen. */
  private static final long TAKES_WITHIN_MICROS = 1_000_000;

  /** Heartbeats are a little old, so a live monitor is not displaced on one glance. */
  private static final long CONFIRM_MICROS = 400_000;

  /**
   * Beginning to act costs a pass over all open matches, so work that goes well is left a while.
   */
  private static final long HAND_BACK_MICROS = 4_000_000;

  /**
   * Holders that hear different peers may each wait for another. So one that is not chosen acts all
   * the same if the ledger stands still this far behind its own progress, or thrice as far if it
   * sees another at work.
   */
  private static final long STALL_MICROS = 3_500_000;

  /** The time that a snapshot's maker gets to store its findings, before a gap stands for them. */
  private static final long UNREADY_MICROS = 3_000_000;

  /** An engine that still works skips before it falls this far behind another. */
  private static final long STUCK_MICROS = Overload.SKIP_LAG_MICROS + 1_000_000;

  private static final long STALL_HOLD_MICROS = 5_000_000;

  private final String self;
  private final Timer[] chosen = Timer.array(Keys.PARTITIONS);
  private final Timer[] stalled = Timer.array(Keys.PARTITIONS);
  private final long[] lastChecked = new long[Keys.PARTITIONS];
  private final long[] forcedUntil = new long[Keys.PARTITIONS];

  Takeover(String self) {
    this.self = self;
  }

  /**
   * Whether to act for a partition that this monitor holds.
   *
   * @param order the partition's monitors, best first
   * @param live the standing of each live monitor, this one included
   * @param justPaused whether peers may be missing only because this monitor stood still
   * @param now cluster time
   */
  boolean acts(
      int partition,
      List<String> order,
      Standing own,
      Map<String, Standing> live,
      boolean justPaused,
      long checkedThrough,
      long now) {
    List<Holder> holders = new ArrayList<>();
    for (String name : order) {
      Standing standing = live.get(name);
      if (standing != null && standing.holds(partition)) {
        holders.add(new Holder(name, standing));
      }
    }
    Holder best = choose(partition, holders);
    long chosenFor = chosen[partition].heldFor(best.name().equals(self), now);
    long ownReach = new Holder(self, own).reach();
    boolean anyActs = false;
    boolean inGoodHands = false;
    for (Holder holder : holders) {
      boolean acts = holder.standing().acts(partition);
      anyActs |= acts;
      // Work passed between monitors that both lag only costs them more: each sheds or skips.
      boolean copes = !own.isCurrent(now) && ownReach - holder.reach() < STUCK_MICROS;
      boolean near = ownReach - holder.reach() <= KEEPS_WITHIN_MICROS;
      inGoodHands |= acts && holder.standing().able() && (near || copes);
    }
    long patience = inGoodHands ? 3 * STALL_MICROS : STALL_MICROS;
    boolean moved = checkedThrough != lastChecked[partition];
    lastChecked[partition] = checkedThrough;
    boolean stalls =
        !moved && own.able() && !own.acts(partition) && own.progress() - checkedThrough > patience;
    boolean ready = Standing.has(own.ready(), partition);
    if (stalled[partition].heldFor(stalls, now) >= (ready ? CONFIRM_MICROS : UNREADY_MICROS)) {
      forcedUntil[partition] = now + STALL_HOLD_MICROS;
    }
    if (now < forcedUntil[partition]) {
      return true;
    }
    if (chosenFor < 0) {
      return own.acts(partition) && !best.standing().acts(partition);
    }
    // Beginning unready makes a gap, and so may beginning with no way to the ledger.
    boolean mayBegin = own.able() && ready && (own.isCurrent(now) || !inGoodHands);
    boolean due =
        (!anyActs && !justPaused) || chosenFor >= (inGoodHands ? HAND_BACK_MICROS : CONFIRM_MICROS);
    return own.acts(partition) || (mayBegin && due);
  }

  private record Holder(String name, Standing standing) {
    /** Reaching the ledger counts most, then being able to act with no gap, then not shedding. */
    int grade(int partition) {
      return (standing.able() ? 4 : 0)
          + (Standing.has(standing.ready(), partition) ? 2 : 0)
          + (Standing.has(standing.shed(), partition) ? 0 : 1);
    }

    long allowance(int partition) {
      return standing.acts(partition) ? KEEPS_WITHIN_MICROS : TAKES_WITHIN_MICROS;
    }

    long reach() {
      return Math.min(standing.position(), standing.progress());
    }
  }

  /** The first in order, of those with the best grade, that is near enough to the furthest. */
  private static Holder choose(int partition, List<Holder> holders) {
    Holder furthest = holders.get(0);
    for (Holder holder : holders) {
      int better = Integer.compare(holder.grade(partition), furthest.grade(partition));
      furthest =
          better > 0 || (better == 0 && holder.reach() > furthest.reach()) ? holder : furthest;
    }
    for (Holder holder : holders) {
      if (holder.grade(partition) == furthest.grade(partition)
          && furthest.reach() - holder.reach() <= holder.allowance(partition)) {
        return holder;
      }
    }
    return furthest;
  }
}

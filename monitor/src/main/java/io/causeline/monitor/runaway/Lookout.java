package io.causeline.monitor.runaway;

import io.causeline.engine.host.Timing;
import io.causeline.engine.host.WorkGuard;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches what this monitor's threads work on. One thread of its own calls {@link #look}. */
public final class Lookout implements WorkGuard {
  private static final Logger LOG = LoggerFactory.getLogger(Lookout.class);

  /** A thread needs several times as long to fill the smallest heap. */
  private static final long LOOK_EVERY_MICROS = 10_000;

  /** A larger heap takes longer to fill, so each further look would be a wasted waking. */
  private static final long SMALLEST_HEAP_BYTES = 256 << 20;

  private static final int PERIODS_MAX = 10;

  private final Surroundings around;
  private final Runaways runaways;
  private final Map<Thread, WatchedHand> hands = new ConcurrentHashMap<>();
  private final Set<Long> logged = ConcurrentHashMap.newKeySet();
  private long noneStalledAt;
  private long free;

  public Lookout(Surroundings around, Runaways runaways) {
    this.around = around;
    this.runaways = runaways;
  }

  @Override
  public Hand hand() {
    return hands.computeIfAbsent(Thread.currentThread(), unused -> new WatchedHand(runaways));
  }

  @Override
  public boolean suspects(long subject) {
    return runaways.suspects(subject);
  }

  @Override
  public boolean isGivenUp(Kind kind, long subject, long fromSlice, long toSlice) {
    boolean isGivenUp =
        runaways.stops(
                work ->
                    work.kind() == kind
                        && work.subject() == subject
                        && work.slice() >= fromSlice
                        && work.slice() <= toSlice)
            >= Runaways.STOPS_MAX;
    if (isGivenUp && logged.add(subject)) {
      LOG.error("{} {} {}, and is given up", kind, subject, REASON);
    }
    return isGivenUp;
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  public long look(Gauges gauges) {
    long freeBefore = free;
    free = gauges.freeBytes().getAsLong();
    boolean isBusy = false;
    Work stalled = null;
    for (WatchedHand hand : hands.values()) {
      hand.look(gauges, freeBefore, free);
      isBusy |= hand.isBusy();
      stalled = stalled != null ? stalled : hand.stalledOn();
    }
    hands.values().removeIf(hand -> !hand.isBusy() && !hand.thread.isAlive());
    long now = around.monotonic().getAsLong();
    if (stalled == null) {
      noneStalledAt = now;
    } else if (now - noneStalledAt >= Timing.RETRY && canBeSpared()) {
      // Only a restart ends a thread. The wait lets the warning reach the disk and the others.
      around.counters().bug(new InternalError(stalled + " does not end"));
    }
    int periodsMin = isBusy || !Surroundings.isIdle(around.ledger().view()) ? 1 : 5;
    long periods = Math.min(PERIODS_MAX, free / SMALLEST_HEAP_BYTES);
    return Math.max(periodsMin, periods) * LOOK_EVERY_MICROS;
  }

  /** A stalled monitor still votes and stores, so it stays while the majority needs it. */
  private boolean canBeSpared() {
    Peers peers = around.peers();
    List<String> voters = around.ledger().view().health().voters();
    long otherVoters = peers.live().stream().filter(it -> voters.contains(it.name())).count();
    return peers.members().size() == 1
        || (otherVoters >= peers.majority() && !runaways.anotherMayHaltFirst());
  }
}

package io.causeline.monitor.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Finds the pace of most monitors' monotonic clocks, so that a slewed one cannot stretch a window.
 * Each clock has a lead over the common pace, and the median lead is what that pace must make up.
 * Times are in microseconds. See journal/decisions/pace-of-cluster-time.md.
 */
final class PaceVote {
  /** Leads fade and have a limit, so that a clock which was slewed earlier gets its vote back. */
  private static final double LEAD_FADES_MICROS = 10_000_000;

  /** Clocks that keep pace seem less far apart than this, though each is read at another time. */
  private static final double LEAD_MAX = 50_000;

  private static final double DOUBT_FADES_MICROS = 1_000_000;

  /** A peer that is unheard for this long has no vote, and then starts afresh. */
  private static final long UNHEARD_MICROS = 2_000_000;

  private static final class PeerClock {
    /** Bounds on how far it is ahead of the own clock. They move only as far as is proved. */
    long low = Long.MIN_VALUE;

    long high = Long.MAX_VALUE;
    long heardAt;
    long roundTrip;
    double lead;
  }

  private final Map<String, PeerClock> peers = new HashMap<>();
  private double ownLead;
  private double outvoted;
  private long votedAt;

  /**
   * Takes a reading of a peer's monotonic clock, made between two of the own one. Returns how much
   * the common pace has gained on the own clock since the last call.
   */
  long hear(String name, long reading, long since, long now) {
    peers.values().removeIf(peer -> now - peer.heardAt > UNHEARD_MICROS);
    PeerClock peer = peers.computeIfAbsent(name, unused -> new PeerClock());
    long low = reading - now;
    long high = reading - since;
    long gained = low > peer.high ? low - peer.high : high < peer.low ? high - peer.low : 0;
    if (Math.abs(gained) <= (now - peer.heardAt) / ClusterClock.SLEW_DIVISOR + peer.roundTrip) {
      peer.lead += gained;
      peer.low = Math.min(Math.max(peer.low, low), high);
      peer.high = Math.max(Math.min(peer.high, high), low);
    } else {
      // One of the two machines was frozen, which says nothing of their pace.
      peer.low = low;
      peer.high = high;
    }
    peer.heardAt = now;
    peer.roundTrip = now - since;
    return vote(now);
  }

  /** How far the own clock was outvoted of late. The next vote may lag by a part of that. */
  long doubt() {
    return (long) Math.abs(outvoted);
  }

  private long vote(long now) {
    double[] leads =
        DoubleStream.concat(
                DoubleStream.of(ownLead), peers.values().stream().mapToDouble(peer -> peer.lead))
            .sorted()
            .toArray();
    // Of an even number, the two in the middle must agree.
    long median =
        (long) Math.min(Math.max(0, leads[(leads.length - 1) / 2]), leads[leads.length / 2]);
    long elapsed = Math.max(0, now - votedAt);
    votedAt = now;
    outvoted = outvoted * Math.exp(-elapsed / DOUBT_FADES_MICROS) + median;
    ownLead = faded(ownLead - median, elapsed);
    peers.values().forEach(peer -> peer.lead = faded(peer.lead - median, elapsed));
    return median;
  }

  private static double faded(double lead, long elapsed) {
    return Math.max(-LEAD_MAX, Math.min(lead, LEAD_MAX)) * Math.exp(-elapsed / LEAD_FADES_MICROS);
  }
}

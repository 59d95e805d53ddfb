package io.causeline.monitor.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Finds the pace of most monitors' monotonic clocks, so that a slewed one cannot stretch a window.
 * Each clock has a lead over the common pace, and the median lead is what that pace must make up.
 * After a freeze of this machine, it makes up what two peers lead by, since the rest may have
 * shared it. Times are in microseconds. See journal/decisions/pace-of-cluster-time.md.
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

    /** Bounds that hold however the clocks are slewed, unless one is frozen. */
    long floor = Long.MIN_VALUE / 2;

    long ceiling = Long.MAX_VALUE / 2;
    long heardAt;
    double lead;

    /** Until then it bears witness that this machine was frozen, and keeps all of its lead. */
    long witnessUntil = Long.MIN_VALUE;
  }

  private final Map<String, PeerClock> peers = new HashMap<>();
  private double ownLead;
  private double outvoted;
  private long votedAt;
  private boolean thawing;
  private long thawsUntil;

  /**
   * Takes a reading of a peer's monotonic clock, made between two of the own one. Returns how much
   * the common pace has gained on the own clock since the last call.
   */
  long hear(String name, long reading, long since, long now) {
    endThaw(now);
    peers.values().removeIf(peer -> now - peer.heardAt > UNHEARD_MICROS);
    PeerClock peer = peers.computeIfAbsent(name, unused -> new PeerClock());
    long low = reading - now;
    long high = reading - since;
    long gained = low > peer.high ? low - peer.high : high < peer.low ? high - peer.low : 0;
    long unheard = Math.max(0, now - peer.heardAt);
    long slew = unheard / ClusterClock.SLEW_DIVISOR;
    boolean leapt = low > peer.ceiling + slew;
    boolean stepped = leapt || high < peer.floor - slew;
    peer.ceiling = stepped ? high : Math.min(peer.ceiling + slew, high);
    peer.floor = stepped ? low : Math.max(peer.floor - slew, low);
    // The limit applies only now, when all other peers have been heard since its last gain.
    peer.lead = thawing || now < peer.witnessUntil ? peer.lead : faded(peer.lead, unheard);
    boolean showsFreeze = leapt && gained <= UNHEARD_MICROS;
    if (showsFreeze) {
      peer.witnessUntil = now + FreezeVote.CATCH_UP_MICROS;
      if (peers.values().stream().filter(it -> now < it.witnessUntil).count() >= witnesses()) {
        thaw(now);
      }
    }
    if (showsFreeze || !stepped) {
      peer.lead += gained;
      peer.low = Math.min(Math.max(peer.low, low), high);
      peer.high = Math.max(Math.min(peer.high, high), low);
    } else {
      // The peer was frozen, or may be on another machine by now. That says nothing of the pace.
      peer.low = low;
      peer.high = high;
    }
    peer.heardAt = now;
    return vote(now);
  }

  /** How far the own clock was outvoted of late. The next vote may lag by a part of that. */
  long doubt() {
    return (long) Math.abs(outvoted);
  }

  /** Says that a {@link FreezeVote} has made up this much, which must not count twice. */
  void caughtUp(long micros, long now) {
    endThaw(now);
    thaw(now);
    peers.values().forEach(peer -> peer.lead -= micros);
  }

  private void thaw(long now) {
    thawing = true;
    thawsUntil = now + FreezeVote.CATCH_UP_MICROS;
  }

  /** The clocks that were frozen get their votes back, without pulling the time back. */
  private void endThaw(long now) {
    if (thawing && now >= thawsUntil) {
      thawing = false;
      ownLead = 0;
      // A FreezeVote can prove more than the leads show, and that stands.
      long witnessed = witnessedLead();
      for (PeerClock peer : peers.values()) {
        peer.lead = peer.lead - witnessed < -LEAD_MAX / 2 ? 0 : peer.lead - witnessed;
      }
    }
  }

  private int witnesses() {
    return Math.min(FreezeVote.WITNESSES, peers.size());
  }

  private long vote(long now) {
    long gain = thawing ? Math.max(0, witnessedLead()) : medianLead();
    long elapsed = Math.max(0, now - votedAt);
    votedAt = now;
    outvoted = outvoted * Math.exp(-elapsed / DOUBT_FADES_MICROS) + gain;
    outvoted = thawing ? Math.min(outvoted, FreezeVote.DOUBT_MICROS) : outvoted;
    ownLead = faded(ownLead - gain, elapsed);
    peers.values().forEach(peer -> peer.lead -= gain);
    return gain;
  }

  private long witnessedLead() {
    double[] leads = peers.values().stream().mapToDouble(peer -> peer.lead).sorted().toArray();
    return leads.length == 0 ? 0 : (long) leads[leads.length - witnesses()];
  }

  private long medianLead() {
    double[] leads =
        DoubleStream.concat(
                DoubleStream.of(ownLead), peers.values().stream().mapToDouble(peer -> peer.lead))
            .sorted()
            .toArray();
    // Of an even number, the two in the middle must agree.
    return (long) Math.min(Math.max(0, leads[(leads.length - 1) / 2]), leads[leads.length / 2]);
  }

  private static double faded(double lead, long elapsed) {
    return Math.max(-LEAD_MAX, Math.min(lead, LEAD_MAX)) * Math.exp(-elapsed / LEAD_FADES_MICROS);
  }
}

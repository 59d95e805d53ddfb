package io.causeline.monitor.check;

import io.causeline.ledger.View;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What {@link Overload} needs to know of a monitor and its peers. All times are cluster time.
 *
 * @param position the time up to which the engine has been fed
 * @param progress the time through which it could vouch
 * @param held how many partitions it holds
 * @param acting how many of them it acts for
 * @param share how many it acts for when all monitors are well
 * @param needed whether the ledger waits for it in a partition that no current peer could take
 * @param peerHasRoom whether a current peer still has time to stand by
 * @param peersSkippedTo the latest time that a live peer has skipped to
 * @param sinceOutage see {@link Outages}
 */
record Load(
    long now,
    long position,
    long progress,
    int held,
    int acting,
    int share,
    boolean needed,
    boolean peerHasRoom,
    long peersSkippedTo,
    long sinceOutage) {

  static Load of(Surroundings around, Standing own, View view, boolean ready, long now) {
    List<Standing> peers = around.peers().live().stream().map(Peers.Peer::standing).toList();
    return new Load(
        now,
        own.position(),
        own.progress(),
        Long.bitCount(own.held()),
        Long.bitCount(own.acting()),
        Math.max(1, Keys.PARTITIONS / around.peers().members().size()),
        ready && isNeeded(own, peers, view, now),
        peers.stream().anyMatch(peer -> peer.isCurrent(now) && peer.held() != peer.acting()),
        peers.stream().mapToLong(Standing::skippedTo).max().orElse(0),
        around.outages().microsSinceLast());
  }

  long lag() {
    return now - position;
  }

  private static boolean isNeeded(Standing own, List<Standing> peers, View view, long now) {
    long heldElsewhere = 0;
    long aboutToBeTaken = 0;
    for (Standing peer : peers) {
      heldElsewhere |= peer.held();
      aboutToBeTaken |= peer.isCurrent(now) ? peer.ready() : 0;
    }
    long left = (own.acting() | ~heldElsewhere) & ~aboutToBeTaken;
    // One that still replays is needed too, once the ledger is overdue.
    long overdue = Math.max(own.position(), now - Overload.SKIP_LAG_MICROS);
    return IntStream.range(0, Keys.PARTITIONS)
        .anyMatch(at -> Standing.has(left, at) && view.checkedThrough().get(at) <= overdue);
  }
}

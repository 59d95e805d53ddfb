package io.causeline.recorder.ring;

import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** What a sender has told of its node's peers, so that it can tell only what has changed. */
public final class PeerNews {
  // As they were last read, by their places in the node's Ties.
  private int[] peers = {};
  private long[] partings = {};

  private IntStream.Builder associated = IntStream.builder();

  /**
   * Each is repeated until it is in a batch that begins after it, whose slice may lack the peer.
   */
  private final List<Notice.Parted> fresh = new ArrayList<>();

  /**
   * Takes what one place holds now. Returns whether that is a new parting.
   *
   * @param parting 0 while the peer is in touch
   */
  public boolean note(int place, int peer, long parting, long timeIfUnknown) {
    if (place >= peers.length) {
      peers = Arrays.copyOf(peers, 2 * place + 1);
      partings = Arrays.copyOf(partings, peers.length);
    }
    if (peers[place] == peer && partings[place] == parting) {
      return false;
    }
    if (peers[place] != peer || parting == 0) {
      associated.add(peer);
    }
    peers[place] = peer;
    partings[place] = parting;
    fresh.removeIf(earlier -> earlier.peer() == peer);
    if (parting != 0) {
      long time = Ties.timeOf(parting);
      fresh.add(new Notice.Parted(peer, time != 0 ? time : timeIfUnknown, Ties.isRemoval(parting)));
    }
    return parting != 0;
  }

  public Notice.Ties summary(boolean hostsEntities) {
    associated = IntStream.builder();
    return new Notice.Ties(
        select(parting -> parting == 0),
        select(parting -> parting != 0 && !Ties.isRemoval(parting)),
        select(Ties::isRemoval),
        hostsEntities);
  }

  private NodeRanges select(LongPredicate parting) {
    return NodeRanges.of(
        IntStream.range(0, peers.length)
            .filter(place -> peers[place] != 0 && parting.test(partings[place]))
            .map(place -> peers[place]));
  }

  /** Adds the changes that no summary has, for the batch that begins at this time. */
  public void addChanges(long since, List<Notice> notices) {
    NodeRanges news = NodeRanges.of(associated.build());
    associated = IntStream.builder();
    if (news.runs() > 0) {
      notices.add(new Notice.Associated(news));
    }
    notices.addAll(fresh);
    fresh.removeIf(parted -> parted.by() < since);
  }

  public boolean hasFreshPartings() {
    return !fresh.isEmpty();
  }
}

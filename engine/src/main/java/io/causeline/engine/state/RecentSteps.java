package io.causeline.engine.state;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Feed;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** At most how many steps each actor took in the last slices that one pass has taken. */
public final class RecentSteps {
  private static final int SLICES_KEPT = 64;

  private record Taken(long slice, long latestEarlier, SteppedActors actors) {}

  /**
   * The latest is first. They are whole, follow on from each other, and have one rules' version.
   */
  private final Deque<Taken> taken = new ArrayDeque<>();

  /** The same whatever they lack, since each feed names the record that it goes on from. */
  private final Deque<Taken> withFeeds = new ArrayDeque<>();

  private long lastSlice;
  private int rulesVersion;

  public void add(Outline outline, SteppedActors actors) {
    Extent extent = outline.extent();
    if (extent.slice() != lastSlice + 1 || outline.rulesVersion() != rulesVersion) {
      taken.clear();
    }
    lastSlice = extent.lastSlice();
    rulesVersion = outline.rulesVersion();
    taken.addFirst(new Taken(extent.slice(), extent.latestEarlier(), actors));
    if (outline.feeds().length > 0) {
      withFeeds.addFirst(taken.getFirst());
    }
    while (!withFeeds.isEmpty() && withFeeds.getLast().slice <= extent.slice() - SLICES_KEPT) {
      withFeeds.removeLast();
    }
    if (!extent.whole()) {
      taken.clear();
    } else if (taken.size() > SLICES_KEPT) {
      taken.removeLast();
    }
  }

  /** Whether they were counted under this version of the rules, up to this time. */
  public boolean covers(int version, long until) {
    return version == rulesVersion && Slices.of(until) <= lastSlice;
  }

  /**
   * Whether all actors with an address surely took no more steps between two clocks.
   *
   * @param byNews whether to leave out the steps of an actor that had heard nothing of that time
   * @param event with that, also those that feeds show not to follow this record, if it is one
   */
  public boolean tookAtMost(
      int steps, long address, long from, long until, boolean byNews, long event) {
    int fingerprint = Outline.fingerprint(address);
    int left = steps;
    for (Taken slice : taken) {
      int own = slice.slice > Slices.of(until) ? 0 : slice.actors.stepsOf(fingerprint);
      if (byNews && own > 0) {
        if (slice.actors.newsOf(fingerprint) < from) {
          return left > 0;
        }
        Feed feed = slice.actors.onlyFeedOf(fingerprint);
        if (feed != null && isFedBefore(feed.actor(), feed.last(), event, from)) {
          return true;
        }
      }
      left -= own;
      if (left < 0 || own == Outline.MANY_STEPS) {
        return false;
      } else if (slice.latestEarlier < from) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether feeds show that none of an actor's records, up to one of them, follows an event.
   *
   * @param event another actor's record, which nothing before {@code from} follows
   */
  public boolean isFedBefore(long actor, long record, long event, long from) {
    long upTo = record;
    for (Taken slice : withFeeds) {
      List<Feed> feeds = slice.actors.feedsOf(actor);
      for (int at = feeds.size() - 1; at >= 0; at--) {
        Feed feed = feeds.get(at);
        if (Stamp.node(feed.last()) != Stamp.node(upTo) || feed.previous() >= upTo) {
          continue;
        } else if (feed.last() < upTo || !feed.isFedBefore(event, upTo)) {
          return false;
        } else if (feed.news() < from) {
          return true;
        }
        upTo = feed.previous();
      }
      if (slice.slice < Slices.of(from) - 1) {
        break;
      }
    }
    return false;
  }
}

package io.causeline.engine.state;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Feed;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** At most how many steps each actor took in the last slices that one pass has taken. */
public final class RecentSteps {
  private static final int SLICES_KEPT = 64;

  /** How far back it knows. */
  public static final long REACH_MICROS = SLICES_KEPT * Slices.MICROS;

  /**
   * Another actor's record, which steps may follow.
   *
   * @param record {@link Stamp#NONE} if ids prove nothing of it
   * @param from nothing with a lower clock follows it
   * @param trustsNews whether that holds of the clocks in stamps too
   * @param isEarlier whether all of a node's records up to one surely have such a clock
   */
  public record Event(long record, long from, boolean trustsNews, LongPredicate isEarlier) {}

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
   * @param event if given, the steps are left out that news or feeds show not to follow it
   */
  public boolean tookAtMost(int steps, long address, long from, long until, @Nullable Event event) {
    int fingerprint = Outline.fingerprint(address);
    int left = steps;
    for (Taken slice : taken) {
      int own = slice.slice > Slices.of(until) ? 0 : slice.actors.stepsOf(fingerprint);
      if (event != null && own > 0) {
        if (slice.actors.newsOf(fingerprint) < from) {
          return left > 0;
        }
        Feed feed = slice.actors.onlyFeedOf(fingerprint);
        if (feed != null && isFedBefore(feed.actor(), feed.last(), event)) {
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

  /** Whether the last step of the actors with an address had heard of nothing from a time on. */
  public boolean lastHeardBefore(long address, long time) {
    int fingerprint = Outline.fingerprint(address);
    for (Taken slice : taken) {
      if (slice.actors.stepsOf(fingerprint) > 0) {
        return slice.actors.newsOf(fingerprint) < time;
      }
    }
    return false;
  }

  /** The start of the last slice, up to a time, of whose last such step that holds; or 0. */
  public long unheardAt(long address, long time, long until) {
    int fingerprint = Outline.fingerprint(address);
    for (Taken slice : taken) {
      if (slice.slice <= Slices.of(until) && slice.actors.newsOf(fingerprint) < time) {
        return Slices.firstMicro(slice.slice);
      }
    }
    return 0;
  }

  /** Whether feeds show that none of an actor's records, up to one of them, follows an event. */
  public boolean isFedBefore(long actor, long record, Event event) {
    long upTo = record;
    for (Taken slice : withFeeds) {
      List<Feed> feeds = slice.actors.feedsOf(actor);
      for (int at = feeds.size() - 1; at >= 0; at--) {
        Feed feed = feeds.get(at);
        if (Stamp.node(feed.last()) != Stamp.node(upTo) || feed.previous() >= upTo) {
          continue;
        } else if (feed.last() < upTo
            || !feed.isFedBefore(event.record, upTo)
            || (feed.result() != Stamp.NONE && !event.isEarlier.test(feed.result()))) {
          return false;
        } else if ((event.trustsNews && feed.news() < event.from)
            || event.isEarlier.test(feed.previous())) {
          return true;
        }
        upTo = feed.previous();
      }
      if (slice.slice < Slices.of(event.from) - 1) {
        break;
      }
    }
    return false;
  }
}

package io.causeline.engine.state;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Feed;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * At most how many steps each actor took in the last slices that one pass has taken. It knows
 * actors by a fingerprint, which namesakes share, so one slice's news says nothing of another's
 * steps.
 */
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

  private record Taken(long slice, long latestEarlier, SteppedActors actors) {
    void addTo(Backlog backlog, int fingerprint) {
      backlog.add(fingerprint, slice, latestEarlier, actors);
    }
  }

  /**
   * The latest is first. They are whole, follow on from each other, and have one rules' version.
   */
  private final Deque<Taken> taken = new ArrayDeque<>();

  /** The same whatever they lack, since each feed names the record that it goes on from. */
  private final Deque<Taken> withFeeds = new ArrayDeque<>();

  /** By fingerprint, for the actors in whose mailboxes triggers sleep. */
  private final Int2ObjectMap<Backlog> backlogs = new Int2ObjectOpenHashMap<>();

  private long lastSlice;
  private int rulesVersion;

  public void add(Outline outline, SteppedActors actors) {
    Extent extent = outline.extent();
    if (extent.slice() != lastSlice + 1 || outline.rulesVersion() < rulesVersion) {
      clear();
    }
    // A backlog outlasts an edit, since the rule of its sleeper has counted its steps all along.
    while (outline.rulesVersion() != rulesVersion && !taken.isEmpty()) {
      dropOldest();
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
      clear();
    } else if (taken.size() > SLICES_KEPT) {
      dropOldest();
    }
  }

  private void clear() {
    taken.clear();
    backlogs.clear();
  }

  private void dropOldest() {
    Taken old = taken.removeLast();
    if (!backlogs.isEmpty()) {
      backlogs.values().removeIf(backlog -> backlog.keptUntil < Slices.firstMicro(old.slice));
      backlogs.int2ObjectEntrySet().forEach(it -> old.addTo(it.getValue(), it.getIntKey()));
    }
  }

  /** Until a time, it keeps a summary of an actor's steps that go out of its reach. */
  public void follow(long address, long until) {
    int fingerprint = Outline.fingerprint(address);
    if (!backlogs.containsKey(fingerprint) && !taken.isEmpty()) {
      backlogs.put(fingerprint, new Backlog(taken.getLast().latestEarlier + 1));
    }
    Backlog backlog = backlogs.get(fingerprint);
    if (backlog != null) {
      backlog.keptUntil = Math.max(backlog.keptUntil, until);
    }
  }

  /** Only the backlogs are written, since each sleeper would otherwise list its whole mailbox. */
  public void write(ByteWriter out) {
    out.varint(lastSlice).varint(rulesVersion).varint(backlogs.size());
    for (int fingerprint : new IntAVLTreeSet(backlogs.keySet())) {
      Backlog whole = backlogs.get(fingerprint).copy();
      taken.descendingIterator().forEachRemaining(slice -> slice.addTo(whole, fingerprint));
      whole.write(out.varint(fingerprint));
    }
  }

  public void read(ByteReader in) {
    clear();
    lastSlice = in.varint();
    rulesVersion = (int) in.varint();
    for (int left = in.count(); left > 0; left--) {
      backlogs.put((int) in.varint(), Backlog.read(in));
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
    // News is of what came before a step, so each actor's last one may yet follow the event.
    int unheard = 0;
    Feed fedBefore = null;
    for (Taken slice : taken) {
      int own = slice.slice > Slices.of(until) ? 0 : slice.actors.stepsOf(fingerprint);
      if (event != null && own > 0) {
        Feed feed = slice.actors.onlyFeedOf(fingerprint);
        if (feed != null && fedBefore != null && feed.isOfSameActorAs(fedBefore)) {
          own = 0;
        } else if (slice.actors.newsOf(fingerprint) < event.from) {
          own = 0;
          unheard = 1;
        } else if (feed != null && isFedBefore(feed.actor(), feed.last(), event)) {
          own = 0;
          fedBefore = feed;
        }
      }
      left -= own;
      if (left < unheard || own == Outline.MANY_STEPS) {
        return false;
      } else if (slice.latestEarlier < from) {
        return true;
      }
    }
    Backlog older = backlogs.get(fingerprint);
    return event != null && older != null && older.isOlder(from, event.from) && left > 0;
  }

  /** Whether the last step of the actors with an address had heard of nothing from a time on. */
  public boolean lastHeardBefore(long address, long time) {
    int fingerprint = Outline.fingerprint(address);
    for (Taken slice : taken) {
      if (slice.actors.stepsOf(fingerprint) > 0) {
        return slice.actors.newsOf(fingerprint) < time;
      }
    }
    Backlog older = backlogs.get(fingerprint);
    return older != null && older.source != 0 && older.news < time;
  }

  /**
   * How far from a time on one actor alone has stepped, and had heard nothing of an event. Returns
   * the start of the last such slice, or 0.
   */
  public long unheardAt(long address, long from, long event, long until) {
    int fingerprint = Outline.fingerprint(address);
    long source = 0;
    long last = 0;
    if (taken.isEmpty() || taken.getLast().latestEarlier >= from) {
      Backlog older = backlogs.get(fingerprint);
      if (older == null || !older.isOlder(from, event) || older.slice > Slices.of(until)) {
        return 0;
      }
      source = older.source;
      last = source == 0 ? 0 : older.slice;
    }
    for (Iterator<Taken> all = taken.descendingIterator(); all.hasNext(); ) {
      Taken slice = all.next();
      if (slice.actors.latest < from || slice.actors.stepsOf(fingerprint) == 0) {
        continue;
      } else if (slice.slice > Slices.of(until)
          || slice.actors.newsOf(fingerprint) >= event
          || (source != 0 && source != slice.actors.sourceOf(fingerprint))) {
        break;
      }
      source = slice.actors.sourceOf(fingerprint);
      last = slice.slice;
    }
    return Slices.firstMicro(last);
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

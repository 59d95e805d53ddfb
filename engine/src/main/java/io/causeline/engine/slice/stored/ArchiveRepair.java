package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Owners;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts the copies of old slices in all archives, and has the lacking ones made. Without it,
 * replacing the disks one after the other would lose all old time, and a lost message would lose a
 * copy for good.
 *
 * <p>A stretch of slices is <em>settled</em> only by a count that finds nothing left to fetch. A
 * <em>round</em> begins with all slices, and goes on with those that have been checked since. A new
 * one begins whenever copies may have been lost, or a monitor wants to leave. One thread uses it.
 */
final class ArchiveRepair {
  private static final long SLICES_COUNTED_AT_ONCE = 2 * Timing.RETRY / Slices.MICROS;

  /** With no ledger to say who is live, a monitor that has not answered for so long is not. */
  private static final long ANSWER_AWAITED_MICROS = 3 * Timing.PROMISE;

  /** Each monitor may count all the others, so more of them count less often. */
  private static final long RECOUNT_MICROS_PER_MONITOR = Timing.RETRY / 5;

  /** The parts of its talk, each alone in a {@link Messages.Part#ARCHIVE_REPAIR}. */
  enum Part {
    STOCK_WANTED,
    STOCK,
    ORDER,
    SLICES_WANTED,
    SLICES;

    ByteWriter begin() {
      return Messages.begin(new ByteWriter(), Messages.Part.ARCHIVE_REPAIR).int8(ordinal());
    }
  }

  private final Archive archive;
  private final ArchiveRoom room;
  private final SliceQueue unstored;
  private final Departures departures;
  private final EngineConfig config;
  private final Post post;
  private final SliceTransfer transfer;
  private final Map<String, CopyCount.Stock> stocks = new TreeMap<>();

  /** The monitors that were live from the start of this round until old time was settled. */
  private final Set<String> consulted = new HashSet<>();

  private final Set<String> everLive = new HashSet<>();
  private Departures.@Nullable Wish wish;
  private long changesSeen;

  /** The slice that was the present when all had first answered in this round. */
  private long presentOfRound = Long.MAX_VALUE;

  private long settledThrough = -1;
  private boolean hasItsShare;

  /** The last slice of the stretch that is being counted, or was settled last. */
  private long last = -1;

  /**
   * What the last count of that stretch found. Only this is counted again, since full archives keep
   * dropping their oldest slices, each at its own time.
   */
  private @Nullable Holdings scarce;

  /** Tells the answers to this count from those to earlier ones. */
  private long countNumber;

  private boolean isCounting;
  private long countBegunAt;
  private long now;
  private long nextAt;

  ArchiveRepair(
      Archive archive,
      ArchiveRoom room,
      SliceQueue unstored,
      Departures departures,
      EngineConfig config,
      Post post) {
    this.archive = archive;
    this.room = room;
    this.unstored = unstored;
    this.departures = departures;
    this.config = config;
    this.post = post;
    transfer = new SliceTransfer(archive, room, unstored, post);
  }

  /** Whether the copies that it last found lacking have been made, as far as there is room. */
  boolean hasItsShare() {
    return hasItsShare;
  }

  void tick(Situation situation) throws IOException {
    now = situation.now();
    Owners owners = situation.owners();
    Departures.Wish latest = departures.wish(now);
    if (latest != null && !owners.keepsCopies(latest.monitor())) {
      departures.end(latest);
      latest = null;
    }
    Set<String> asked = new TreeSet<>(owners.live());
    if (latest != null) {
      asked.add(latest.monitor());
    }
    if (asked.isEmpty()) {
      hasItsShare = false;
      return;
    }
    if (mayLackCopies(owners)) {
      hasItsShare = false;
      archive.forgetReplaced();
      transfer.fetch(archive.damagedHoldings(), asked);
      beginRound(owners);
    } else if (latest != null && !(latest.equals(wish) && asked.containsAll(consulted))) {
      beginRound(owners);
    } else if (settledThrough < 0) {
      consulted.retainAll(asked);
    }
    wish = latest;
    long checked = Collections.min(situation.checkedThrough());
    boolean late = now - checked > Timing.AGENT_RESENDS;
    if (asked.size() > 1) {
      chooseSlices(checked, late);
      count(asked, owners, late);
    }
    transfer.tick(now, late);
    boolean isSettled = settledThrough >= presentOfRound;
    hasItsShare |= isSettled || asked.size() == 1;
    if (hasItsShare) {
      room.noteSettled();
    }
    if (latest != null) {
      // The slices that are too new to count have other copies, unless each is stored only once.
      boolean newestAreSafe = config.archiveCopies > 1 || situation.roster().isEmpty();
      departures.answer(latest, isSettled || (settledThrough >= 0 && newestAreSafe), now);
    }
  }

  /** In place of {@link #tick} in a {@link ClosedArchive}, which counts only when it must drop. */
  void fetchOrdered(long time) {
    now = time;
    transfer.tick(now, false);
  }

  /** Begins to count the slices up to this one. */
  void beginCountOfOldest(long through, Owners members) {
    beginRound(members);
    last = through;
  }

  /** Goes on with that count, among the members that answer. */
  void countOldest(Owners members) {
    if (isCounting && !stocks.isEmpty() && now - countBegunAt > ANSWER_AWAITED_MICROS) {
      consulted.retainAll(stocks.keySet());
    }
    consulted.retainAll(members.live());
    count(new TreeSet<>(consulted), members, false);
    if (settledThrough == last) {
      room.noteSettled();
    }
  }

  /** Whether a monitor has come or gone since it was last asked, or this archive has changed. */
  private boolean mayLackCopies(Owners owners) {
    everLive.addAll(owners.live());
    boolean oneLeft = everLive.removeIf(monitor -> !owners.keepsCopies(monitor));
    long before = changesSeen;
    changesSeen = archive.damageFound() + room.changes();
    return oneLeft || changesSeen != before || !consulted.containsAll(owners.live());
  }

  private void beginRound(Owners owners) {
    consulted.clear();
    consulted.addAll(owners.live());
    presentOfRound = Long.MAX_VALUE;
    settledThrough = -1;
    last = -1;
    scarce = null;
    isCounting = false;
    nextAt = now;
  }

  /** A slice's copies are on their way by the time that it is checked. */
  private void chooseSlices(long checked, boolean late) {
    long stored = Slices.endedBy(checked - Timing.RETRY / 2);
    long due = last + SLICES_COUNTED_AT_ONCE;
    due = last < presentOfRound ? Math.min(due, presentOfRound) : due;
    if (last < 0 || (last == settledThrough && config.slicesMove && !late && stored >= due)) {
      last = Math.max(0, stored);
    }
  }

  /** Asks until all have said what they hold, and then orders what is lacking. */
  private void count(Set<String> asked, Owners owners, boolean late) {
    String leaver = wish == null ? null : wish.monitor();
    if (isCounting && stocks.keySet().containsAll(asked)) {
      isCounting = false;
      stocks.keySet().retainAll(asked);
      presentOfRound = Math.min(presentOfRound, Slices.of(now));
      var count = new CopyCount(stocks, leaver, scarce, config.archiveCopies, owners);
      if (order(count, owners)) {
        scarce = count.scarce;
        long pause = leaver == null ? asked.size() * RECOUNT_MICROS_PER_MONITOR : Timing.RETRY / 2;
        nextAt = now + (late ? pause + Timing.ARCHIVE_AWAITED : pause);
      } else {
        settledThrough = last;
        scarce = null;
        nextAt = now;
      }
    } else if (last > settledThrough && now >= nextAt) {
      if (!isCounting) {
        isCounting = true;
        countBegunAt = now;
        countNumber = Math.max(countNumber + 1, now);
        stocks.clear();
      }
      for (String monitor : asked) {
        if (!stocks.containsKey(monitor)) {
          ByteWriter out = Part.STOCK_WANTED.begin().varint(countNumber);
          out.varint(settledThrough + 1).varint(last).int8(monitor.equals(leaver) ? 1 : 0);
          post.toArchive(monitor, out.toArray());
        }
      }
      nextAt = now + Timing.RETRY / 2;
    }
  }

  /** Returns whether anything is lacking. */
  private boolean order(CopyCount count, Owners owners) {
    if (wish == null && owners.awaitsCopies() && settledThrough < 0 && !room.owes()) {
      // Most of what seems to be lacking comes back, so the others push out nothing for it.
      count.orders.keySet().removeIf(monitor -> !owners.isSelf(monitor));
    }
    count.orders.forEach(
        (monitor, slices) -> {
          ByteWriter out = Part.ORDER.begin();
          slices.write(out);
          out.texts(count.sourcesOf(slices));
          post.toArchive(monitor, out.toArray());
        });
    return !count.orders.isEmpty() || count.leaverHasALastCopy();
  }

  void take(String from, ByteReader in) throws IOException {
    switch (in.oneOf(Part.values())) {
      case STOCK_WANTED -> {
        ByteWriter out = Part.STOCK.begin().varint(in.varint());
        stock(in.varint(), in.varint()).write(out);
        if (in.int8() != 0) {
          departures.noteOwn(now);
        }
        post.toArchive(from, out.toArray());
      }
      case STOCK -> {
        if (isCounting && in.varint() == countNumber) {
          stocks.put(from, CopyCount.Stock.read(in));
        }
      }
      case ORDER -> transfer.fetch(new Holdings().read(in), in.texts());
      case SLICES_WANTED -> transfer.send(from, new Holdings().read(in));
      case SLICES -> transfer.receive(from, in);
    }
  }

  private CopyCount.Stock stock(long first, long through) {
    return new CopyCount.Stock(
        archive.soundHoldings(first, through).within(first, through),
        room.takesCopies() ? new Holdings() : unstored.holdings(first, through),
        transfer.tooLarge(),
        archive.keepsFrom(),
        room.takesCopies(),
        room.isCrowded());
  }
}

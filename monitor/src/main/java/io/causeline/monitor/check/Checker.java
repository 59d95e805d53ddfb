package io.causeline.monitor.check;

import io.causeline.engine.Engine;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Peers.Peer;
import io.causeline.monitor.peer.Standing;
import io.causeline.wire.BatchHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The half of a monitor that checks: it feeds the engine from the log, keeps it holding the right
 * partitions, and takes its findings to the ledger. One thread calls {@link #tick}.
 *
 * <p>There is one way to recover, whether from a crash, a long pause or a failure of the engine:
 * start a new engine, replay the recent log into it, and adopt partitions.
 */
public final class Checker {
  /** How long to wait between ticks when there is nothing left to feed. */
  public static final long TICK_MICROS = 50_000;

  /** Having fallen back by this much, replaying is quicker than catching up. */
  private static final long LOST_MICROS = 40_000_000;

  /** The log keeps this much from before what is checked: a checkpoint's age and a step log. */
  public static final long RETAIN_MICROS = 120_000_000;

  /** Without a ledger nothing can be judged, so feeding stops soon after its time does. */
  private static final long PAST_ROSTER_MICROS = 10_000_000;

  /** The findings of one round are all in memory at once, so a round covers only so much time. */
  private static final long ROUND_MICROS_MAX = 500_000;

  /** A returning node's backlog may hold the other nodes up by this much. */
  private static final long BACKLOG_FIRST_LAG_MICROS = 1_000_000;

  private static final long ROSTER_STALE_MICROS = 200_000;

  private final Surroundings around;
  private final Peers peers;
  private final Checkpoints checkpoints;
  private final Supplier<Engine> engines;
  private final Outbox outbox;
  private final Queue<Letter> mail = new ArrayBlockingQueue<>(256);
  private @Nullable Run run;
  private @Nullable HeadStart headStart;
  private boolean fresh = true;
  private long earlierMessages;
  private long failedAt;
  private long notBefore;
  private volatile Standing standing;
  private volatile long needsFrom;
  private volatile boolean strained;

  private record Letter(String peer, PeerMessage message) {}

  /** One engine's life. */
  private final class Run {
    final Engine engine;
    final Partitions partitions;
    final Overload overload = new Overload();
    final Feed feed;
    int rulesVersion = -1;
    long skippedTo;

    /** When it last ran out of batches, on the monotonic clock; null while it has more. */
    @Nullable Long idleSince;

    /** How far behind the other monitors it began. */
    final long replay;

    /** The partitions whose checkpoints it begins early enough for. */
    final long replayedFor;

    Run(View view, @Nullable HeadStart early) {
      replayedFor = worthRestoring(view);
      if (early != null
          && early.fits(view, replayStart(view, replayedFor, early.stepLogMicrosMax))) {
        engine = early.engine;
        feed = early.feed;
        early.findings.forEach(found -> outbox.add(found, around.monotonic().getAsLong()));
      } else {
        engine = engines.get();
        feed = new Feed(around.log(), replayStart(view, replayedFor, engine.stepLogMicros()));
        engine.roster(view.roster(), 0);
        engine.startsAfter(feed.from());
      }
      partitions = new Partitions(around, engine, checkpoints);
      replay = view.overallCheckedThrough() - feed.from();
    }
  }

  public Checker(Surroundings around, Checkpoints checkpoints, Supplier<Engine> engines) {
    this.around = around;
    this.peers = around.peers();
    this.checkpoints = checkpoints;
    this.engines = engines;
    outbox = new Outbox(around.ledger());
    standing = Standing.starting(0, checkpoints.times(), 0);
  }

  /** Any thread may ask. */
  public Standing standing() {
    return standing;
  }

  /** Earlier batches are of no use to the engine; 0 until it starts. Any thread may ask. */
  public long needsFrom() {
    return needsFrom;
  }

  /** Whether it has had to give something up, and is not yet calm again. Any thread may ask. */
  public boolean strained() {
    return strained;
  }

  /** Leaves a message about snapshots for the next tick. Any thread may call it. */
  public void post(String peer, PeerMessage message) {
    // If there is no room, the transfer times out and is made again.
    var unused = mail.offer(new Letter(peer, message));
  }

  /** Does a bounded amount of work. Returns true if there is more to do at once. */
  public boolean tick() {
    View view = around.ledger().view();
    boolean ready = view.health().ready() && around.clock().known() && peers.inTouchFor(0);
    boolean more = false;
    try {
      if (run == null && ready) {
        HeadStart early = headStart;
        headStart = null;
        fresh = false;
        run = new Run(view, early);
      }
      more = run == null ? getAhead() : drive(run, view, ready);
    } catch (Throwable failure) {
      // Whatever it was, the engine may have stopped between two steps that belong together.
      abandonAfterFailure();
      around.counters().bug(failure);
    }
    boolean stale = ready && around.clock().now() - view.rosterTime() > ROSTER_STALE_MICROS;
    outbox.send(around.monotonic().getAsLong(), stale);
    return more;
  }

  private boolean getAhead() {
    View remembered = around.ledger().unconfirmed();
    if (fresh && remembered.clusterId() != 0) {
      fresh = false;
      long checkpoint = HeadStart.earliestCheckpoint(checkpoints.times(), peers);
      headStart =
          checkpoint == 0
              ? null
              : new HeadStart(
                  around.log(), around.counters(), engines.get(), remembered, checkpoint);
    }
    if (headStart == null) {
      return false;
    }
    boolean more = headStart.read();
    standing = Standing.starting(headStart.feed.position(), checkpoints.times(), 0);
    return more;
  }

  private boolean drive(Run current, View view, boolean ready) {
    if (current.idleSince != null) {
      current.overload.idled(Math.max(0, around.monotonic().getAsLong() - current.idleSince));
      current.idleSince = null;
    }
    long now = around.clock().now();
    List<Peer> live = peers.live();
    Engine engine = current.engine;
    Rulebook.Edition rules = around.rulebook().current();
    if (rules.version() != view.rules().version()) {
      // The roster's time must not pass a rule's installation before the engine has the rule.
      return false;
    }
    if (rules.version() != current.rulesVersion) {
      engine.install(rules.rules(), rules.ended());
      current.rulesVersion = rules.version();
    }
    tellRoster(current, view);
    current.partitions.standBy(view);
    if (peers.inTouchFor(0)) {
      Standing own = publish(current, view, ready);
      Map<String, Standing> standings = new HashMap<>(Map.of(peers.self(), own));
      live.forEach(peer -> standings.put(peer.name(), peer.standing()));
      long firstJoin = view.roster().isEmpty() ? now : view.roster().get(0).joinedAt();
      boolean logHasAll = firstJoin >= Math.max(current.feed.from(), now - own.stepLogMicros() / 2);
      boolean behind = own.acting() != 0 && now - own.position() > ROUND_MICROS_MAX;
      var situation =
          new Holdings.Situation(
              current.overload.capacity(),
              current.overload.shedding(),
              behind,
              logHasAll,
              peers.justPaused(),
              current.replayedFor);
      current.partitions.arrange(peers.members(), own, standings, situation, view, now);
    }
    relieve(current, Load.of(around, publish(current, view, ready), view, ready, now));

    // Out of touch, nothing arrives, and reading on would only make the monitor look current.
    boolean more = peers.inTouchFor(0) && !outbox.full() && feed(current, live, view, now);
    tellRoster(current, view);
    outbox.add(engine.advance(), around.monotonic().getAsLong());

    readMail(current, view, now);
    current.partitions.checkpoint(view, current.feed.position(), now);
    publish(current, view, ready);
    long behindOthers = view.overallCheckedThrough() - current.feed.position();
    if (behindOthers > LOST_MICROS + current.replay
        || (current.feed.takeMissed() && behindOthers > 0)) {
      abandon("it fell too far behind the other monitors");
    }
    if (!more && !outbox.full()) {
      current.idleSince = around.monotonic().getAsLong();
      if (now - current.feed.position() < ROUND_MICROS_MAX) {
        engine.reserveMemory();
      }
    }
    return more;
  }

  /** Snapshots take time to write and to read, so checking gets its turn between them. */
  private void readMail(Run current, View view, long now) {
    long deadline = around.monotonic().getAsLong() + TICK_MICROS;
    while (!mail.isEmpty() && around.monotonic().getAsLong() < deadline) {
      Letter letter = mail.remove();
      current.partitions.received(letter.peer(), letter.message(), view, now);
    }
  }

  /** The engine's time stays with the feed's, or it would take a backlog for the nodes' silence. */
  private static void tellRoster(Run current, View view) {
    current.engine.roster(view.roster(), Math.min(view.rosterTime(), current.feed.position()));
  }

  private boolean feed(Run current, List<Peer> live, View view, long now) {
    long limit = Math.min(now, view.rosterTime() + PAST_ROSTER_MICROS);
    long awaited = current.feed.awaited(view.roster());
    long horizon = current.feed.horizon(view, live, Math.min(limit, awaited));
    long deadline = around.monotonic().getAsLong() + TICK_MICROS;
    long farEnough = current.feed.position() + ROUND_MICROS_MAX;
    boolean backlogFirst = now - current.feed.position() < BACKLOG_FIRST_LAG_MICROS;
    int givenUp = current.feed.giveUpOldBacklogs();
    if (givenUp > 0) {
      around.counters().warn(Count.SKIPS, "no time for the backlog of " + givenUp + " nodes");
    }
    do {
      List<byte[]> batches =
          current.feed.next(
              horizon, current.engine.progress(), backlogFirst, view, current.rulesVersion);
      if (batches.isEmpty()) {
        return false;
      }
      long began = around.monotonic().getAsLong();
      current.engine.ingest(batches);
      current.overload.read(around.monotonic().getAsLong() - began);
    } while (around.monotonic().getAsLong() < deadline && current.feed.position() < farEnough);
    return true;
  }

  private void relieve(Run current, Load load) {
    long position = load.position();
    long skipTo = current.overload.review(load);
    strained = current.overload.strained();
    if (skipTo > position) {
      around
          .counters()
          .warn(
              Count.SKIPS,
              "checking is %d ms behind: skipping %d ms"
                  .formatted(load.lag() / 1000, (skipTo - position) / 1000));
      current.feed.skipTo(skipTo);
      current.skippedTo = skipTo;
    }
    current.engine.hurryUntil(current.overload.hurriedUntil());
  }

  /** The partitions of which no peer has a copy, or a much later checkpoint than this monitor. */
  private long worthRestoring(View view) {
    long worth = 0;
    long[] times = checkpoints.times();
    for (int partition = 0; partition < times.length; partition++) {
      boolean best = Checkpointer.isRecent(times[partition], view.checkedThrough().get(partition));
      for (Peer peer : peers.live()) {
        Standing other = peer.standing();
        best &=
            !other.holds(partition)
                && !Checkpointer.isOutdated(times[partition], other.checkpoints()[partition]);
      }
      worth |= best ? 1L << partition : 0;
    }
    return worth;
  }

  /**
   * Where a new engine begins. A snapshot leans on the step log of the engine that made it, so the
   * new one reads a whole step log's worth before each snapshot that it may take on.
   */
  private long replayStart(View view, long restored, long stepLogMicrosMax) {
    long stepLogMicros = 0;
    for (Peer peer : peers.live()) {
      stepLogMicros = Math.max(stepLogMicros, peer.standing().stepLogMicros());
    }
    long start = view.overallCheckedThrough();
    long[] times = checkpoints.times();
    for (int partition = 0; partition < times.length; partition++) {
      start = Standing.has(restored, partition) ? Math.min(start, times[partition]) : start;
    }
    return Math.max(notBefore, start - (stepLogMicros > 0 ? stepLogMicros : stepLogMicrosMax));
  }

  private Standing publish(Run current, View view, boolean ready) {
    Partitions partitions = current.partitions;
    needsFrom = current.feed.from();
    long actingElsewhere = 0;
    for (Peer peer : peers.live()) {
      actingElsewhere |= peer.standing().acting();
    }
    standing =
        new Standing(
            current.feed.position(),
            current.engine.progress(),
            ready && !outbox.stuck(around.monotonic().getAsLong()),
            partitions.held(),
            partitions.ready(view, current.skippedTo, actingElsewhere),
            partitions.acting(),
            partitions.shed(),
            current.skippedTo,
            checkpoints.times(),
            current.engine.stepLogMicros(),
            earlierMessages + current.engine.messages());
    return standing;
  }

  private void abandonAfterFailure() {
    long now = around.clock().now();
    // A second failure soon after the first is probably the same input again, so leave it out.
    if (now - failedAt < RETAIN_MICROS) {
      notBefore = now + BatchHeader.EPOCH_MICROS;
    }
    failedAt = now;
    abandon("it failed");
  }

  private void abandon(String cause) {
    around.counters().warn(Count.ENGINE_RESTARTS, "starting the engine again: " + cause);
    earlierMessages = standing.messages();
    run = null;
    headStart = null;
    standing = Standing.starting(0, checkpoints.times(), earlierMessages);
  }
}

package io.causeline.recorder.shipper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.link.Pings;
import io.causeline.recorder.shipper.link.Uplink;
import io.causeline.recorder.shipper.recovery.DeadNode;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.Moment;
import io.causeline.recorder.shipper.spool.Place;
import io.causeline.recorder.shipper.spool.PlanDate;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SavedSegment;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.recorder.shipper.spool.SpoolFolder;
import io.causeline.recorder.shipper.spool.UnheardNote;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.DatedPlan;
import io.causeline.wire.Deploy;
import io.causeline.wire.ForkedSend;
import io.causeline.wire.LossCause;
import io.causeline.wire.Origin;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of one recorder, from registration to goodbye. Only the methods that say so are
 * for other threads.
 */
public final class LiveNode implements Sender.Node, Uplink.Source {
  static final Duration CLOSE_LIMIT = Duration.ofMillis(450);

  private static final long DRAIN_EVERY_MIN = MILLISECONDS.toNanos(1);
  private static final long IDLE_EVERY = MILLISECONDS.toNanos(25);

  /** By this long after a slice's end, threads have nearly always published its last records. */
  private static final long AFTER_SLICE = MILLISECONDS.toNanos(1);

  /** At its end, a node waits this long for a thread that is in the middle of a record. */
  private static final long STRAGGLER_WAIT = MILLISECONDS.toNanos(250);

  /** And this long for a handler that may be about to stash its message. */
  private static final long HOLD_WAIT = MILLISECONDS.toNanos(50);

  /** An idle node sleeps for no longer than this rate would take to fill its ring. */
  private static final long SUDDEN_RECORDS_PER_SECOND = 1_000_000;

  /** The end of the time for closing, which is kept for writing the spool file. */
  private static final long LAST_MOMENT = MILLISECONDS.toNanos(50);

  /** Time to give up a monitor that does not answer, and to be welcomed by the next. */
  private static final long ONE_FAILOVER = MILLISECONDS.toNanos(1600);

  private final Instant startedAt = Instant.now();
  private final RecorderConfig config;
  private final Segment segment;
  private final @Nullable SavedNode saved;
  private final RecordingOrder.Follower application;
  private final Losses losses;
  private final Dialer dialer;
  private final Yielding yielding;
  private final Spool spool;
  private final Uplink uplink;
  private final @Nullable SpoolFolder folder;
  private final Place ring;
  private final DeadNodeSearch deadNodes;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable Long closeBy;
  private volatile long closingSince;
  private volatile boolean suspended;
  private volatile boolean waitsToBeHeard;

  private KeyedHash hash = KeyedHash.NONE;
  private Identity identity;

  /** Events since then may not have reached a monitor. */
  private Moment wantedSince;

  /** A batch that is on its way, or -1, and what {@link #wantedSince} is once it has arrived. */
  private long awaitedBatch = -1;

  private Moment wantedAfterIt;

  /** A batch whose confirmation will show that the monitors knew this node then, or -1. */
  private long probeBatch = -1;

  private long probedAt;

  /** Null if an earlier sender of this JVM has joined. */
  private final @Nullable Moment startOfRun;

  private long earlierClusterUntil;

  /** Whether the last node of this recorder missed nothing before it joined. */
  private boolean earlierBeganInTime;

  private List<String> members = List.of();
  private long lostThrough;
  private long earlierToken;

  /** The node of an earlier sender of this segment, until this one can say that it has ended. */
  private @Nullable Identity predecessor;

  private @Nullable DeadNode endingPredecessor;
  private boolean saidUnreachable;
  private boolean allowedExit;
  private boolean saidAway;

  /** Whether it has been cut off since it began to close. */
  private boolean outstays;

  private final UnconfirmedPeers peers = new UnconfirmedPeers();
  private @Nullable MeasuredClock clock;
  private @Nullable CapturePlan plan;
  private long planAppliedAt;
  private KeyedHash hashOfPlan = KeyedHash.NONE;
  private boolean off;
  private @Nullable Encoder encoder;
  private AgentMessage.@Nullable Goodbye goodbye;
  private long drainEvery = DRAIN_EVERY_MIN;
  private final long drainEveryMax;
  private long drainAt = System.nanoTime();

  public LiveNode(
      RecorderConfig config,
      Segment segment,
      RecordingOrder.Follower application,
      long wantedSince,
      RingFolders rings,
      Dialer dialer) {
    this.config = config;
    this.segment = segment;
    saved = SavedSegment.nodeOf(segment);
    this.application = application;
    this.dialer = dialer;
    yielding = dialer.yielding();
    losses = new Losses(segment.memory);
    predecessor = segment.lastNode(config.name());
    // Anybody may have ended that node by now, so its own gap need not reach to this one's start.
    long since = predecessor == null ? wantedSince : segment.unconfirmedSince();
    this.wantedSince = Moment.at(since, config.localNanos().getAsLong());
    wantedAfterIt = this.wantedSince;
    startOfRun = predecessor == null ? this.wantedSince : null;
    long fillNanos = segment.ringRecords * 1_000_000_000L / SUDDEN_RECORDS_PER_SECOND;
    drainEveryMax = Math.max(IDLE_EVERY, fillNanos);
    spool = new Spool(config.spoolBytes());
    identity = unregistered(config.name());
    folder = config.spoolFolder() == null ? null : new SpoolFolder(config.spoolFolder());
    deadNodes = new DeadNodeSearch(config, rings, dialer);
    ring = rings.ownPlace();
    uplink = new Uplink(this, spool, dialer, config.monitors());
    noteUnheard();
  }

  private void noteUnheard() {
    if (folder != null) {
      long standIn = unregistered(config.name()).token();
      folder.noteUnheard(new UnheardNote(config.name(), standIn, wantedSince));
    }
  }

  /** Call it before any work. The monitors give one id to all who register with one token. */
  public void registerWith(long token) {
    identity = new Identity(identity.name(), token, 0, 0, identity.keyPrint());
  }

  /** Whether the monitors have taken that node's goodbye, or said that it has ended already. */
  public boolean isDoneWith(long token) {
    return uplink.finished() || identity.token() != token;
  }

  @Override
  public void membersAre(List<String> latest) {
    members = List.copyOf(latest);
    application.membersAre(members);
    deadNodes.membersAre(members);
    if (clock != null) {
      clock.monitorsAre(members.size());
    }
  }

  private Identity unregistered(String name) {
    return Identity.unregistered(name, hash.keyPrint());
  }

  @Override
  public long work(long now) throws IOException {
    Long deadline = closeBy;
    if (suspended) {
      uplink.mute();
      if (deadline != null) {
        end();
      }
      return now + IDLE_EVERY;
    }
    if (encoder != null && clock != null && goodbye == null) {
      if (deadline != null) {
        if (now - closingSince >= HOLD_WAIT) {
          encoder.stopWaitingForHolds();
        }
        finish(encoder, clock, now - closingSince >= STRAGGLER_WAIT);
      } else if (now - drainAt >= 0) {
        drain(encoder, clock);
      }
    }
    yielding.yieldCore();
    uplink.work(now);
    startIfReady();
    if (folder != null) {
      folder.keepNote(now);
    }
    if (clock == null && uplink.noneWillServe()) {
      endApplicationsWait(deadline != null);
    }
    if (endingPredecessor != null && !endingPredecessor.work(now)) {
      endingPredecessor = null;
    }
    if (deadline != null) {
      tellIfMonitorsAreAway(now);
      boolean standsIn = deadNodes.goOnTelling();
      boolean finished = uplink.finished() && endingPredecessor == null && !standsIn;
      if (finished || givesUp() || now - (deadline - LAST_MOMENT) >= 0) {
        end();
      }
      return now + (outstays && !uplink.isConnected() ? IDLE_EVERY : DRAIN_EVERY_MIN);
    }
    if (encoder != null) {
      deadNodes.work(now, identity.cluster());
    }
    if (encoder == null) {
      return now + IDLE_EVERY;
    }
    return uplink.hasBacklog() ? Math.min(drainAt - now, DRAIN_EVERY_MIN) + now : drainAt;
  }

  /** Monitors that are all down flag that time themselves, once they are back. */
  private void endApplicationsWait(boolean exiting) {
    if (!saidUnreachable) {
      saidUnreachable = true;
      application.unassign();
    }
    if (exiting && !allowedExit) {
      allowedExit = true;
      application.allowExit();
    }
  }

  private void tellIfMonitorsAreAway(long now) {
    boolean away =
        !uplink.isConnected()
            && !uplink.finished()
            && (uplink.allFailed() || now - closingSince >= ONE_FAILOVER);
    if (away && !saidAway && (encoder == null || goodbye != null)) {
      saidAway = true;
      if (folder != null) {
        folder.keep(spool, uplink.acked(), false);
      }
      application.monitorsAreAway();
    }
  }

  /** With every monitor down, only a sender with a process of its own goes on trying. */
  private boolean givesUp() {
    if (!outstays && isCutOff()) {
      outstays = true;
      if (folder != null) {
        folder.keep(spool, uplink.acked(), false);
      }
    }
    // Monitors that disown it by then may be another cluster's, which this run does not concern.
    return outstays && (!waitsToBeHeard || identity.node() == 0);
  }

  /** Whether every monitor is down, though they know of this run and so will flag its silence. */
  private boolean isCutOff() {
    if (waitsToBeHeard && uplink.acked() < 0) {
      return false;
    }
    return uplink.allFailed() && !uplink.isConnected() && (encoder == null || goodbye != null);
  }

  private void drain(Encoder from, MeasuredClock time) {
    // Aims to find the ring so empty that a tenfold burst fits.
    long suited = (long) (drainEvery / 32.0 / Ring.fullness(segment));
    drainEvery =
        Math.max(DRAIN_EVERY_MIN, Math.min(suited, Math.min(2 * drainEvery, drainEveryMax)));
    long began = System.nanoTime();
    from.drain(yielding);
    long left = (from.sliceEnd() - time.now()) * 1000;
    // The longer a record has held its slice up, the less often it is worth a look.
    long untilSliceEnd = left >= 0 ? left : Math.min(-left / 2, IDLE_EVERY);
    drainAt = began + Math.min(drainEvery, System.nanoTime() - began + untilSliceEnd + AFTER_SLICE);
  }

  private void store(byte[] batch) {
    yielding.yieldCore();
    spool.add(batch);
    followConfirmations();
    noteWhetherStillKnown();
    peers.add(BatchHeader.read(batch));
    if (encoder != null) {
      encoder.repeat(peers.takeIfDropped(uplink.acked(), spool.oldest()));
    }
    if (folder != null) {
      folder.keep(spool, uplink.acked(), uplink.isConnected());
    }
  }

  /** A node that must join anew has lost only what was not confirmed. */
  private void followConfirmations() {
    if (encoder != null && clock != null && uplink.acked() >= awaitedBatch) {
      wantedSince = awaitedBatch < 0 ? wantedSince : wantedAfterIt;
      segment.noteUnconfirmedSince(wantedSince.earliest(clock.localNanos()));
      awaitedBatch = spool.next() - 1;
      long local = clock.localNanos();
      wantedAfterIt = Moment.at(local - (clock.now() - encoder.watermark()) * 1000, local);
    }
  }

  /** Call it with each new batch, which the monitors can confirm only afterwards. */
  private void noteWhetherStillKnown() {
    if (uplink.acked() >= probeBatch) {
      if (probeBatch >= 0) {
        deadNodes.ownNodeWasKnownAt(probedAt);
      }
      probeBatch = spool.next() - 1;
      probedAt = System.nanoTime();
    }
  }

  private void startIfReady() {
    if (encoder == null && clock != null && plan != null && Pings.isSettled(clock)) {
      long trustedFrom = earlierClusterUntil == 0 ? 0 : Math.max(earlierClusterUntil, clock.now());
      if (predecessor != null && predecessor.cluster() != identity.cluster()) {
        trustedFrom = clock.now();
      } else if (predecessor != null && (folder == null || !folder.hasFileOf(predecessor))) {
        endingPredecessor =
            DeadNode.withoutFiles(predecessor, null, dialer, config.withMembers(members));
      }
      if (predecessor != null) {
        losses.missed();
      }
      if (trustedFrom != 0) {
        // Node ids mean nothing to another cluster of monitors.
        losses.takeGone();
      }
      predecessor = null;
      deadNodes.monitorsWereRecoveredAt(recoveredAt());
      segment.noteUnconfirmedSince(wantedSince.earliest(clock.localNanos()));
      segment.noteNode(identity);
      if (saved != null && folder != null) {
        saved.spoolIsAt(folder.placeOf(identity));
      }
      encoder =
          new Encoder(
              segment,
              application,
              identity,
              trustedFrom,
              clock,
              unrecordedSince(clock),
              spool.capacity(),
              this::store);
      encoder.setService(deploy().service());
      recordUnder(plan, encoder);
    }
  }

  private void recordUnder(CapturePlan latest, Encoder by) {
    var date = new PlanDate(latest.version(), planAppliedAt);
    if (saved != null) {
      saved.notePlan(date);
    }
    if (folder != null) {
      folder.notePlan(date);
    }
    by.use(latest, hashOfPlan, off);
  }

  /** When its monitors were recovered from older data; null if never, or before its welcome. */
  public @Nullable Moment recoveredAt() {
    if (clock == null || lostThrough == 0) {
      return null;
    }
    long local = clock.localNanos();
    return Moment.at(local - (clock.now() - lostThrough) * 1000, local);
  }

  /** After a recovery, what the last node did is either checked or in the recovery's own gap. */
  private long unrecordedSince(MeasuredClock time) {
    long micros = Math.max(0, time.now() - lostThrough);
    return earlierBeganInTime && micros < unheardMicros()
        ? time.localNanos() - micros * 1000
        : wantedSince.earliest(time.localNanos()) - pausedNanos(time);
  }

  /** A pause of both clocks before the first join shows only in that the wall clock is behind. */
  private long pausedNanos(MeasuredClock time) {
    return wantedSince.equals(startOfRun) ? Math.max(0, time.aheadOfWallMicros()) * 1000 : 0;
  }

  /** Makes the last batch, once no thread is in the middle of a record or time runs out. */
  private void finish(Encoder from, MeasuredClock time, boolean outOfTime) {
    application.stop();
    if (!segment.hasExited()) {
      long stoppedBy = time.latestPossible();
      from.finishKilled(stoppedBy, yielding);
      goodbye = new AgentMessage.Goodbye(spool.next() - 1, false, stoppedBy);
      return;
    }
    from.drain(yielding);
    if (!from.isDrained()) {
      if (!outOfTime) {
        return;
      }
      losses.once(LossCause.Kind.UNCLEAN_EXIT, "it exited while a thread was recording");
    }
    from.finishNow(true);
    goodbye = new AgentMessage.Goodbye(spool.next() - 1, true, from.watermark());
  }

  /** Stops for good. A node that has not said goodbye falls silent, which the monitors flag. */
  @Override
  public void end() {
    application.stop();
    uplink.disconnect();
    deadNodes.end();
    if (endingPredecessor != null) {
      endingPredecessor.disconnect();
    }
    if (folder != null) {
      if (!uplink.finished()) {
        folder.keep(spool, uplink.acked(), false);
      }
      folder.end(uplink.finished());
    }
    ended.countDown();
  }

  /** For any thread. */
  @Override
  public boolean hasEnded() {
    return ended.getCount() == 0;
  }

  @Override
  public Identity identity() {
    // The key may come late, with credentials that were missing at the start.
    if (identity.node() == 0 && identity.keyPrint() == 0) {
      hash = KeyedHash.load(config.hashKey());
      identity = new Identity(identity.name(), identity.token(), 0, 0, hash.keyPrint());
    }
    return identity;
  }

  /** For any thread. */
  @Override
  public int id() {
    Identity registered = segment.lastNode(config.name());
    return registered == null ? 0 : registered.node();
  }

  @Override
  public long unheardMicros() {
    long now = config.localNanos().getAsLong();
    return (now - wantedSince.earliest(now)) / 1000;
  }

  @Override
  public int planVersion() {
    return plan == null ? 0 : plan.version();
  }

  @Override
  public long planAppliedAt() {
    return planAppliedAt;
  }

  @Override
  public long earlierToken() {
    return earlierToken;
  }

  @Override
  public String origin() {
    String container = config.container();
    return container == null || identity.node() != 0 || Boot.ID.isEmpty()
        ? ""
        : new Origin(container, Boot.ID, startedAt).text();
  }

  @Override
  public void forksAre(byte[] sends) {
    application.forksAre(ForkedSend.decode(sends));
  }

  @Override
  public Deploy deploy() {
    return config.deploy();
  }

  @Override
  public void welcomed(AgentMessage.Welcome welcome) {
    if (clock == null) {
      identity = identity.welcomed(welcome);
      lostThrough = welcome.lostThrough();
      clock = new MeasuredClock(config.localNanos(), welcome.joinedAt());
      if (folder != null) {
        folder.begin(identity, ring, clock);
      }
    }
  }

  @Override
  public void planned(AgentMessage.Plan next) {
    DatedPlan dated = DatedPlan.decode(next.plan());
    CapturePlan offered = dated.plan();
    // After a move, a monitor that lags may offer an older plan.
    CapturePlan newest = plan == null || offered.version() > plan.version() ? offered : plan;
    boolean changed = !newest.equals(plan) || next.off() != off;
    if (!newest.equals(plan)) {
      hashOfPlan = hashFor(newest, next.keyPrint());
      planAppliedAt = dated.appliedAt();
    }
    plan = newest;
    off = next.off();
    if (changed && encoder != null && closeBy == null) {
      recordUnder(newest, encoder);
    }
  }

  /** Under any key but the cluster's, a value would look different from its equal elsewhere. */
  private KeyedHash hashFor(CapturePlan next, long clusterKeyPrint) {
    long own = identity.keyPrint();
    if (own != 0 && own == clusterKeyPrint) {
      return hash;
    }
    if (!next.hashedFields().isEmpty() || !next.hashedKinds().isEmpty()) {
      Log.warn(
          "the values that the rules hash stay unchecked on "
              + identity.name()
              + (own == 0
                  ? " until its agent has a hash-key"
                      + (config.hashKey() == null ? "" : " in " + config.hashKey())
                  : ", because " + config.hashKey() + " is not the key that the cluster uses"));
    }
    return KeyedHash.NONE;
  }

  @Override
  public @Nullable MeasuredClock clock() {
    return clock;
  }

  @Override
  public void disowned() {
    Log.warn("the monitors no longer know " + identity.name() + ", so it joins as a new node");
    application.unassign();
    if (encoder != null && clock != null) {
      // What the old node had not delivered is lost with it.
      losses.missed();
      earlierClusterUntil = clock.latestPossible();
      earlierBeganInTime = encoder.beganInTime();
    }
    if (folder != null) {
      // One that is closing may not join again, so it leaves its file for a finder to tell of.
      folder.end(closeBy == null);
    }
    if (closeBy == null) {
      noteUnheard();
    }
    spool.clear();
    peers.clear();
    awaitedBatch = -1;
    probeBatch = -1;
    earlierToken = identity.node() == 0 ? earlierToken : identity.token();
    identity = unregistered(identity.name());
    encoder = null;
    clock = null;
    plan = null;
    goodbye = null;
  }

  @Override
  public AgentMessage.@Nullable Goodbye goodbye() {
    return goodbye;
  }

  /** For any thread. */
  public void sighted(byte[] sighting) {
    uplink.sightings.add(sighting);
  }

  /** For any thread. Lets closing take all its time, even with every monitor down. */
  public void waitToBeHeard() {
    waitsToBeHeard = true;
  }

  /** For any thread. */
  void suspend(boolean suspend) {
    suspended = suspend;
    dialer.selector().wakeup();
  }

  /** For any thread. */
  @Override
  public void beginClosing(long deadline) {
    if (closeBy == null) {
      closingSince = System.nanoTime();
      closeBy = deadline;
      dialer.selector().wakeup();
    }
  }

  /** For any thread. */
  @Override
  public void awaitEnd(long deadline) {
    OwnThreads.await(ended, deadline);
  }
}

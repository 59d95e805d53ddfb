package io.causeline.recorder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import io.causeline.wire.protocol.Frame;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of one recorder, from registration to goodbye. Only the {@link
 * Recorder.Lifecycle} methods, and those that say so, are for other threads.
 */
final class LiveNode implements Uplink.Source, Recorder.Lifecycle {
  static final Duration CLOSE_LIMIT = Duration.ofMillis(450);

  private static final long BATCH_EVERY = MILLISECONDS.toNanos(100);
  private static final long DRAIN_EVERY_MIN = MILLISECONDS.toNanos(1);
  private static final long IDLE_EVERY = MILLISECONDS.toNanos(25);
  private static final long UNWANTED_EVERY = MILLISECONDS.toNanos(1000);

  /** An idle node sleeps for no longer than this rate would take to fill its ring. */
  private static final long SUDDEN_RECORDS_PER_SECOND = 1_000_000;

  /** The end of the time for closing, which is kept for writing the spool file. */
  private static final long LAST_MOMENT = MILLISECONDS.toNanos(50);

  private static final SecureRandom TOKENS = new SecureRandom();

  final Scribe scribe = new Scribe();

  private final RecorderConfig config;
  private final Dialer dialer;
  private final Courtesy courtesy;
  private final Spool spool;
  private final Uplink uplink;
  private final @Nullable SpoolFolder folder;
  private final CountDownLatch firstOutcome = new CountDownLatch(1);
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable Long closeBy;
  private volatile boolean suspended;
  private volatile boolean wanted;

  private KeyedHash hash = KeyedHash.NONE;
  private Identity identity;
  private int generation;
  private final long openedAt = System.nanoTime();
  private long earlierClusterUntil;
  private long lastBatchAboutPeer = -1;
  private @Nullable ClusterClock clock;
  private @Nullable CapturePlan plan;
  private KeyedHash hashOfPlan = KeyedHash.NONE;
  private boolean off;
  private @Nullable Encoder encoder;
  private Frame.@Nullable Goodbye goodbye;
  private long drainEvery = DRAIN_EVERY_MIN;
  private final long drainEveryMax;
  private long drainAt = openedAt;
  private long batchAt = openedAt;

  LiveNode(RecorderConfig config, Dialer dialer, Courtesy courtesy) throws IOException {
    this.courtesy = courtesy;
    this.config = config;
    this.dialer = dialer;
    long fillNanos = config.ringRecords() * 1_000_000_000L / SUDDEN_RECORDS_PER_SECOND;
    drainEveryMax = Math.max(IDLE_EVERY, Math.min(BATCH_EVERY, fillNanos));
    spool = new Spool(config.spoolBytes());
    identity = unregistered(config.name());
    folder =
        config.spoolFolder() == null
            ? null
            : new SpoolFolder(config.spoolFolder(), dialer, config.monitors());
    uplink = new Uplink(this, spool, dialer, config.monitors());
  }

  private Identity unregistered(String name) {
    return new Identity(name, TOKENS.nextLong(), 0, 0, hash.keyPrint());
  }

  /** Does what is due, and returns when to come back unless a socket stirs first. */
  long work(long now) {
    Long deadline = closeBy;
    if (!wanted) {
      if (deadline != null) {
        end();
      }
      return now + UNWANTED_EVERY;
    } else if (suspended) {
      uplink.mute();
      if (deadline != null) {
        end();
      }
      return now + IDLE_EVERY;
    }
    if (encoder != null && goodbye == null) {
      if (deadline != null) {
        finish(encoder, now - (deadline - 4 * LAST_MOMENT) >= 0);
      } else if (now - drainAt >= 0) {
        drain(encoder, now);
      }
    }
    courtesy.giveWay();
    uplink.work(now);
    startIfReady();
    if (uplink.allFailed() && clock == null) {
      firstOutcome.countDown();
    }
    Registration registration = scribe.registration();
    if (deadline != null) {
      if (uplink.finished() || isCutOff() || now - (deadline - LAST_MOMENT) >= 0) {
        end();
      }
      return now + DRAIN_EVERY_MIN;
    }
    if (folder != null && registration != null) {
      folder.recover(now, registration);
    }
    if (encoder == null) {
      return now + IDLE_EVERY;
    }
    return uplink.hasBacklog() ? Math.min(drainAt - now, DRAIN_EVERY_MIN) + now : drainAt;
  }

  /** With every monitor down there is no point in holding up the exit. */
  private boolean isCutOff() {
    return uplink.allFailed() && !uplink.isConnected() && (encoder == null || goodbye != null);
  }

  private void drain(Encoder from, long now) {
    int records = from.drain(courtesy);
    // Aims to find the ring so empty that a tenfold burst fits.
    long suited = drainEvery * (config.ringRecords() / 32) / Math.max(1, records);
    drainEvery =
        Math.max(DRAIN_EVERY_MIN, Math.min(suited, Math.min(2 * drainEvery, drainEveryMax)));
    if (now - batchAt >= 0) {
      batchAt = now + BATCH_EVERY;
      courtesy.giveWay();
      from.finishBatch(false);
    }
    drainAt = now + Math.min(drainEvery, batchAt - now);
  }

  private void store(byte[] batch) {
    courtesy.giveWay();
    spool.add(batch);
    // A hole in the batches tells the monitors what this node lost, but nothing about its peers.
    if (isAboutPeer(batch)) {
      lastBatchAboutPeer = spool.next() - 1;
    } else if (lastBatchAboutPeer > uplink.acked() && lastBatchAboutPeer < spool.oldest()) {
      scribe.losses.repeatPeer();
    }
    if (folder != null) {
      folder.keep(spool, uplink.acked(), uplink.isConnected());
    }
  }

  private static boolean isAboutPeer(byte[] batch) {
    for (Notice notice : BatchHeader.read(batch).notices()) {
      if (notice instanceof Notice.Loss loss && loss.scope() == Notice.Scope.PEER) {
        return true;
      }
    }
    return false;
  }

  private void startIfReady() {
    if (encoder == null && clock != null && plan != null && Pings.isSettled(clock)) {
      Ring ring = new Ring(config.ringRecords());
      long trustedFrom = earlierClusterUntil == 0 ? 0 : Math.max(earlierClusterUntil, clock.now());
      Registration registration =
          new Registration(
              ++generation, identity.cluster(), identity.node(), trustedFrom, clock, ring);
      encoder = new Encoder(scribe, registration, spool.capacity() / 4, this::store);
      encoder.use(plan, hashOfPlan, off);
      encoder.confessStart(System.nanoTime() - openedAt);
      firstOutcome.countDown();
    }
  }

  /** Makes the last batch, once no thread is in the middle of a record or time runs out. */
  private void finish(Encoder from, boolean outOfTime) {
    scribe.use(null);
    from.drain(courtesy);
    if (!from.isDrained()) {
      if (!outOfTime) {
        return;
      }
      scribe.losses.once("it exited while a thread was recording");
    }
    from.finishBatch(true);
    goodbye = new Frame.Goodbye(spool.next() - 1, true, from.watermark());
  }

  /** Stops for good. A node that has not said goodbye falls silent, which the monitors flag. */
  void end() {
    scribe.use(null);
    uplink.disconnect();
    if (folder != null) {
      if (!uplink.finished()) {
        folder.keep(spool, uplink.acked(), false);
      }
      folder.end(uplink.finished());
    }
    firstOutcome.countDown();
    ended.countDown();
  }

  boolean hasEnded() {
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

  @Override
  public void welcomed(Frame.Welcome welcome) {
    if (clock == null) {
      identity =
          new Identity(
              identity.name(),
              identity.token(),
              welcome.cluster(),
              welcome.node(),
              identity.keyPrint());
      long skew = config.clockSkewMicros() * 1000;
      clock = new ClusterClock(() -> System.nanoTime() + skew, welcome.joinedAt());
      if (folder != null) {
        folder.begin(identity);
      }
    }
  }

  @Override
  public void planned(Frame.Plan next) {
    CapturePlan offered = CapturePlan.decode(next.plan());
    // After a move, a monitor that lags may offer an older plan.
    CapturePlan newest = plan == null || offered.version() > plan.version() ? offered : plan;
    boolean changed = !newest.equals(plan) || next.off() != off;
    if (!newest.equals(plan)) {
      hashOfPlan = hashFor(newest, next.keyPrint());
    }
    plan = newest;
    off = next.off();
    if (changed && encoder != null && closeBy == null) {
      encoder.use(newest, hashOfPlan, off);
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
  public @Nullable ClusterClock clock() {
    return clock;
  }

  @Override
  public void disowned() {
    Log.warn("the monitors no longer know " + identity.name() + ", so it joins as a new node");
    scribe.use(null);
    scribe.register(null);
    if (encoder != null && clock != null) {
      // What the old node had not delivered is lost with it.
      scribe.losses.missed();
      earlierClusterUntil = clock.latestPossible();
    }
    scribe.losses.forgetGone();
    if (folder != null) {
      folder.end(true);
    }
    spool.clear();
    lastBatchAboutPeer = -1;
    identity = unregistered(identity.name());
    encoder = null;
    clock = null;
    plan = null;
    goodbye = null;
  }

  @Override
  public Frame.@Nullable Goodbye goodbye() {
    return goodbye;
  }

  @Override
  public void connect() {
    if (!wanted) {
      // No event can come before the first actor system, so none has been missed.
      scribe.losses.takeMissed();
      wanted = true;
      dialer.selector().wakeup();
    }
  }

  @Override
  public boolean awaitPlan(Duration limit) {
    await(firstOutcome, System.nanoTime() + limit.toNanos());
    return scribe.registration() != null;
  }

  @Override
  public void suspend(boolean suspend) {
    suspended = suspend;
    dialer.selector().wakeup();
  }

  @Override
  public void close() {
    long deadline = System.nanoTime() + CLOSE_LIMIT.toNanos();
    beginClosing(deadline);
    awaitEnd(deadline);
  }

  /** For any thread. */
  void beginClosing(long deadline) {
    if (closeBy == null) {
      closeBy = deadline;
      dialer.selector().wakeup();
    }
  }

  /** For any thread. */
  void awaitEnd(long deadline) {
    await(ended, deadline);
  }

  @SuppressWarnings("CheckReturnValue") // Callers go on either way.
  private static void await(CountDownLatch latch, long deadline) {
    try {
      latch.await(deadline - System.nanoTime(), NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

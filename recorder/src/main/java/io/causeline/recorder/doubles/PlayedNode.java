package io.causeline.recorder.doubles;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.Sender;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.link.Pings;
import io.causeline.recorder.shipper.link.Uplink;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchWriter;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * A node whose batches were recorded earlier, for benchmarks. It sends each when an agent would
 * have made it, through an agent's {@link Uplink}. Until its track starts, it is an idle node.
 */
public final class PlayedNode {
  /** One batch as it was recorded. */
  public record Recorded(long watermark, ByteBuffer bytes) {}

  /**
   * One node's batches, from the one that opens the slice at {@code start} to its exit.
   *
   * @param node the id that the monitors must give it, since the batches of other nodes name it
   */
  public record Track(int node, CapturePlan plan, long start, List<Recorded> batches) {}

  private static final long IDLE_EVERY = MILLISECONDS.toNanos(25);

  private final Track track;
  private final CountDownLatch numbered = new CountDownLatch(1);
  private final CountDownLatch joined = new CountDownLatch(1);
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable String failure;
  private volatile long startAt = Long.MAX_VALUE;
  private volatile long clusterAhead;
  private volatile long behindMicrosMax;

  private PlayedNode(Track track) {
    this.track = track;
  }

  /** Returns once the monitors have given the node its id, so that the next may ask. */
  public static PlayedNode join(Sender sender, RecorderConfig config, Track track, Duration limit)
      throws IOException {
    PlayedNode node = new PlayedNode(track);
    sender.serve(node.new Sending(config, sender.dialer(config)));
    long deadline = System.nanoTime() + limit.toNanos();
    OwnThreads.await(node.numbered, deadline);
    if (node.numbered.getCount() > 0 || node.failure != null) {
      // One that has failed must first say goodbye.
      node.await(node.joined, deadline, "no monitor took it in");
    }
    return node;
  }

  /** Returns once it has measured the cluster's time. */
  public void awaitClock(Duration limit) throws IOException {
    await(joined, System.nanoTime() + limit.toNanos(), "no monitor told it the time");
  }

  /** The cluster's time in microseconds, by the measure that the node took as it joined. */
  public long clusterTime() {
    return System.nanoTime() / 1000 + clusterAhead;
  }

  /** Starts the track at this cluster time, which is the start of a slice yet to come. */
  public void startAt(long micros) {
    startAt = micros;
  }

  /** Returns once the monitors hold the last batch. The deadline is by {@link System#nanoTime}. */
  public void awaitGoodbye(long deadline) throws IOException {
    await(ended, deadline, "the monitors did not take its last batch in time");
  }

  /** The most by which a batch was offered later than it was due. */
  public long behindMicrosMax() {
    return behindMicrosMax;
  }

  private void await(CountDownLatch event, long deadline, String otherwise) throws IOException {
    OwnThreads.await(event, deadline);
    if (failure != null) {
      // The caller will exit, and a node that has not said goodbye would be left silent.
      OwnThreads.await(ended, deadline);
    }
    String cause = failure == null && event.getCount() > 0 ? otherwise : failure;
    if (cause != null) {
      throw new IOException("cannot play node " + track.node() + " of the tape: " + cause);
    }
  }

  /** The part that the sender's thread runs. */
  private final class Sending implements Sender.Node, Uplink.Source {
    private final TapeSpool spool;
    private final Uplink uplink;
    private volatile @Nullable Long closeBy;
    private BatchWriter idle = new BatchWriter(track.node());
    private int planVersion;
    private Identity identity;
    private @Nullable MeasuredClock clock;
    private long idleSlice;
    private int played;
    private AgentMessage.@Nullable Goodbye goodbye;

    Sending(RecorderConfig config, Dialer dialer) {
      identity = Identity.unregistered(config.name(), 0);
      spool = new TapeSpool(config.spoolBytes());
      uplink = new Uplink(this, spool, dialer, config.monitors());
    }

    @Override
    public long work(long now) {
      Long deadline = closeBy;
      long wait = IDLE_EVERY;
      if (goodbye == null && clock != null && Pings.isSettled(clock)) {
        if (failure == null && deadline == null) {
          wait = offer(clock);
        } else if (played == 0) {
          leaveUnplayed(clock);
        }
      }
      uplink.work(now);
      boolean brokenOff = played > 0 && (failure != null || deadline != null);
      if (brokenOff || uplink.finished() || (deadline != null && now - deadline >= 0)) {
        end();
      }
      boolean canJoin = idleSlice == 0 && clock != null && Pings.isSettled(clock);
      return now + (canJoin || uplink.hasBacklog() ? 0 : wait);
    }

    /** Exits as a node that did nothing. Falling silent would open a gap. */
    private void leaveUnplayed(MeasuredClock time) {
      long now = time.now();
      spoolEmpty(now, true, time);
      goodbye = new AgentMessage.Goodbye(spool.next() - 1, true, now);
    }

    private void spoolEmpty(long watermark, boolean last, MeasuredClock time) {
      byte[] batch = idle.finish(watermark, 0, planVersion, last);
      spool.add(ByteBuffer.wrap(batch), 0, watermark, time.takeError());
    }

    /** Spools the batches that are due, and returns the nanoseconds until the next. */
    private long offer(MeasuredClock time) {
      long now = time.now();
      if (joined.getCount() > 0) {
        // The first round trips were slow, and no record has their error.
        var unused = time.takeError();
        idleSlice = Slices.of(now);
        clusterAhead = time.now() - time.localNanos() / 1000;
        joined.countDown();
      }
      long start = startAt;
      for (; Slices.lastMicro(idleSlice) < start; idleSlice++) {
        long watermark = Slices.lastMicro(idleSlice);
        if (watermark >= now) {
          return (watermark + 1 - now) * 1000;
        }
        if (watermark + 1 == start && !track.plan().allNamesNeeded().isEmpty()) {
          // The node said these before its tape began, and repeats them only seconds later.
          List<Long> names = track.plan().allNamesNeeded().stream().map(Keys::code).toList();
          idle.notice(new Notice.FoundNames(names));
        }
        spoolEmpty(watermark, false, time);
      }
      if (Slices.firstMicro(idleSlice) != start) {
        failure = "its start had passed when it was set";
        return 0;
      }
      long shift = start - track.start();
      long watermark = 0;
      for (; played < track.batches().size(); played++) {
        Recorded batch = track.batches().get(played);
        watermark = batch.watermark() + shift;
        if (watermark >= now) {
          return (watermark + 1 - now) * 1000;
        }
        behindMicrosMax = Math.max(behindMicrosMax(), now - watermark);
        spool.add(batch.bytes(), shift, watermark, time.takeError());
      }
      goodbye = new AgentMessage.Goodbye(spool.next() - 1, true, watermark);
      return IDLE_EVERY;
    }

    @Override
    public void welcomed(AgentMessage.Welcome welcome) {
      if (clock == null) {
        identity = identity.welcomed(welcome);
        idle = new BatchWriter(welcome.node());
        clock = new MeasuredClock(System::nanoTime, welcome.joinedAt());
      }
      if (welcome.node() != track.node()) {
        failure = "a tape needs a new cluster, which no other node has joined";
      }
      numbered.countDown();
    }

    @Override
    public void planned(AgentMessage.Plan plan) {
      CapturePlan offered = CapturePlan.decode(plan.plan());
      planVersion = Math.max(planVersion, offered.version());
      // A monitor that lags may offer an older plan.
      if (plan.off()
          || (offered.version() >= track.plan().version() && !offered.equals(track.plan()))) {
        failure = "a tape needs a cluster that is switched on and has had only the tape's rules";
      }
    }

    @Override
    public void disowned() {
      failure = "the monitors no longer know it";
    }

    @Override
    public Identity identity() {
      return identity;
    }

    @Override
    public long unheardMicros() {
      return 0;
    }

    @Override
    public int planVersion() {
      return planVersion;
    }

    @Override
    public long earlierToken() {
      return 0;
    }

    @Override
    public @Nullable MeasuredClock clock() {
      return clock;
    }

    @Override
    public AgentMessage.@Nullable Goodbye goodbye() {
      return goodbye;
    }

    @Override
    public void beginClosing(long deadline) {
      closeBy = deadline;
    }

    @Override
    public void awaitEnd(long deadline) {
      OwnThreads.await(ended, deadline);
    }

    @Override
    public void end() {
      if (failure == null && !uplink.finished()) {
        failure = "it stopped early";
      }
      uplink.disconnect();
      numbered.countDown();
      joined.countDown();
      ended.countDown();
    }

    @Override
    public boolean hasEnded() {
      return ended.getCount() == 0;
    }
  }
}

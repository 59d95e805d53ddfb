package io.causeline.recorder.shipper.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.link.Pings;
import io.causeline.recorder.shipper.link.Uplink;
import io.causeline.recorder.shipper.spool.PlanDate;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to send what a dead node has left, and to end that node. It speaks as the node, and
 * first asks a monitor for the time. The monitors take nothing after an end, so {@link #mayEnd}
 * decides on that for every kind of finder.
 */
public final class DeadNode implements Uplink.Source {
  /** With no answer for this long it lets go, since another finder may reach the monitors. */
  private static final long UNANSWERED_MAX = SECONDS.toNanos(15);

  public enum Outcome {
    ENDED,
    /** It has sent what it safely could, and another finder may be able to send more. */
    INCOMPLETE,
    UNREACHABLE,
    /** The node has ended already, or belongs to other monitors. */
    DISOWNED
  }

  /** What a finder knows of a node's death from one attempt to the next. */
  public static final class Death {
    /** The local time at which it was known to be dead. */
    final long foundAt;

    /** A cluster time by which it had certainly stopped. */
    long stoppedBy = Long.MAX_VALUE;

    /** Whether other finders have had their time. */
    public boolean overdue;

    boolean saidUnreachable;

    /** Null until the files have been read for it. */
    @Nullable PlanDate plan;

    public Death(long foundAt) {
      this.foundAt = foundAt;
    }
  }

  public final Remains remains;

  private final Death death;
  private final Dialer dialer;
  private final MeasuredClock clock;
  private final long beganAt = System.nanoTime();
  private Uplink uplink;
  private List<String> members = List.of();

  /** The first batch that the monitors lack. */
  private long wanted;

  private @Nullable LeftBatches batches;
  private boolean bringsRemains = true;
  private boolean othersMayHaveMore;
  private AgentMessage.@Nullable Goodbye goodbye;
  private @Nullable Outcome outcome;

  /** For a node that is dead by now, and has left no file. */
  public static DeadNode withoutFiles(
      Identity node, @Nullable KilledSegment segment, Dialer dialer, RecorderConfig config) {
    var remains = new Remains(node, null, null, () -> segment, false);
    var dead = new DeadNode(remains, new Death(config.localNanos().getAsLong()), dialer, config);
    dead.bringsRemains = segment != null;
    return dead;
  }

  public DeadNode(Remains remains, Death death, Dialer dialer, RecorderConfig config) {
    this.remains = remains;
    this.death = death;
    this.dialer = dialer;
    clock = new MeasuredClock(config.localNanos(), 0);
    uplink = new Uplink(this, new Spool(1), dialer, config.monitors());
    if (death.saidUnreachable) {
      uplink.skipWarning();
    }
  }

  /** Returns false once it has an {@link #outcome}. */
  public boolean work(long now) throws IOException {
    death.plan = death.plan != null ? death.plan : remains.plan();
    uplink.work(now);
    if (uplink.finished()) {
      outcome = Outcome.ENDED;
    } else if (outcome == null && batches != null) {
      goOn(batches);
    } else if (outcome == null && Pings.isSettled(clock)) {
      load();
    } else if (outcome == null && isUnanswered(now)) {
      death.saidUnreachable = true;
      outcome = Outcome.UNREACHABLE;
    }
    if (outcome != null) {
      uplink.disconnect();
    }
    return outcome == null;
  }

  @Nullable
  public Outcome outcome() {
    return outcome;
  }

  /** As a monitor has named them; empty if none has welcomed the node. */
  public List<String> members() {
    return members;
  }

  private boolean isUnanswered(long now) {
    return !uplink.isConnected()
        && (uplink.noneWillServe() || (uplink.allFailed() && now - beganAt > UNANSWERED_MAX));
  }

  private void load() throws IOException {
    death.stoppedBy = Math.min(death.stoppedBy, clock.latestPossibleAt(death.foundAt));
    KilledSegment segment = remains.segment().read();
    // A ring with every batch that the monitors lack needs no spool.
    boolean lacksEarlier = segment != null && remains.lacksFile() && !segment.reachesBackTo(wanted);
    boolean lacksLater = segment == null ? remains.lacksFile() : segment.needsAnotherFinder();
    othersMayHaveMore = lacksEarlier || lacksLater;
    if (lacksEarlier && !mayEnd(null)) {
      // Once the monitors had these batches, they would not ask for the earlier ones.
      outcome = Outcome.INCOMPLETE;
      return;
    }
    LeftBatches left = new LeftBatches(remains, segment, clock, death.stoppedBy);
    batches = left;
    uplink.disconnect();
    uplink = uplink.sending(left.run);
    goOn(left);
  }

  private void goOn(LeftBatches left) throws IOException {
    if (left.hasMore() && uplink.acked() == left.run.next() - 1) {
      left.nextRun();
      // The next welcome says from which batch to send.
      uplink.disconnect();
      dialer.selector().wakeup();
    }
    if (left.hasMore() || goodbye != null) {
      return;
    }
    BatchHeader latest = left.latest();
    long lastBatch = left.run.next() - 1;
    if (!mayEnd(latest)) {
      outcome = uplink.acked() == lastBatch ? Outcome.INCOMPLETE : null;
    } else if (latest != null && latest.last()) {
      goodbye = new AgentMessage.Goodbye(lastBatch, true, latest.watermark());
    } else {
      goodbye = new AgentMessage.Goodbye(lastBatch, false, death.stoppedBy);
      if (othersMayHaveMore) {
        Log.warn(
            "ending the killed node "
                + identity().name()
                + " with a gap, since no agent has come that can read both its ring and its spool");
      }
    }
  }

  /** Only one who has accounted for all of a node's records may end it, until time runs out. */
  private boolean mayEnd(@Nullable BatchHeader latest) {
    return !othersMayHaveMore || (latest != null && latest.last()) || death.overdue;
  }

  public void disconnect() {
    uplink.disconnect();
  }

  @Override
  public Identity identity() {
    return remains.node();
  }

  @Override
  public long unheardMicros() {
    return 0;
  }

  @Override
  public int planVersion() {
    BatchHeader latest = batches == null ? null : batches.latest();
    return Math.max(plan().version(), latest == null ? 0 : latest.planVersion());
  }

  @Override
  public long planAppliedAt() {
    return plan().appliedAt();
  }

  private PlanDate plan() {
    return Objects.requireNonNullElse(death.plan, PlanDate.NONE);
  }

  @Override
  public boolean bringsRemains() {
    return bringsRemains;
  }

  @Override
  public long earlierToken() {
    return 0;
  }

  @Override
  public void welcomed(AgentMessage.Welcome welcome) {
    wanted = welcome.nextBatch();
  }

  @Override
  public void membersAre(List<String> latest) {
    members = latest;
  }

  @Override
  public void planned(AgentMessage.Plan plan) {}

  @Override
  public MeasuredClock clock() {
    return clock;
  }

  @Override
  public void disowned() {
    outcome = Outcome.DISOWNED;
  }

  @Override
  public AgentMessage.@Nullable Goodbye goodbye() {
    return goodbye;
  }
}

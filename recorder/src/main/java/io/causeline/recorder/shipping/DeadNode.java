package io.causeline.recorder.shipping;

import io.causeline.recorder.Log;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells the monitors that a node has ended, after it sends what that node has left. */
public final class DeadNode implements Uplink.Source {
  /** What a node has left. The segment lies in the ring's file, except in a simulation. */
  public record Remains(
      @Nullable SpoolFile file, @Nullable LeftRing ring, @Nullable KilledSegment segment) {}

  private final Identity identity;
  private final Remains remains;
  private final Spool spool;
  private final Uplink uplink;
  private final MeasuredClock clock;

  /** The local time at which it was known to be dead. */
  private final long foundAt;

  private AgentMessage.@Nullable Goodbye goodbye;
  private int planVersion;
  private boolean disowned;

  /** For a node that is dead by now. It first asks a monitor for the time, as that node. */
  public static DeadNode found(
      Identity identity,
      Remains remains,
      LongSupplier localNanos,
      Dialer dialer,
      List<String> monitors)
      throws IOException {
    long bytes =
        (remains.file == null ? 0 : remains.file.size())
            + (remains.segment == null ? 0 : remains.segment.bytes());
    Spool spool = new Spool((int) Math.min(Integer.MAX_VALUE, bytes + 1));
    return new DeadNode(identity, remains, spool, localNanos, dialer, monitors);
  }

  /** For a node that left nothing, and had certainly stopped by this time. */
  static DeadNode of(Identity identity, Dialer dialer, List<String> monitors, long stoppedBy) {
    var nothing = new Remains(null, null, null);
    var node = new DeadNode(identity, nothing, new Spool(1), System::nanoTime, dialer, monitors);
    node.prepare(stoppedBy);
    return node;
  }

  private DeadNode(
      Identity identity,
      Remains remains,
      Spool spool,
      LongSupplier localNanos,
      Dialer dialer,
      List<String> monitors) {
    this.identity = identity;
    this.remains = remains;
    this.spool = spool;
    clock = new MeasuredClock(localNanos, 0);
    foundAt = localNanos.getAsLong();
    uplink = new Uplink(this, spool, dialer, monitors);
  }

  /** Returns false once there is nothing more to do, and the files are gone. */
  public boolean work(long now) throws IOException {
    uplink.work(now);
    if (goodbye == null && Pings.isSettled(clock)) {
      // The next welcome says from which batch to send.
      uplink.disconnect();
      load(clock.latestPossibleAt(foundAt));
      uplink.work(System.nanoTime());
    }
    if (!uplink.finished() && !disowned) {
      return true;
    }
    uplink.disconnect();
    if (remains.file != null) {
      remains.file.delete();
    }
    if (remains.ring != null) {
      remains.ring.delete();
    }
    return false;
  }

  private void load(long stoppedBy) throws IOException {
    if (remains.file != null) {
      remains.file.readInto(spool);
    }
    try {
      if (remains.segment != null) {
        remains.segment.shipInto(spool, clock, stoppedBy);
      }
    } catch (RuntimeException damaged) {
      Log.warn("the last records of " + identity.name() + " cannot be read: " + damaged);
    }
    prepare(stoppedBy);
  }

  private void prepare(long stoppedBy) {
    long lastBatch = spool.next() - 1;
    BatchHeader last = spool.oldest() > lastBatch ? null : BatchHeader.read(spool.get(lastBatch));
    goodbye =
        last != null && last.last()
            ? new AgentMessage.Goodbye(lastBatch, true, last.watermark())
            : new AgentMessage.Goodbye(lastBatch, false, stoppedBy);
    planVersion = last == null ? 0 : last.planVersion();
  }

  public void disconnect() {
    uplink.disconnect();
  }

  /** Leaves the files for another agent. */
  void abandon() throws IOException {
    uplink.disconnect();
    if (remains.file != null) {
      remains.file.close();
    }
    if (remains.ring != null) {
      remains.ring.close();
    }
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
  public void welcomed(AgentMessage.Welcome welcome) {}

  @Override
  public void planned(AgentMessage.Plan plan) {}

  @Override
  public MeasuredClock clock() {
    return clock;
  }

  @Override
  public void disowned() {
    disowned = true;
  }

  @Override
  public AgentMessage.@Nullable Goodbye goodbye() {
    return goodbye;
  }
}

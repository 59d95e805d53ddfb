package io.causeline.recorder;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.protocol.Frame;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the monitors that a node has ended, after it sends what that node's spool file holds. */
final class DeadNode implements Uplink.Source {
  private final @Nullable SpoolFile file;
  private final Identity identity;
  private final Frame.Goodbye goodbye;
  private final int planVersion;
  private final Uplink uplink;
  private final ClusterClock clock = new ClusterClock(System::nanoTime, 0);
  private boolean disowned;

  /** The time is one by which the node had certainly stopped. */
  static DeadNode of(SpoolFile file, Dialer dialer, List<String> monitors, long stoppedBy)
      throws IOException {
    Spool spool = new Spool((int) Math.min(Integer.MAX_VALUE, file.size() + 1));
    return new DeadNode(file, file.readInto(spool), spool, dialer, monitors, stoppedBy);
  }

  /** For a node that left no file. */
  static DeadNode of(Identity identity, Dialer dialer, List<String> monitors, long stoppedBy) {
    return new DeadNode(null, identity, new Spool(1), dialer, monitors, stoppedBy);
  }

  private DeadNode(
      @Nullable SpoolFile file,
      Identity identity,
      Spool spool,
      Dialer dialer,
      List<String> monitors,
      long stoppedBy) {
    this.file = file;
    this.identity = identity;
    long lastBatch = spool.next() - 1;
    BatchHeader last = spool.oldest() > lastBatch ? null : BatchHeader.read(spool.get(lastBatch));
    goodbye =
        last != null && last.last()
            ? new Frame.Goodbye(lastBatch, true, last.watermark())
            : new Frame.Goodbye(lastBatch, false, stoppedBy);
    planVersion = last == null ? 0 : last.planVersion();
    uplink = new Uplink(this, spool, dialer, monitors);
  }

  /** Returns false once there is nothing more to do, and the file is gone. */
  boolean work(long now) throws IOException {
    uplink.work(now);
    if (!uplink.finished() && !disowned) {
      return true;
    }
    uplink.disconnect();
    if (file != null) {
      file.delete();
    }
    return false;
  }

  void disconnect() {
    uplink.disconnect();
  }

  /** Leaves the file for another agent. */
  void abandon() throws IOException {
    uplink.disconnect();
    if (file != null) {
      file.close();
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
  public void welcomed(Frame.Welcome welcome) {}

  @Override
  public void planned(Frame.Plan plan) {}

  @Override
  public ClusterClock clock() {
    return clock;
  }

  @Override
  public void disowned() {
    disowned = true;
  }

  @Override
  public Frame.@Nullable Goodbye goodbye() {
    return goodbye;
  }
}

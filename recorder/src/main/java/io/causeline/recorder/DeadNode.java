package io.causeline.recorder;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.protocol.Frame;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends what another JVM left in its spool file, and tells the monitors that it has ended. */
final class DeadNode implements Uplink.Source {
  private final SpoolFile file;
  private final Identity identity;
  private final Frame.Goodbye goodbye;
  private final Uplink uplink;
  private final ClusterClock clock = new ClusterClock(System::nanoTime, 0);
  private boolean disowned;

  /** The time is one by which the node had certainly stopped. */
  DeadNode(SpoolFile file, Dialer dialer, List<String> monitors, long stoppedBy)
      throws IOException {
    this.file = file;
    Spool spool = new Spool((int) Math.min(Integer.MAX_VALUE, file.size() + 1));
    identity = file.readInto(spool);
    long lastBatch = spool.next() - 1;
    BatchHeader last = spool.oldest() > lastBatch ? null : BatchHeader.read(spool.get(lastBatch));
    goodbye =
        last != null && last.last()
            ? new Frame.Goodbye(lastBatch, true, last.watermark())
            : new Frame.Goodbye(lastBatch, false, stoppedBy);
    uplink = new Uplink(this, spool, dialer, monitors);
  }

  /** Returns false once there is nothing more to do, and the file is gone. */
  boolean work(long now) throws IOException {
    uplink.work(now);
    if (!uplink.finished() && !disowned) {
      return true;
    }
    uplink.disconnect();
    file.delete();
    return false;
  }

  /** Leaves the file for another agent. */
  void abandon() throws IOException {
    uplink.disconnect();
    file.close();
  }

  @Override
  public Identity identity() {
    return identity;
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

package io.causeline.recorder.shipper;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.UnheardNote;
import io.causeline.wire.Deploy;

/** Makes nodes with no application, which join and exit at once. */
final class StandIn {
  private static final long ATTEMPT_MAX = SECONDS.toNanos(15);

  /** Stands for the application, which has ended. */
  private record Ended(Segment segment) implements RecordingOrder.Follower {
    @Override
    public void follow(RecordingOrder assignment) {
      segment.noteFollowed(assignment.number());
    }

    @Override
    public void unassign() {}

    @Override
    public void stop() {
      segment.noteExit();
    }
  }

  private StandIn() {}

  /** It declares all the time since that run's start lost. */
  static LiveNode forRun(UnheardNote note, RecorderConfig own, Dialer dialer) {
    Segment segment = Segment.onHeap(Ring.RECORDS_MIN);
    new Losses(segment.memory).missed();
    long since = note.start().earliest(own.localNanos().getAsLong());
    LiveNode node = start(note.name(), segment, since, own, dialer);
    node.registerWith(note.token());
    return node;
  }

  /** It has lost nothing, and joins only for what a welcome says of the monitors. */
  static LiveNode forFinder(RecorderConfig own, Dialer dialer) {
    long now = own.localNanos().getAsLong();
    return start(own.name(), Segment.onHeap(Ring.RECORDS_MIN), now, own, dialer);
  }

  private static LiveNode start(
      String name, Segment segment, long since, RecorderConfig own, Dialer dialer) {
    var config =
        new RecorderConfig(
            name,
            own.monitors(),
            own.credentials(),
            own.hashKey(),
            /* spoolFolder= */ null,
            Ring.RECORDS_MIN,
            RecorderConfig.SPOOL_BYTES_MIN,
            own.clockSkewMicros(),
            /* container= */ null,
            Deploy.UNKNOWN);
    var node = new LiveNode(config, segment, new Ended(segment), since, RingFolders.NONE, dialer);
    node.waitToBeHeard();
    node.beginClosing(System.nanoTime() + ATTEMPT_MAX);
    return node;
  }
}

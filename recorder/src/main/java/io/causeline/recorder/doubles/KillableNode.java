package io.causeline.recorder.doubles;

import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.Sender;
import io.causeline.recorder.shipper.SenderTask;
import io.causeline.recorder.shipper.recovery.DeadNode;
import io.causeline.recorder.shipper.recovery.KilledSegment;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SavedSegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For simulations: a recorder that can die as a container does, or as a machine. It is killed as
 * {@link Recorder#suspend} says.
 */
public final class KillableNode {
  private final Sender sender;
  private final RecorderConfig config;
  private final Segment segment;
  private final Recorder recorder;

  public KillableNode(Sender sender, RecorderConfig config) {
    this.sender = sender;
    this.config = config;
    int records = config.ringRecords();
    var saved = new SavedNode(ByteBuffer.allocate(SavedNode.bytes(records)), records);
    segment = new SavedSegment(Segment.onHeap(records), saved);
    recorder = sender.open(config, segment);
  }

  public String name() {
    return config.name();
  }

  public Recorder recorder() {
    return recorder;
  }

  /** Does what a killed container's successor does. It returns at once. */
  public void shipRemains() {
    end(new KilledSegment(segment, KeyedHash.load(config.hashKey())));
  }

  /** Says only that it has stopped by now, as the witness of a lost machine does. */
  public void witnessEnd() {
    end(null);
  }

  private void end(@Nullable KilledSegment left) {
    var node = Objects.requireNonNull(segment.lastNode(config.name()));
    DeadNode dead = DeadNode.withoutFiles(node, left, sender.dialer(config), config);
    sender.serve(new SenderTask(config.name(), dead::work, dead::disconnect));
  }
}

package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.tasks.SetUp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One record that a producer has taken. As a carrier, it holds the stamp of its write. */
final class KafkaWrite extends OwnCarrier {
  record Placement(long position, long proof, WriteOutcome outcome) {
    static final Placement UNKNOWN = new Placement(0, 0, WriteOutcome.UNKNOWN);
  }

  final String topic;

  /** The set-up of the application's callback, if it gave one. */
  @Nullable SetUp callback;

  /**
   * For the first record of a transaction's batch: the commit's write or its placement, whichever
   * has come first. They come on two threads.
   */
  private final @Nullable AtomicReference<@Nullable Object> commit;

  KafkaWrite(Frame frame, String topic, boolean awaitsCommit) {
    this.topic = topic;
    commit = awaitsCommit ? new AtomicReference<>() : null;
    Crossings.write(frame, Transport.KAFKA, topic, 0, this);
  }

  /** Records a write that no read can be linked to. With no topic, it may be to any. */
  static void exit(Frame frame, @Nullable String topic) {
    OwnCarrier write = new OwnCarrier();
    Crossings.write(frame, Transport.KAFKA, topic, 0, write);
    place(write, Placement.UNKNOWN);
  }

  /** Records where the broker has put it, as part of this batch. */
  void complete(Placement placement, @Nullable Object batch) {
    place(this, placement);
    if (commit != null) {
      Placement ofCommit =
          batch == null || placement.position == 0
              ? Placement.UNKNOWN
              : new Placement(
                  KafkaCodes.commitPosition(placement.position),
                  KafkaCodes.commitProof(batch),
                  placement.outcome);
      if (commit.getAndSet(ofCommit) instanceof OwnCarrier write) {
        place(write, ofCommit);
      }
    }
  }

  /** Records that the running code commits the batch that this record begins. */
  void commit(Frame frame) {
    OwnCarrier write = new OwnCarrier();
    Crossings.write(frame, Transport.KAFKA, topic, 0, write);
    if (commit != null && commit.getAndSet(write) instanceof Placement placement) {
      place(write, placement);
    }
  }

  private static void place(OwnCarrier write, Placement at) {
    Node.recorder()
        .crossings()
        .placed(
            Frames.current().context, write.record, write.tick, at.position, at.proof, at.outcome);
  }
}

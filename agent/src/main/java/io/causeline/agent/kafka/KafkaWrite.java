package io.causeline.agent.kafka;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Pools;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.services.Crossings;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One record that a producer has taken. As a carrier, it holds the stamp of its write. */
public final class KafkaWrite extends OwnCarrier {
  record Placement(long position, long proof, long producer, long topicId, WriteOutcome outcome) {
    static final Placement UNKNOWN = new Placement(0, 0, 0, 0, WriteOutcome.UNKNOWN);
  }

  final String topic;
  final long timestamp;
  final @Nullable KafkaTransaction transaction;

  /** That of the callback, which runs the interceptors and the application's own. */
  private final SetUp setUp;

  private final Pools.Work forFlush;

  /** The callback's frame, while it runs. */
  private @Nullable Frame callback;

  /** Null unless the callback has ended, and has sent or waited. */
  private volatile Pools.@Nullable Work callbackEnd;

  KafkaWrite(String topic, long timestamp, KafkaProducerState producer) {
    this.topic = topic;
    this.timestamp = timestamp;
    transaction = producer.transaction;
    forFlush = producer.callbackEnds();
    Crossings.write(Frames.current().top(), Transport.KAFKA, topic, 0, 0, this);
    setUp = SetUp.callback();
    if (transaction != null) {
      transaction.sent();
    }
  }

  /** Records a write whose placement is known already. With no topic, it may be to any. */
  static void record(Frame frame, @Nullable String topic, Placement at) {
    OwnCarrier write = new OwnCarrier();
    Crossings.write(frame, Transport.KAFKA, topic, 0, 0, write);
    place(write, at);
  }

  void beginCallback() {
    callback = Continuation.begin(setUp);
  }

  /**
   * A callback that has done nothing orders nothing, so senders that share a producer stay apart.
   */
  public void endCallback() {
    Frame frame = Objects.requireNonNull(callback);
    callback = null;
    try {
      if (frame.continuation.pastUnlessOpen() == null || frame.isOnOwnStrand()) {
        Pools.Work end = new Pools.Work();
        end.add(frame);
        forFlush.addAll(end);
        callbackEnd = end;
      }
    } finally {
      Frame.leave(frame);
      if (transaction != null) {
        transaction.answered(callbackEnd);
      }
    }
  }

  /** Notes that the running code has the send's result, which comes only after the callback. */
  public void awaited() {
    Pools.Work end = callbackEnd;
    if (end != null) {
      end.awaited();
    }
  }

  static void place(OwnCarrier write, Placement at) {
    Node.recorder()
        .crossings()
        .placed(
            Frames.current().context,
            write.record,
            write.tick,
            at.position,
            at.proof,
            at.producer,
            at.topicId,
            at.outcome);
  }
}

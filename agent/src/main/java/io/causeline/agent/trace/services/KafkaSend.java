package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.tasks.SetUp;
import io.causeline.wire.LossCause;
import org.jspecify.annotations.Nullable;

/** A thread's call of a producer's {@code send}. A record that it refuses is no write. */
public final class KafkaSend {
  private static final ThreadLocal<@Nullable KafkaSend> CURRENT = new ThreadLocal<>();

  /** An interceptor, a serializer or a logger may send too. */
  private final @Nullable KafkaSend outer = CURRENT.get();

  private final Holder producer;
  private final String topic;
  private final boolean callsBack;
  private boolean recorded;

  private KafkaSend(Holder producer, String topic, boolean callsBack) {
    this.producer = producer;
    this.topic = topic;
    this.callsBack = callsBack;
  }

  public static KafkaSend begin(Holder producer, String topic, boolean callsBack) {
    KafkaSend send = new KafkaSend(producer, topic, callsBack);
    if (!Library.KAFKA.isUnderstood()) {
      send.recordExit();
    }
    CURRENT.set(send);
    return send;
  }

  /**
   * Notes that the record is in a batch, which cannot leave before this returns.
   *
   * @param callback the client's own, which it will tell where the record went
   */
  public static void appended(Holder callback, boolean beginsBatch) {
    KafkaSend send = CURRENT.get();
    if (send == null || send.recorded) {
      return;
    }
    send.recorded = true;
    Frame frame = Frames.current().top();
    var transaction = beginsBatch ? (KafkaTransaction) send.producer.causelineHeld() : null;
    KafkaWrite write = new KafkaWrite(frame, send.topic, transaction != null);
    write.callback = send.callsBack ? SetUp.callback() : null;
    callback.causelineHold(write);
    if (transaction != null) {
      transaction.add(write);
    }
  }

  /** Ends the call, which has returned this future, or has thrown. */
  public void end(@Nullable Object future) {
    CURRENT.set(outer);
    if (!recorded && future != null && !future.getClass().getName().endsWith("$FutureFailure")) {
      Library.KAFKA.hookIsSilent("Append");
      Node.recorder()
          .loss(LossCause.Kind.NOT_FOLLOWED, "a Kafka record may have left before it was recorded");
      recordExit();
    }
  }

  private void recordExit() {
    recorded = true;
    KafkaWrite.exit(Frames.current().top(), topic);
  }
}

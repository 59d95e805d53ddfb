package io.causeline.agent.kafka;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Library;
import io.causeline.wire.LossCause;
import org.jspecify.annotations.Nullable;

/** A thread's call of a producer's {@code send}. A record that it refuses is no write. */
public final class KafkaSend {
  private static final ThreadLocal<@Nullable KafkaSend> CURRENT = new ThreadLocal<>();

  /** An interceptor, a serializer or a logger may send too. */
  private final @Nullable KafkaSend outer = CURRENT.get();

  private final Holder producer;

  /** The topic of the exit that a client gets if it is not understood. */
  private @Nullable String exitedTo;

  private boolean appended;

  private KafkaSend(Holder producer) {
    this.producer = producer;
  }

  public static KafkaSend begin(Holder producer, Object record) {
    KafkaSend send = new KafkaSend(producer);
    if (!Library.KAFKA.isUnderstood()) {
      send.exitedTo = (String) Reflect.call(record, "topic");
      recordExit(send.exitedTo);
    }
    CURRENT.set(send);
    return send;
  }

  /**
   * Notes that the record is in a batch, which cannot leave before this returns.
   *
   * @param topic the batch's. An interceptor may have changed the one that the caller named
   * @param callback the client's own, which it will tell where the record went
   */
  public static void appended(String topic, long timestamp, Holder callback, Holder future) {
    KafkaSend send = CURRENT.get();
    if (send == null || send.appended) {
      return;
    }
    send.appended = true;
    if (send.exitedTo == null) {
      KafkaWrite write = new KafkaWrite(topic, timestamp, KafkaProducerState.of(send.producer));
      callback.causelineHold(write);
      future.causelineHold(write);
    } else if (!send.exitedTo.equals(topic)) {
      recordExit(topic);
    }
  }

  /** Ends the call, which has returned this future, or has thrown. */
  public void end(@Nullable Object future) {
    CURRENT.set(outer);
    if (appended || future == null || future.getClass().getName().endsWith("$FutureFailure")) {
      return;
    } else if (exitedTo == null) {
      Library.KAFKA.hookIsSilent("Append");
      Node.recorder()
          .loss(LossCause.Kind.NOT_FOLLOWED, "a Kafka record may have left before it was recorded");
    }
    recordExit(null);
  }

  private static void recordExit(@Nullable String topic) {
    KafkaWrite.record(Frames.current().top(), topic, KafkaWrite.Placement.UNKNOWN);
  }
}

package io.causeline.agent.kafka;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Pools;
import org.jspecify.annotations.Nullable;

/** What a producer's sends share: its open transaction, and the callbacks that a flush awaits. */
public final class KafkaProducerState {
  volatile @Nullable KafkaTransaction transaction;
  private volatile Callbacks callbacks = new Callbacks(null);

  /** The callbacks of the sends between two flushes. */
  public static final class Callbacks {
    private final Pools.Work ended = new Pools.Work();

    /** Those of earlier sends, until a flush has added their ends to these. */
    private volatile @Nullable Callbacks earlier;

    private Callbacks(@Nullable Callbacks earlier) {
      this.earlier = earlier;
    }

    /** Notes that the running code has waited for these callbacks, and for all earlier ones. */
    public void awaited() {
      for (Callbacks before = earlier; before != null; ) {
        // Another flush adds the ends before it cuts the link, so the link is read first.
        Callbacks next = before.earlier;
        ended.addAll(before.ended);
        before = next;
      }
      earlier = null;
      ended.awaited();
    }
  }

  private KafkaProducerState() {}

  public static KafkaProducerState of(Holder producer) {
    if (producer.causelineHeld() instanceof KafkaProducerState state) {
      return state;
    }
    KafkaProducerState state = new KafkaProducerState();
    producer.causelineHold(state);
    return state;
  }

  public void beginTransaction() {
    transaction = new KafkaTransaction();
  }

  /** Notes that the running code is about to commit. */
  public void commit() {
    KafkaTransaction open = transaction;
    transaction = null;
    if (open != null) {
      open.commit();
    }
  }

  /** Returns the callbacks of the sends so far. A flush waits for no later one. */
  public synchronized Callbacks beginFlush() {
    Callbacks soFar = callbacks;
    callbacks = new Callbacks(soFar);
    return soFar;
  }

  /** Where the callback of a send that is made now notes its end. */
  Pools.Work callbackEnds() {
    return callbacks.ended;
  }
}

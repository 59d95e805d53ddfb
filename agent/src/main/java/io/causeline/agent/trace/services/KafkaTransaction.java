package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A producer's open transaction. Whoever reads only what is committed comes after the commit as
 * well as after the send, so the commit is one more write for each batch.
 */
public final class KafkaTransaction {
  private static final int BATCHES_MAX = 1024;

  private final Queue<KafkaWrite> firstRecords = new ConcurrentLinkedQueue<>();
  private final AtomicInteger batches = new AtomicInteger();

  /** Notes the first record of a new batch. Several threads may share a producer. */
  void add(KafkaWrite first) {
    if (batches.incrementAndGet() <= BATCHES_MAX) {
      firstRecords.add(first);
    }
  }

  /** Notes that the running code is about to commit it. */
  public void commit() {
    Frame frame = Frames.current().top();
    for (KafkaWrite first : firstRecords) {
      first.commit(frame);
    }
    if (batches.get() > BATCHES_MAX || !Library.KAFKA.isUnderstood()) {
      KafkaWrite.exit(frame, null);
    }
  }
}

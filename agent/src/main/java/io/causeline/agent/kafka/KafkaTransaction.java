package io.causeline.agent.kafka;

import io.causeline.agent.kafka.KafkaWrite.Placement;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Pools;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.services.Library;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A producer's open transaction. Whoever reads only what is committed comes after the commit as
 * well as after the send, so the commit is one more write for each batch. The client lets it leave
 * only when the callbacks of all the transaction's sends have ended.
 */
final class KafkaTransaction {
  private static final int BATCHES_MAX = 1024;

  private record Batch(String topic, Placement commit) {}

  /** The batches that were stored, and whose commit is not recorded yet. */
  private final List<Batch> batches = new ArrayList<>();

  /** Whether some batch's commit has no position, so that one exit stands for all such. */
  private boolean hasExit;

  /** The send with which the commit began. */
  private @Nullable SetUp commit;

  /** How many sends have a callback that has yet to end. */
  private int unanswered;

  private final Pools.Work callbacks = new Pools.Work();

  synchronized void sent() {
    unanswered++;
  }

  /**
   * Notes that a broker has stored a batch. Only then is it known where that begins, since the
   * client splits one that is too large. No reader has it yet: the commit waits for all answers.
   */
  synchronized void stored(String topic, Placement ofCommit) {
    if (ofCommit.position() == 0 || batches.size() == BATCHES_MAX) {
      hasExit = true;
    } else {
      batches.add(new Batch(topic, ofCommit));
    }
  }

  /** Notes that a send's callback has ended. The end is null if it has done nothing. */
  synchronized void answered(Pools.@Nullable Work end) {
    if (end != null) {
      callbacks.addAll(end);
    }
    if (--unanswered == 0 && commit != null) {
      Frame frame = Continuation.begin(commit);
      try {
        writeIn(frame);
      } finally {
        Frame.leave(frame);
      }
    }
  }

  /** Notes that the running code is about to commit it. */
  synchronized void commit() {
    Frame frame = Frames.current().top();
    hasExit |= !Library.KAFKA.isUnderstood();
    if (unanswered == 0) {
      writeIn(frame);
    }
    commit = SetUp.callback();
  }

  private void writeIn(Frame frame) {
    callbacks.awaited();
    batches.forEach(batch -> KafkaWrite.record(frame, batch.topic, batch.commit));
    batches.clear();
    if (hasExit) {
      hasExit = false;
      KafkaWrite.record(frame, null, Placement.UNKNOWN);
    }
  }
}

package io.causeline.agent.kafka;

import io.causeline.agent.kafka.KafkaWrite.Placement;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Crossings;
import io.causeline.agent.trace.services.Library;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Transport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A producer's open transaction. Whoever reads only what is committed comes after the commit as
 * well as after the send, so the commit is one more write for each batch.
 */
final class KafkaTransaction {
  private static final int BATCHES_MAX = 1024;

  private record Batch(String topic, Placement commit) {}

  /** The batches that were stored before the commit began. */
  private final List<Batch> batches = new ArrayList<>();

  /** Whether some batch's commit has no position, so that one exit stands for all such. */
  private boolean hasExit;

  /** The send with which the commit began. */
  private @Nullable OwnCarrier commit;

  /**
   * Notes that a broker has stored a batch. Only then is it known where that begins, since the
   * client splits one that is too large. No reader has it yet: the commit waits for all answers.
   */
  synchronized void stored(String topic, Placement ofCommit) {
    if (ofCommit.position() == 0 || batches.size() == BATCHES_MAX) {
      if (commit != null && !hasExit) {
        writeAfter(commit, null, Placement.UNKNOWN);
      }
      hasExit = true;
    } else if (commit != null) {
      writeAfter(commit, topic, ofCommit);
    } else {
      batches.add(new Batch(topic, ofCommit));
    }
  }

  /** Notes that the running code is about to commit it. */
  synchronized void commit() {
    Frame frame = Frames.current().top();
    batches.forEach(batch -> KafkaWrite.record(frame, batch.topic, batch.commit));
    batches.clear();
    hasExit |= !Library.KAFKA.isUnderstood();
    if (hasExit) {
      KafkaWrite.record(frame, null, Placement.UNKNOWN);
    }
    commit = new OwnCarrier();
    frame.sendBuiltIn(BuiltIn.REQUEST, commit);
  }

  private static void writeAfter(OwnCarrier commit, @Nullable String topic, Placement at) {
    OwnCarrier write = new OwnCarrier();
    Crossings.writeAfter(commit, Transport.KAFKA, topic, 0, write);
    KafkaWrite.place(write, at);
  }
}

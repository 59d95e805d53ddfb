package io.causeline.monitor.intake;

import io.causeline.engine.host.Timing;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;

/**
 * Reads what a finder brings of a node that was declared gone. It is too late to check, but shows
 * whether that word was wrong.
 */
final class GoneNodeSpool {
  final NodeState node;
  private long ranUntil;
  private long nextBatch;

  GoneNodeSpool(NodeState node) {
    this.node = node;
  }

  void take(BatchHeader batch) {
    // A finder's own batches reach to the time at which it found the node, so watermarks say
    // nothing.
    long latest = Math.max(batch.latest(), batch.number() > nextBatch ? batch.latestEarlier() : 0);
    for (Notice notice : batch.notices()) {
      if (notice instanceof Notice.Loss loss
          && loss.scope() == Notice.Scope.ALL
          && loss.cause().kind() != LossCause.Kind.KILLED) {
        latest = Math.max(latest, loss.to());
      }
    }
    nextBatch = batch.number() + 1;
    ranUntil = Math.max(ranUntil, latest == 0 ? 0 : latest + batch.clockErrorMicros());
  }

  boolean hasRunOn() {
    return ranUntil > node.since();
  }

  /** With a margin for what it had not yet recorded at its death. */
  long ranUntil() {
    return ranUntil + Timing.RETRY;
  }
}

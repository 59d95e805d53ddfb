package io.causeline.monitor;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.wire.Keys;
import java.util.List;

/**
 * How far back the partitions may ask for records, in cluster time.
 *
 * @param neededFrom with the silences that lie within the log's usual reach
 * @param wantedFrom with all silences, however long
 */
record LogNeeds(long neededFrom, long wantedFrom) {
  /** A takeover starts from a checkpoint, and searches back from there. */
  private static final long REPLAY_MICROS_MAX = 2 * Timing.PROMISE;

  static LogNeeds of(View view, List<MonitorState.Judging> monitors, long retentionMicros) {
    long needed = view.overallCheckedThrough() - REPLAY_MICROS_MAX;
    long wanted = needed;
    long held = 0;
    for (MonitorState.Judging judging : monitors) {
      if (judging.needsFrom() > 0) {
        needed = Math.min(needed, judging.needsFrom());
        wanted = Math.min(wanted, judging.waitsFrom());
        held |= judging.held();
      }
    }
    needed = Math.min(needed, Math.max(wanted, view.rosterTime() - retentionMicros));
    // Nobody knows what a partition waits for until it is restored.
    return new LogNeeds(needed, Long.bitCount(held) < Keys.PARTITIONS ? 0 : wanted);
  }
}

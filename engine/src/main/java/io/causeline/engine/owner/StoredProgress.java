package io.causeline.engine.owner;

import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import java.util.List;

/**
 * How far the ledger has all monitors' checking, as a sign of their load. A partition in which a
 * verdict waits for an outcome, or a long search, is behind but not busy, so its owner tells all to
 * leave it out.
 */
final class StoredProgress {
  /** After a wait, the partition's progress must first reach the ledger. */
  private static final long LEFT_OUT_MICROS = 2 * Timing.RETRY;

  private final Letters toKeys;
  private final long[] leftOutUntil = new long[Keys.PARTITIONS];
  private long toldAt;

  StoredProgress(Letters toKeys) {
    this.toKeys = toKeys;
  }

  /** Names the partitions that wait to every monitor, this one included. */
  void tell(List<Partition> own, boolean searchesAreFew, Situation situation) {
    if (situation.now() - toldAt < Timing.QUICK_RETRY) {
      return;
    }
    long waiting = 0;
    for (Partition partition : own) {
      Pass pass = partition.pass;
      if (pass.scope.heldBack.earliest() < partition.frontier() - Timing.QUICK_RETRY
          || (searchesAreFew && pass.judgedThrough() < pass.moment.frontier() - Timing.RETRY)) {
        waiting |= 1L << partition.number;
      }
    }
    if (waiting != 0) {
      toldAt = situation.now();
      for (String monitor : situation.owners().live()) {
        toKeys.begin(monitor, Messages.Part.HELD_BACK).int64(waiting);
      }
    }
  }

  void told(ByteReader in, long now) {
    long waiting = in.int64();
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if ((waiting & (1L << partition)) != 0) {
        leftOutUntil[partition] = now + LEFT_OUT_MICROS;
      }
    }
  }

  /** The earliest {@code checkedThrough} of the partitions that do not wait. */
  long through(Situation situation) {
    long through = situation.now();
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (situation.now() >= leftOutUntil[partition]) {
        through = Math.min(through, situation.checkedThrough().get(partition));
      }
    }
    return through;
  }
}

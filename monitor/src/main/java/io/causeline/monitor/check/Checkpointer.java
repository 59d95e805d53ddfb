package io.causeline.monitor.check;

import io.causeline.engine.Engine;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.ArrayDeque;

/**
 * Saves one engine's partitions, one at a time, so that no pause is long. Those that it acts for
 * are always saved in turn. With time to spare it saves the copies too, and all more often: after a
 * restart of all monitors there is then less to replay, and the quickest holder can do it.
 */
final class Checkpointer {
  private static final long TURN_MICROS = 30_000_000;

  private static final long FRESH_MICROS = 10_000_000;

  /** Checkpoints out of turn are held to 4 MB a second, and five a second. */
  private static final int BYTES_PER_MICRO = 4;

  private static final long REST_MICROS_MIN = 200_000;

  private static final int UNSAVED_MAX = 8;

  private final Engine engine;
  private final Checkpoints checkpoints;
  private final ArrayDeque<Checkpoint> unsaved = new ArrayDeque<>();
  private final long[] takenAt = new long[Keys.PARTITIONS];
  private final long[] messagesAt = new long[Keys.PARTITIONS];
  private long lastTurn;
  private long lastBytes;
  private long restsUntil;

  private record Checkpoint(int partition, long time, byte[] snapshot) {}

  Checkpointer(Engine engine, Checkpoints checkpoints) {
    this.engine = engine;
    this.checkpoints = checkpoints;
  }

  /**
   * Whether a checkpoint can be restored. One that is ahead of the ledger has outlived a loss of
   * reports, and lacks the matches that they came from.
   */
  static boolean isUsable(long checkpoint, long checkedThrough) {
    return checkpoint > 0 && checkpoint <= checkedThrough;
  }

  /** Whether a checkpoint is from one of the last two turns. */
  static boolean isRecent(long checkpoint, long checkedThrough) {
    return isUsable(checkpoint, checkedThrough) && checkpoint > checkedThrough - 2 * TURN_MICROS;
  }

  /**
   * Whether a checkpoint is so much older than another monitor's that it is not worth replaying.
   */
  static boolean isOutdated(long checkpoint, long other) {
    return other - checkpoint > TURN_MICROS / 2;
  }

  /**
   * Takes a checkpoint if one is due.
   *
   * @param acting the partitions that must be saved
   * @param optional those that may be; none while the monitor lags
   */
  void tick(long acting, long optional, View view, long position, long now) {
    // A snapshot lacks the matches that were judged. Saved before their reports, it would be a gap.
    while (!unsaved.isEmpty()
        && view.checkedThrough().get(unsaved.element().partition()) >= unsaved.element().time()) {
      Checkpoint due = unsaved.remove();
      checkpoints.save(view.clusterId(), due.partition(), due.time(), due.snapshot());
    }
    long turn = now / (TURN_MICROS / Keys.PARTITIONS);
    int inTurn = (int) (turn % Keys.PARTITIONS);
    if (turn != lastTurn && Standing.has(acting, inTurn) && unsaved.size() < UNSAVED_MAX) {
      take(inTurn, position, now);
    } else if (optional != 0 && hasTimeForAll(Long.bitCount(optional), now)) {
      int oldest = oldest(optional);
      if (isStale(oldest, now)) {
        take(oldest, position, now);
      }
    }
    lastTurn = turn;
  }

  /** A restart takes as long as its oldest checkpoint needs, so saving only some gains nothing. */
  private boolean hasTimeForAll(int partitions, long now) {
    return now >= restsUntil
        && partitions * lastBytes <= BYTES_PER_MICRO * TURN_MICROS
        && unsaved.size() < UNSAVED_MAX / 2
        && checkpoints.idle();
  }

  private int oldest(long partitions) {
    int oldest = Long.numberOfTrailingZeros(partitions);
    for (int partition = oldest; partition < Keys.PARTITIONS; partition++) {
      if (Standing.has(partitions, partition) && takenAt[partition] < takenAt[oldest]) {
        oldest = partition;
      }
    }
    return oldest;
  }

  private boolean isStale(int partition, long now) {
    return now - takenAt[partition] >= FRESH_MICROS && engine.messages() > messagesAt[partition];
  }

  private void take(int partition, long position, long now) {
    byte[] snapshot = engine.export(partition);
    unsaved.add(new Checkpoint(partition, position, snapshot));
    takenAt[partition] = now;
    messagesAt[partition] = engine.messages();
    lastBytes = snapshot.length;
    restsUntil = now + Math.max(REST_MICROS_MIN, lastBytes / BYTES_PER_MICRO);
  }
}

package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Stamp;
import java.util.List;

/**
 * The time in which a node's messages carry stamps that are too early. Its batches of that time own
 * up to the error, so its records count as lost. But its receivers' news rests on those stamps.
 */
record EarlyStamps(int node, long from, long until) {
  static final EarlyStamps NONE = new EarlyStamps(0, 0, 0);

  private static final int EARLY_MICROS = 5_000_000;

  static EarlyStamps draw(Recording recording, Dice dice) {
    int node = 1 + dice.below(recording.nodes.size());
    List<Entry> entries = recording.nodes.get(node - 1);
    if (entries.isEmpty()) {
      return NONE;
    }
    long one = dice.pick(entries).clock;
    long other = dice.percent(50) ? Long.MAX_VALUE : dice.pick(entries).clock;
    return new EarlyStamps(node, Math.min(one, other), Math.max(one, other));
  }

  /** The stamp of a message that a record with this id and clock has sent. */
  long of(long record, long clock) {
    return clock - errorOf(Stamp.node(record), clock, clock);
  }

  /** What a batch with this span must state. */
  int errorOf(int sender, long since, long watermark) {
    return sender == node && watermark >= from && since <= until ? EARLY_MICROS : 0;
  }
}

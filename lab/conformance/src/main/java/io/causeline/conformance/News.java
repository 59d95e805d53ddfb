package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Mark;
import io.causeline.wire.Stamp;
import java.util.HashMap;
import java.util.Map;

/**
 * Works out {@linkplain io.causeline.wire.batch.BatchWriter#news news} from a recording's links.
 * Faults change clocks and drop records, so what the recorder said cannot be passed on.
 */
final class News {
  private final Recording recording;
  private final EarlyStamps stamps;
  private final Map<Entry, Long> heardThrough = new HashMap<>();

  News(Recording recording, EarlyStamps stamps) {
    this.stamps = stamps;
    this.recording = recording;
  }

  /** Takes each node's records in their order, and returns the news before this one. */
  long before(Entry entry) {
    long before =
        Stamp.isRecord(entry.previous)
            ? heardThrough.getOrDefault(recording.entry(entry.previous), entry.clock)
            : entry.clock;
    heardThrough.put(entry, Math.max(before, broughtBy(entry)));
    return before;
  }

  private long broughtBy(Entry entry) {
    if (!Stamp.isRecord(entry.cause) || recording.entry(entry.cause).sentAs == Stamp.UNKNOWN) {
      return entry.clock;
    }
    Entry cause = recording.entry(entry.cause);
    boolean isMark = entry.shape != null && entry.shape.mark() != Mark.NONE;
    long ofOwnWork = cause.onStrand || !cause.who.equals(entry.who) ? cause.clock : 0;
    return switch (entry.kind) {
      case STEP, TENTATIVE, JOIN, WAIT ->
          isMark ? entry.clock : stamps.of(entry.cause, cause.clock);
      case SEND -> ofOwnWork;
      case ASIDE -> isMark ? entry.clock : ofOwnWork;
      default -> entry.clock;
    };
  }
}

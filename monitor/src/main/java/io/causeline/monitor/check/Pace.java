package io.causeline.monitor.check;

/**
 * Measures how fast the engine gets through the stream, and how much time it has to spare. One bad
 * stretch may be a pause or a one-off task, so the better of the last two counts.
 */
final class Pace {
  private long start;
  private long startPosition;
  private long startProgress;
  private long idleMicros;
  private long readingMicros;
  private int stretches;
  private double latest;
  private double earlier;
  private double busyShare;
  private double latestReading;
  private double earlierReading;
  private boolean heldUp;

  /** Counts time in which there was nothing to feed. */
  void idled(long micros) {
    idleMicros += micros;
  }

  /** Counts time in which batches were read, which shedding does not spare. */
  void read(long micros) {
    readingMicros += micros;
  }

  /** Returns true if this ends a stretch, which takes at least {@code micros}. */
  boolean measure(long now, long position, long progress, long micros) {
    if (start == 0) {
      begin(now, position, progress);
    }
    long length = now - start;
    if (length < micros) {
      return false;
    }
    earlier = latest;
    // While a node that was waited for catches up, only the engine's progress moves.
    latest = (double) Math.max(position - startPosition, progress - startProgress) / length;
    busyShare = Math.max(0, 1 - (double) idleMicros / length);
    earlierReading = latestReading;
    latestReading = Math.min(1, (double) readingMicros / length) / Math.max(0.01, latest);
    heldUp = progress - startProgress < length / 2;
    stretches++;
    begin(now, position, progress);
    return true;
  }

  /** Forgets what was measured, since the work has changed. */
  void restart(long now, long position, long progress) {
    stretches = 0;
    begin(now, position, progress);
  }

  boolean known() {
    return stretches >= 2;
  }

  /** Stream time checked for each unit of real time. */
  double value() {
    return Math.max(latest, earlier);
  }

  /** The worse of the last two stretches. */
  double least() {
    return Math.min(latest, earlier);
  }

  /** The share of the last stretch that was spent working. */
  double busyShare() {
    return busyShare;
  }

  /** Real time spent reading for each unit of stream time, in the worse of the last two. */
  double readingCost() {
    return Math.max(latestReading, earlierReading);
  }

  /** Whether reading alone took more time than there was, in both of the last two stretches. */
  boolean readsTooSlowly() {
    return Math.min(latestReading, earlierReading) >= 1;
  }

  /** Whether the last stretch mostly waited for a node, so that its idle time is yet to be paid. */
  boolean heldUp() {
    return heldUp;
  }

  private void begin(long now, long position, long progress) {
    start = now;
    startPosition = position;
    startProgress = progress;
    idleMicros = 0;
    readingMicros = 0;
  }
}

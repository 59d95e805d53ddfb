package io.causeline.monitor.peer;

/**
 * The latest stretch of cluster time in which some monitor has always taken new agents. Heartbeats
 * spread it, and the leader tells the ledger, for which a time with no such monitor is an outage.
 */
public record Listening(long since, long through) {
  /** What a monitor knows at its start. So a restart of all is a break, however short. */
  public static final Listening NEVER = new Listening(0, 0);

  /** An application's start waits for 3 s for monitors that are up, and so outlasts this. */
  private static final long HARMLESS_BREAK_MICROS = 2_000_000;

  /** Both as one, or only the later if a break lies between them. */
  public Listening with(Listening other) {
    if (other.since < since) {
      return other.with(this);
    }
    return reaches(other.since) ? new Listening(since, Math.max(through, other.through)) : other;
  }

  /** Its start, or {@code Long.MAX_VALUE} if it has ended. */
  public long sinceAsOf(long now) {
    return reaches(now) ? since : Long.MAX_VALUE;
  }

  private boolean reaches(long time) {
    return through != 0 && time - through <= HARMLESS_BREAK_MICROS;
  }
}

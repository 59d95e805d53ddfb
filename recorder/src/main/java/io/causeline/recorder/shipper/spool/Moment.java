package io.causeline.recorder.shipper.spool;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.base.Boot;

/**
 * A past moment by both of a machine's clocks, for the start of a time that no monitor has seen.
 *
 * @param wallMillis by the wall clock, which goes on through a suspend or a reboot
 * @param localNanos by the monotonic clock of that boot, which nobody can set back
 */
public record Moment(String boot, long wallMillis, long localNanos) {
  /** Make it soon after that time, since a suspend in between would go unnoticed. */
  public static Moment at(long localNanos, long nowNanos) {
    long wall = System.currentTimeMillis() - (nowNanos - localNanos) / 1_000_000;
    return new Moment(Boot.ID, wall, localNanos);
  }

  /**
   * As a local time of a clock that never stood still. Where the two differ, the earlier counts.
   */
  public long earliest(long nowNanos) {
    long ago = MILLISECONDS.toNanos(Math.max(0, System.currentTimeMillis() - wallMillis));
    return nowNanos - (Boot.isAnother(boot) ? ago : Math.max(ago, nowNanos - localNanos));
  }
}

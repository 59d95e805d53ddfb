package io.causeline.monitor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A monotonic clock, in microseconds, that also counts the time for which the machine is suspended.
 * A suspend shows as a leap of the wall clock. So does a step, but that leaves the uptime alone.
 */
final class ElapsedTime {
  private static final long LEAP_MICROS_MIN = 100_000;

  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private final LongSupplier uptime;

  /** How far the other two clocks were ahead of the monotonic one, and what is added to it. */
  private record Leads(long wall, long uptime, long suspended) {}

  private volatile Leads leads;

  ElapsedTime(LongSupplier monotonic, LongSupplier wall, LongSupplier uptime) {
    this.monotonic = monotonic;
    this.wall = wall;
    this.uptime = uptime;
    leads = new Leads(leadOf(wall), leadOf(uptime), 0);
  }

  /**
   * Linux gives it to a hundredth of a second. Elsewhere it stands still, and proves no suspend.
   */
  static long uptimeMicros() {
    try {
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return (long) (Double.parseDouble(seconds) * 1e6);
    } catch (IOException | NumberFormatException notLinux) {
      return 0;
    }
  }

  long now() {
    long time = monotonic.getAsLong();
    Leads known = leads;
    return Math.abs(wall.getAsLong() - time - known.wall) < LEAP_MICROS_MIN
        ? time + known.suspended
        : afterLeap();
  }

  private synchronized long afterLeap() {
    Leads old = leads;
    long ofWall = leadOf(wall);
    if (Math.abs(ofWall - old.wall) >= LEAP_MICROS_MIN) {
      long ofUptime = leadOf(uptime);
      long both = Math.min(ofWall - old.wall, ofUptime - old.uptime);
      leads = new Leads(ofWall, ofUptime, old.suspended + (both < LEAP_MICROS_MIN ? 0 : both));
    }
    return monotonic.getAsLong() + leads.suspended;
  }

  /** A pause between the two readings makes the lead too small, so the best of three counts. */
  private long leadOf(LongSupplier clock) {
    long lead = Long.MIN_VALUE;
    for (int reading = 0; reading < 3; reading++) {
      lead = Math.max(lead, clock.getAsLong() - monotonic.getAsLong());
    }
    return lead;
  }
}

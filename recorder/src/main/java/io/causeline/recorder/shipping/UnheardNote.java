package io.causeline.recorder.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.UUID;

/**
 * Lies in the spool folder while a JVM runs and no monitor knows of it. It is a {@link SpoolFile}
 * with this in place of a label. If that JVM never joins, {@link UnheardRuns} tells of it.
 *
 * @param wallMillis the run's start by the wall clock, which goes on through a reboot
 * @param localNanos the same by the monotonic clock of that boot
 */
record UnheardNote(String name, String boot, long wallMillis, long localNanos) {
  private static final String SUFFIX = ".unheard";
  static final String NAMES = SpoolFile.PREFIX + "*" + SUFFIX;

  static String newFileName() {
    return SpoolFile.PREFIX + UUID.randomUUID() + SUFFIX;
  }

  static UnheardNote of(String name, long sinceNanos, long nowNanos) {
    long wall = System.currentTimeMillis() - (nowNanos - sinceNanos) / 1_000_000;
    return new UnheardNote(name, Boot.ID, wall, sinceNanos);
  }

  static UnheardNote decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new UnheardNote(in.text(), in.text(), in.int64(), in.int64());
  }

  byte[] encode() {
    return new ByteWriter().text(name).text(boot).int64(wallMillis).int64(localNanos).toArray();
  }

  /** The run's start as a local time of this boot. Where two clocks differ, the earlier counts. */
  long since(long nowNanos) {
    long ago = MILLISECONDS.toNanos(Math.max(0, System.currentTimeMillis() - wallMillis));
    return nowNanos - (Boot.isAnother(boot) ? ago : Math.max(ago, nowNanos - localNanos));
  }
}

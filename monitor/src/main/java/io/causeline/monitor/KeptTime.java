package io.causeline.monitor;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk how the cluster's time relates to this machine's clocks. Running agents go on
 * counting through a restart of all monitors, so that time must not follow a wall clock that was
 * stepped. One thread notes the time, and any may read it.
 */
final class KeptTime {
  /** Less is not worth a write, since a restart costs the time as much. */
  private static final long DRIFT_MICROS_MAX = 20_000;

  /** What to add to each clock. The monotonic one counts from the machine's boot. */
  private record Offsets(String boot, long monotonic, long wall, boolean idle) {}

  private final Path file;
  private final String boot;
  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private volatile @Nullable Offsets kept;

  /** {@code boot} names this boot of this machine, and is empty if that is not known. */
  KeptTime(Path file, String boot, LongSupplier monotonic, LongSupplier wall) {
    this.file = file;
    this.boot = boot;
    this.monotonic = monotonic;
    this.wall = wall;
    try {
      String[] words = Files.readString(file).split(" ", -1);
      kept =
          new Offsets(
              words[0], Long.parseLong(words[1]), Long.parseLong(words[2]), words.length > 3);
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException none) {
      kept = null;
    }
  }

  static KeptTime ofThisMachine(Path file) {
    String boot;
    try {
      boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException notLinux) {
      boot = "";
    }
    return new KeptTime(file, boot, RealMachine::awakeMicros, RealMachine::wallClockMicros);
  }

  /** The cluster's time as this machine alone can tell it: at worst, its wall clock. */
  long now() {
    Offsets offsets = kept;
    if (offsets == null) {
      return wall.getAsLong();
    }
    long time =
        !boot.isEmpty() && boot.equals(offsets.boot)
            ? monotonic.getAsLong() + offsets.monotonic
            : wall.getAsLong() + offsets.wall;
    // With no agent to keep in step with, a restart may as well catch up with the wall clocks. To
    // fall back to them would shorten the outage.
    long wallTime = wall.getAsLong();
    return offsets.idle && time <= wallTime + DRIFT_MICROS_MAX ? wallTime : time;
  }

  /** {@code idle} says that no node is running. */
  void note(long time, boolean idle) throws IOException {
    var offsets = new Offsets(boot, time - monotonic.getAsLong(), time - wall.getAsLong(), idle);
    Offsets old = kept;
    if (old == null
        || old.idle != idle
        || !old.boot.equals(boot)
        || Math.abs(old.monotonic - offsets.monotonic) > DRIFT_MICROS_MAX
        || Math.abs(old.wall - offsets.wall) > DRIFT_MICROS_MAX) {
      Path draft = file.resolveSibling(file.getFileName() + ".new");
      String text = boot + " " + offsets.monotonic + " " + offsets.wall + (idle ? " idle" : "");
      Files.writeString(draft, text, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(draft, file, ATOMIC_MOVE);
      kept = offsets;
    }
  }
}

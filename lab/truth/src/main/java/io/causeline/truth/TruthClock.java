package io.causeline.truth;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Monotonic time in microseconds since 1970, on a scale that all the logs of one run share. */
public interface TruthClock {
  /** Names a {@link TimeServer} as host:port, for a run that spans machines. */
  String SERVER_VARIABLE = "CAUSELINE_TRUTH_CLOCK";

  long micros();

  /** The most by which a reading so far can have been off the shared scale. */
  default long errorMicros() {
    return 0;
  }

  /**
   * The clock for a process that writes to {@code folder}: the time server's if {@link
   * #SERVER_VARIABLE} is set, else this machine's. One is enough for a process.
   */
  static TruthClock of(Path folder) throws IOException {
    String server = System.getenv(SERVER_VARIABLE);
    return server == null ? local(folder) : following(server);
  }

  /** The clock of the {@link TimeServer} at host:port. */
  static TruthClock following(String server) throws IOException {
    return MeasuredClock.following(server);
  }

  /** This machine's monotonic clock. The first process to use the folder fixes its zero. */
  static TruthClock local(Path folder) throws IOException {
    return local(folder, () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  /** The same, where the first process sets it by {@code model} and not by the wall clock. */
  static TruthClock local(Path folder, TruthClock model) throws IOException {
    Path shared = Files.createDirectories(folder).resolve("clock-offset");
    Path mine = Files.createTempFile(folder, "clock", ".tmp");
    try {
      long proposed = model.micros() - System.nanoTime() / 1_000;
      Files.createLink(shared, Files.writeString(mine, Long.toString(proposed)));
    } catch (FileAlreadyExistsException expected) {
      // Another process came first, and its offset stands.
    } finally {
      Files.delete(mine);
    }
    long offset = Long.parseLong(Files.readString(shared));
    return () -> System.nanoTime() / 1_000 + offset;
  }
}

package io.causeline.engine.trial;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** The time from which agents were to record something, and the version of the rules by then. */
record Since(int version, long time) {
  static final Since EVER = new Since(0, 0);

  Since and(Since other) {
    return new Since(Math.max(version, other.version), Math.max(time, other.time));
  }

  static Optional<Since> earliest(Stream<Since> all) {
    return all.min(Comparator.comparingInt(Since::version));
  }
}

package io.causeline.engine.host;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Is told what each thread works on, and knows what has stopped other monitors and must not be
 * tried again. It is the defence against an input that misses every budget. Any thread may call it.
 */
public interface WorkGuard {
  /** Guards nothing. */
  WorkGuard NONE = new WorkGuard() {};

  /** The end of the reason of every gap for work that was given up. */
  String REASON = "has stopped a monitor's checking twice";

  /** What a piece of work is, and so what its subject means. The order is part of the protocol. */
  enum Kind {
    /** Linking or searching the slice with this number. */
    SLICE,
    /** Judging the key with this hash. */
    KEY,
    /** Searching the archive for subjects with this hash. */
    ARCHIVE_SEARCH,
    /** Telling the story of the key or actor with this hash. */
    TELLING,
    /** Reading one monitor's records for such a story. */
    READING
  }

  /** What one thread works on. Pieces of work do not nest. */
  interface Hand {
    Hand NONE = new Hand() {};

    /** {@code slice} dates the work. */
    default void begin(Kind kind, long subject, long slice) {}

    /** {@code failed} says that the work threw, which counts against it. */
    default void end(boolean failed) {}
  }

  /** The calling thread's. */
  default Hand hand() {
    return Hand.NONE;
  }

  /** A quick test. If it is false, no work on this subject is given up. */
  default boolean suspects(long subject) {
    return false;
  }

  /** Whether such work, dated within these slices, has stopped checking twice. */
  default boolean isGivenUp(Kind kind, long subject, long fromSlice, long toSlice) {
    return false;
  }

  /** The same, whatever its date. */
  default boolean isGivenUp(Kind kind, long subject) {
    return suspects(subject) && isGivenUp(kind, subject, 0, Long.MAX_VALUE);
  }

  /** Does one piece of work on the calling thread. */
  default void run(Kind kind, long subject, long slice, Runnable work) {
    get(
        kind,
        subject,
        slice,
        () -> {
          work.run();
          return work;
        });
  }

  /** The same for work that has a result. */
  default <T extends @Nullable Object> T get(
      Kind kind, long subject, long slice, Supplier<T> work) {
    Hand hand = hand();
    boolean failed = true;
    hand.begin(kind, subject, slice);
    try {
      T result = work.get();
      failed = false;
      return result;
    } finally {
      hand.end(failed);
    }
  }
}

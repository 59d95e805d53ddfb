package io.causeline.agent.trace.streams;

import org.jspecify.annotations.Nullable;

/** A stage, connection or buffer of a stream, with a field for following its elements. */
public interface StreamPart {
  @Nullable Object causelineFollowed();

  void causelineFollowed(@Nullable Object state);

  static @Nullable Object followed(@Nullable StreamPart part) {
    return part == null ? null : part.causelineFollowed();
  }

  /** What joins one stage's outlet to another's inlet. */
  interface Connection extends StreamPart {
    // Some of the interpreter's flags.
    int PUSHING = 4;
    int IN_CLOSED = 16;
    int OUT_CLOSED = 32;
    int IN_FAILED = 64;

    /** Pekko 2 lets go of a stage that has ended. */
    @Nullable StreamPart causelineUpstream();

    @Nullable StreamPart causelineDownstream();

    /** The interpreter's flags. */
    int causelineState();

    default boolean hasFailed() {
      return (causelineState() & IN_FAILED) != 0;
    }

    /** The causes of its end. That may have to wait for its last element to be taken. */
    @Nullable Object causelineEnd();

    void causelineEnd(@Nullable Object causes);
  }

  /** An inlet or an outlet. */
  interface Port {
    /** Its place among its stage's inlets, or among its outlets. */
    int causelineIndex();
  }
}

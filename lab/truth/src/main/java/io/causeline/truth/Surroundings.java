package io.causeline.truth;

/** What runs around a thread's strand without being logged. The order is part of the format. */
public enum Surroundings {
  /** Nothing does, so every event of a chain must be in the log. */
  NONE,
  /** A pool or a server does. A chain may show its events, which the application cannot see. */
  FRAMEWORK,
  /** A stream's interpreter does, so the monitors cannot know what causes the strand's sends. */
  STREAM,
  /** The strand only takes one message to dead letters. */
  DEAD_LETTERS
}

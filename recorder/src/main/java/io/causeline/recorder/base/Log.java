package io.causeline.recorder.base;

import org.jspecify.annotations.Nullable;

/** Writes to standard error, since touching a logging framework could change how it is set up. */
public final class Log {
  public static final String PREFIX = "causeline: ";

  private static final long REPEAT_AFTER_NANOS = 60_000_000_000L;

  private static @Nullable String last;
  private static long lastAt;

  private Log() {}

  public static synchronized void warn(String message) {
    long now = System.nanoTime();
    if (!message.equals(last) || now - lastAt > REPEAT_AFTER_NANOS) {
      last = message;
      lastAt = now;
      System.err.println(PREFIX + message);
    }
  }
}

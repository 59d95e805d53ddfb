package io.causeline.recorder.base;

import org.jspecify.annotations.Nullable;

/** What to call the running thread in records. It is its own name, unless it runs a test. */
public final class ThreadNames {
  private static final ThreadLocal<@Nullable String> GIVEN = new ThreadLocal<>();

  /** A thread that reads an old value has been given no name. */
  private static boolean anyGiven;

  private ThreadNames() {}

  public static String current() {
    String given = anyGiven ? GIVEN.get() : null;
    return given != null ? given : Thread.currentThread().getName();
  }

  /** With null, it has its own name again. */
  public static void give(@Nullable String name) {
    anyGiven = true;
    GIVEN.set(name);
  }
}

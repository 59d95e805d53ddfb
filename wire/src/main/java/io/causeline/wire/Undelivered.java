package io.causeline.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a dead letter was sent to, where that was no actor. Its record has this in the place of a
 * thread's name, since it has a strand of its own on whichever thread.
 */
public enum Undelivered {
  ASK("(ended ask)"),
  NOBODY("(no recipient)"),
  FREE_PATH("(no such actor)"),
  DROPPED("(dropped)");

  public final String threadName;

  Undelivered(String threadName) {
    this.threadName = threadName;
  }

  public static @Nullable Undelivered named(@Nullable String thread) {
    return Arrays.stream(values())
        .filter(it -> it.threadName.equals(thread))
        .findAny()
        .orElse(null);
  }
}

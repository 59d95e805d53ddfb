package io.causeline.recorder;

import org.jspecify.annotations.Nullable;

/** Finds the application's own line in a stack. Only the agent knows the framework's frames. */
public interface Locator {
  /** The line that asked for the send that is being recorded, or null if no such line did. */
  @Nullable String ofSend(StackTraceElement[] stack);

  /** The innermost of the application's lines, or null. */
  @Nullable String ofFailure(StackTraceElement[] stack);
}

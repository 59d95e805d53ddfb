package io.causeline.recorder.base;

/** Finds the application's own line in a stack. Only the agent knows the framework's frames. */
public interface Locator {
  /** The innermost of the application's lines, as {@link Sites} numbers it. */
  int ofFailure(Throwable failure);

  /** The line whose call is sending now, where that call has not said so itself. */
  int ofSend();

  /**
   * The line that has called the helper which is sending now, from this site. There is none if the
   * site is in the actor's own class.
   */
  int callerOf(int site, String actorClass);
}

package io.causeline.agent.trace;

import io.causeline.recorder.Locator;
import io.causeline.recorder.Sites;
import io.causeline.recorder.fields.Modules;

/** Finds the application's line in the stack of a failure. */
public final class FailureSites implements Locator {
  @Override
  public int ofFailure(Throwable failure) {
    for (StackTraceElement frame : stackOf(failure)) {
      if (CallSites.isApplications(frame.getClassName())) {
        return isForwarder(frame) || frame.getFileName() == null || frame.getLineNumber() <= 0
            ? Sites.NONE
            : Sites.of(frame.getFileName(), frame.getLineNumber());
      }
    }
    return Sites.NONE;
  }

  /** Scala copies the framework's aroundReceive and its like into each actor's class. */
  private static boolean isForwarder(StackTraceElement frame) {
    return frame.getMethodName().startsWith("around")
        || frame.getMethodName().contains("$$super$around");
  }

  /** No method of the application's may run, so a stack that it computes itself is left unread. */
  private static StackTraceElement[] stackOf(Throwable failure) {
    try {
      Class<?> author = failure.getClass().getMethod("getStackTrace").getDeclaringClass();
      return Modules.isJdk(author) ? failure.getStackTrace() : new StackTraceElement[0];
    } catch (NoSuchMethodException | LinkageError unresolvable) {
      return new StackTraceElement[0];
    }
  }
}

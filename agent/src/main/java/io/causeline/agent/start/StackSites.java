package io.causeline.agent.start;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.code.OwnCode;
import io.causeline.recorder.base.Locator;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.fields.Modules;
import java.util.List;

/** Finds the application's lines in a stack. */
public final class StackSites implements Locator {
  /** These run work that was set up elsewhere, so their caller did not ask for the send. */
  private static final List<String> RUNNERS =
      List.of(
          "scala.concurrent.",
          "java.util.concurrent.",
          ".actor.typed.Behavior$",
          ".stream.impl.fusing.GraphInterpreter");

  @Override
  public int ofSend() {
    for (StackTraceElement frame : new Throwable().getStackTrace()) {
      if (isForwarder(frame) || RUNNERS.stream().anyMatch(frame.getClassName()::contains)) {
        return Sites.NONE;
      } else if (!Libraries.isListed(frame.getClassName())) {
        return siteOf(frame);
      }
    }
    return Sites.NONE;
  }

  @Override
  public int ofFailure(Throwable failure) {
    for (StackTraceElement frame : stackOf(failure)) {
      if (!Libraries.isListed(frame.getClassName())) {
        return siteOf(frame);
      }
    }
    return Sites.NONE;
  }

  @Override
  public int callerOf(int site, String actorClass) {
    String helper = null;
    for (StackTraceElement frame : new Throwable().getStackTrace()) {
      String type = outermost(frame.getClassName());
      if (helper == null && !Libraries.isListed(type)) {
        // What a pipe or a timer sends later has another stack than its site.
        if (siteOf(frame) != site || type.equals(outermost(actorClass))) {
          return Sites.NONE;
        }
        helper = type;
      } else if (helper != null && !type.equals(helper) && !Libraries.isListed(type)) {
        // An unknown library that calls the application back has no line of the user's.
        return OwnCode.isBeside(type, helper) ? siteOf(frame) : Sites.NONE;
      } else if (helper != null && !type.equals(helper) && !onlyCallsOn(type)) {
        return Sites.NONE;
      }
    }
    return Sites.NONE;
  }

  /** A collection calls a function for its own caller. A future or the framework does not. */
  private static boolean onlyCallsOn(String type) {
    return Framework.isPlatform(type) && !type.contains(".concurrent.");
  }

  private static String outermost(String className) {
    int inner = className.indexOf('$');
    return inner < 0 ? className : className.substring(0, inner);
  }

  private static int siteOf(StackTraceElement frame) {
    return isForwarder(frame) || frame.getFileName() == null || frame.getLineNumber() <= 0
        ? Sites.NONE
        : Sites.of(frame.getFileName(), frame.getLineNumber());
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

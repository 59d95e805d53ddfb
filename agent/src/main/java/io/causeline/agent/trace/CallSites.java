package io.causeline.agent.trace;

import io.causeline.recorder.Locator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the application's frames from those of the framework, the platform and the agent. */
public final class CallSites implements Locator {
  private static final List<String> LIBRARIES =
      List.of(
          "org.apache.pekko.",
          "akka.",
          "java.",
          "jdk.",
          "sun.",
          "scala.",
          "org.apache.kafka.",
          "io.grpc.",
          "io.netty.",
          "org.asynchttpclient.",
          "play.",
          "io.causeline.agent.",
          "io.causeline.recorder.");

  /** These run work that was set up elsewhere, so their caller did not ask for the send. */
  private static final List<String> RUNNERS =
      List.of(
          "scala.concurrent.",
          "java.util.concurrent.",
          ".actor.typed.Behavior$",
          ".stream.impl.fusing.GraphInterpreter");

  @Override
  public @Nullable String ofSend(StackTraceElement[] stack) {
    for (StackTraceElement frame : stack) {
      if (runsOtherWork(frame)) {
        return null;
      } else if (isApplications(frame)) {
        return lineOf(frame);
      }
    }
    return null;
  }

  @Override
  public @Nullable String ofFailure(StackTraceElement[] stack) {
    for (StackTraceElement frame : stack) {
      if (isApplications(frame)) {
        return isForwarder(frame) ? null : lineOf(frame);
      }
    }
    return null;
  }

  private static boolean runsOtherWork(StackTraceElement frame) {
    for (String runner : RUNNERS) {
      if (frame.getClassName().contains(runner)) {
        return true;
      }
    }
    return isForwarder(frame);
  }

  /** Scala copies the framework's aroundReceive and its like into each actor's class. */
  private static boolean isForwarder(StackTraceElement frame) {
    return frame.getMethodName().startsWith("around")
        || frame.getMethodName().contains("$$super$around");
  }

  private static boolean isApplications(StackTraceElement frame) {
    return !Framework.startsWithAny(frame.getClassName(), LIBRARIES);
  }

  private static @Nullable String lineOf(StackTraceElement frame) {
    return frame.getFileName() == null || frame.getLineNumber() <= 0
        ? null
        : frame.getFileName() + ":" + frame.getLineNumber();
  }
}

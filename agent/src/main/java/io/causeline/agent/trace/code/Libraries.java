package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.fields.Supertypes;
import java.util.List;

/** The libraries that the agent knows, by the beginnings of their classes' names. */
public final class Libraries {
  /** Their tasks are their own, or run a continuation which is set up already. */
  static final List<String> PLUMBING =
      List.of(
          "java.util.concurrent.CompletableFuture$",
          "java.util.concurrent.ThreadPerTaskExecutor$TaskRunner",
          "java.lang.",
          "jdk.",
          "sun.",
          "scala.concurrent.",
          "org.apache.pekko.dispatch.",
          "akka.dispatch.",
          "io.causeline.agent.",
          "io.aeron.",
          "io.grpc.internal.",
          "io.grpc.netty.",
          "io.grpc.okhttp.",
          "io.netty.",
          "play.shaded.ahc.",
          "org.agrona.",
          "org.apache.kafka.",
          "org.eclipse.jetty.");

  /** These start their workers themselves, when somebody first needs one. */
  private static final List<String> FIBERS = List.of("kotlinx.coroutines.", "cats.effect.", "zio.");

  /** Their tasks run the application's functions. */
  private static final List<String> PIPELINES =
      List.of(
          TaskOrigins.GUAVA,
          "io.grpc.",
          "io.reactivex.",
          "io.smallrye.mutiny.",
          "io.vertx.core.",
          "monix.",
          "org.asynchttpclient.",
          "play.",
          "reactor.core.",
          "rx.internal.",
          "rx.observers.");

  /** The languages, and the frameworks that are watched. */
  private static final List<String> FOUNDATIONS =
      List.of(
          "java.",
          "scala.",
          "kotlin.",
          "cats.",
          "org.apache.pekko.",
          "akka.",
          "io.causeline.probe.",
          "io.causeline.recorder.");

  private static final ClassFacts<Boolean> KEEPS_ORDER =
      ClassFacts.from(
          type ->
              Supertypes.of(type).stream()
                  .map(Class::getName)
                  .anyMatch("io.netty.util.concurrent.OrderedEventExecutor"::equals));

  private Libraries() {}

  public static boolean isListed(String className) {
    return Framework.startsWithAny(className, FOUNDATIONS)
        || Framework.startsWithAny(className, PLUMBING)
        || runsApplicationsWork(className);
  }

  public static boolean runsApplicationsWork(String className) {
    return hasFibers(className) || Framework.startsWithAny(className, PIPELINES);
  }

  /** Whether it is part of a listed library's pools, which are not the JDK's and have no hooks. */
  public static boolean hasOwnPools(String className) {
    return className.startsWith("org.eclipse.jetty.util.thread.")
        || className.startsWith("io.netty.util.concurrent.")
        || className.startsWith("kotlinx.coroutines.");
  }

  /** Whether its tasks are how a library takes the application's callbacks to such a pool. */
  static boolean handsOverOnLoops(Class<?> task) {
    return task.getName().startsWith("io.vertx.core.");
  }

  /** Whether such a pool runs all its tasks in order, and is none that a group shares out. */
  public static boolean keepsOrder(Object executor) {
    return KEEPS_ORDER.get(executor.getClass()) && Reflect.callNullable(executor, "parent") == null;
  }

  public static boolean hasFibers(String className) {
    return Framework.startsWithAny(className, FIBERS);
  }
}

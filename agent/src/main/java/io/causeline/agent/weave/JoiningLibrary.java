package io.causeline.agent.weave;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The libraries whose joins are not followed one by one. Each of their classes shows {@link
 * SharedState} what it shares between threads, so no release can lack a hook.
 */
@SuppressWarnings("ImmutableEnumChecker") // List.of makes them.
enum JoiningLibrary {
  /** These call their subscribers directly, so a method that returns nothing passes nothing on. */
  REACTIVE(
      true,
      "io/reactivex/",
      "rx/",
      "reactor/core/publisher/",
      "reactor/util/concurrent/",
      "io/smallrye/mutiny/",
      "io/vertx/core/impl/future/",
      "io/vertx/core/impl/CompositeFutureImpl",
      "io/vertx/core/impl/FutureImpl"),
  /** These may leave a result for a loop further down the stack. */
  FIBERS(
      false, "monix/", "cats/effect/internals/", "cats/effect/concurrent/", "kotlinx/coroutines/"),
  OLD_ZIO(false, "zio/");

  private static final List<JoiningLibrary> ALL = List.of(values());

  /** What these share is no result, or is seen by other means. */
  private static final Pattern LEFT_OUT =
      Pattern.compile(
          String.join(
              "|",
              // Executors: their tasks are seen.
              ".*/(schedulers|scheduling|infrastructure|plugins)/.*|.*ThreadFactory",
              "zio/internal/(ZScheduler|DefaultExecutors|tracing/|stacktracer/).*",
              "cats/effect/internals/(PoolUtils|IOAppPlatform|IOTracing).*",
              // Ways to cancel.
              ".*/(disposables|cancelables)/.*|rx/subscriptions/.*|rx/.*/SubscriptionList",
              // Queues and variables: the calls to them are seen.
              "rx/internal/util/(unsafe|atomic)/.*|monix/execution/(internal/)?(atomic|jctools)/.*",
              // The counter that numbers fibers.
              "zio/Fiber\\$",
              // ReactorHooks follows these.
              "reactor/core/publisher/(MonoZip|MonoWhen|FluxZip|Blocking(Single|Optional)).*"));

  final boolean signalsDirectly;
  private final List<String> packages;

  JoiningLibrary(boolean signalsDirectly, String... packages) {
    this.signalsDirectly = signalsDirectly;
    this.packages = List.of(packages);
  }

  /** The library of a class with this internal name, if it is to be woven. */
  static @Nullable JoiningLibrary of(@Nullable ClassLoader loader, String name) {
    for (JoiningLibrary library : ALL) {
      if (Framework.startsWithAny(name, library.packages)) {
        boolean isFollowed = library == OLD_ZIO && !Release.isOlderThanHooked(loader, Artifact.ZIO);
        return isFollowed || LEFT_OUT.matcher(name).matches() ? null : library;
      }
    }
    return null;
  }

  /** Null if the class shares nothing, or if the node is now a gap. */
  byte @Nullable [] weave(@Nullable ClassLoader loader, String name, byte[] bytes) {
    try {
      Transformer.checkSeesAgent(loader);
      return name.endsWith("Queue") && signalsDirectly
          ? SharedAccesses.makeRoom(bytes)
          : SharedAccesses.weave(bytes, signalsDirectly);
    } catch (Throwable failure) {
      Node.blind(name.replace('/', '.') + " could not be hooked: " + failure);
      return null;
    }
  }
}

package testlibrary.web;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import testlibrary.Workers;

/** The part of an unknown library that runs inside its pool's tasks. */
public final class Filters {
  private Filters() {}

  /** One request, which passes several of the application's handlers. */
  public static Runnable request(List<Runnable> handlers) {
    return () -> serve(handlers);
  }

  private static void serve(List<Runnable> handlers) {
    Workers.runAll(handlers);
  }

  /** Keeps a result, and gives it to whoever asks. */
  public static Supplier<String> adapt(CompletableFuture<String> call) {
    AtomicReference<String> kept = new AtomicReference<>();
    var unused = call.whenComplete((result, failure) -> kept.set(result));
    return kept::get;
  }
}

package testlibrary.web;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import testlibrary.Workers;

/** The part of an unknown library that runs inside its pool's tasks. */
public final class Filters {
  private static final LongAdder ENDED = new LongAdder();

  private Filters() {}

  /** One request, which passes several of the application's handlers. */
  public static Runnable request(List<Runnable> handlers) {
    return () -> serve(handlers);
  }

  private static void serve(List<Runnable> handlers) {
    Workers.runAll(handlers);
  }

  /** Keeps a metric, and tells the application nothing. */
  public static void count(CompletableFuture<String> call) {
    var unused = call.whenComplete((result, failure) -> ENDED.increment());
  }

  public static void tell(CompletableFuture<String> call, Runnable listener) {
    var unused = call.whenComplete((result, failure) -> listener.run());
  }
}

package io.aeron.mock;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/** Stands for a listed I/O library, which counts its calls and tells the application nothing. */
public final class OpenCalls {
  private static final LongAdder ENDED = new LongAdder();

  private OpenCalls() {}

  public static void count(CompletableFuture<String> call) {
    var unused = call.whenComplete((result, failure) -> ENDED.increment());
  }

  /** Looks at a future or a thread for the library's own ends, which orders nothing. */
  public static boolean peek(Object work) {
    if (work instanceof Thread thread) {
      return !thread.isAlive();
    }
    return work instanceof Future<?> future
        ? future.isDone()
        : ((scala.concurrent.Future<?>) work).isCompleted();
  }
}

package io.causeline.api;

import io.javalin.http.Handler;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets few costly reads run at once. Jetty would give them 250 threads, which starve the checking
 * and the ledger. Javalin sends an answer after its handler, so a slow reader holds no turn.
 */
final class Turns {
  private final Semaphore free;
  private final Duration patience;

  Turns(int atOnce, Duration patience) {
    free = new Semaphore(atOnce, true);
    this.patience = patience;
  }

  Handler inTurn(Handler read) {
    return http -> {
      if (!free.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        throw Refusal.unavailable("this monitor is busy with other readers");
      }
      try {
        read.handle(http);
      } finally {
        free.release();
      }
    };
  }
}

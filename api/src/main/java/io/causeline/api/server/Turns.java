package io.causeline.api.server;

import io.causeline.api.Refusal;
import io.javalin.http.Handler;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets few costly reads run at once. Jetty would give them 250 threads, which starve the checking
 * and the ledger and fill the heap. An answer is sent after its turn, so a slow reader holds none.
 */
public final class Turns {
  private final Semaphore free;
  private final Duration patience;
  private final HeldAnswers answers;

  public Turns(int atOnce, Duration patience) {
    free = new Semaphore(atOnce, true);
    this.patience = patience;
    answers = new HeldAnswers(atOnce);
  }

  public Handler inTurn(Handler read) {
    return http -> {
      Callable<byte[]> answer =
          () -> {
            read.handle(http);
            return Objects.requireNonNullElse(
                    http.resultInputStream(), InputStream.nullInputStream())
                .readAllBytes();
          };
      http.result(
          answer(answer)
              .orElseThrow(() -> Refusal.unavailable("this monitor is busy with other readers")));
    };
  }

  /** What a read makes, to be sent and closed. Empty if it got no turn. */
  Optional<InputStream> answer(Callable<byte[]> read) throws Exception {
    if (!free.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    try {
      return Optional.of(answers.hold(read.call()));
    } finally {
      free.release();
    }
  }
}

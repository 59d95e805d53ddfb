package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LedgerThreadTest {
  @Test
  @Timeout(30)
  void anErrorIsReportedAndTheTaskGoesOn() throws Exception {
    BlockingQueue<Throwable> reported = new LinkedBlockingQueue<>();
    LedgerThread thread = new LedgerThread("test");
    thread.execute(
        () -> Thread.currentThread().setUncaughtExceptionHandler((failed, e) -> reported.add(e)));
    thread.repeat(
        () -> {
          throw new OutOfMemoryError("unable to create native thread");
        });

    assertThat(reported.take()).isInstanceOf(OutOfMemoryError.class);
    assertThat(reported.take()).isInstanceOf(OutOfMemoryError.class);
    thread.stop();
  }
}

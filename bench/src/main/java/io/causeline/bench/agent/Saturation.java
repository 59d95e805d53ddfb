package io.causeline.bench.agent;

import com.sun.management.ThreadMXBean;
import io.causeline.bench.agent.app.Freight;
import io.causeline.bench.agent.app.Hop;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.context.Scope;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/**
 * The application's side of {@link CostCommand}: one dispatcher thread, 500 actors and empty
 * handlers. Messages come in spurts that fit the agent's ring, so none takes the cheaper way of
 * being dropped.
 */
final class Saturation {
  private static final int FLOWS = 20;
  private static final int HOPS = 400 * Hop.PER_FLOW;
  private static final int SPURT = FLOWS * HOPS;
  private static final int PAUSE_MILLIS = 20;
  private static final long WARM_UP_NANOS = 8_000_000_000L;
  private static final int SPURTS = 150;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Semaphore done = new Semaphore(0);
  private final Freight freight = new Freight(500, 1, HOPS, 0, 0, 0, this::arrived);
  private int arrivals;
  private long endedAt;

  public static void main(String[] args) throws InterruptedException {
    // OpenTelemetry carries a context only if there is one. Without its agent this does nothing.
    try (Scope unused =
        GlobalOpenTelemetry.getTracer("bench").spanBuilder("flow").startSpan().makeCurrent()) {
      new Saturation().measure();
    }
    System.exit(0);
  }

  private void measure() throws InterruptedException {
    for (long end = System.nanoTime() + WARM_UP_NANOS; System.nanoTime() - end < 0; ) {
      spurt();
    }
    System.out.println("measuring");
    double[] nanos = new double[SPURTS];
    long allocated = dispatchersAllocation();
    long background = SenderClock.nanos();
    for (int i = 0; i < SPURTS; i++) {
      nanos[i] = spurt();
    }
    Thread.sleep(300);
    double messages = (double) SPURTS * SPURT;
    System.out.printf(
        "result %s %s %s %s%n",
        messages,
        Statistics.median(nanos) / SPURT,
        (dispatchersAllocation() - allocated) / messages,
        (SenderClock.nanos() - background) / messages);
  }

  private long spurt() throws InterruptedException {
    long startedAt = System.nanoTime();
    for (int flow = 0; flow < FLOWS; flow++) {
      freight.accept(startedAt);
    }
    done.acquire();
    Thread.sleep(PAUSE_MILLIS);
    return endedAt - startedAt;
  }

  private void arrived(long unusedDueAt) {
    if (++arrivals % FLOWS == 0) {
      endedAt = System.nanoTime();
      done.release();
    }
  }

  private long dispatchersAllocation() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains("default-dispatcher"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.getId()))
        .sum();
  }
}

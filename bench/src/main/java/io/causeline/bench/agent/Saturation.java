package io.causeline.bench.agent;

import com.sun.management.ThreadMXBean;
import io.causeline.bench.agent.app.Workload;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.context.Scope;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.stream.DoubleStream;

/**
 * The application's side of {@link CostCommand}. Work comes in spurts that fit the agent's ring, so
 * no record takes the cheaper way of being dropped.
 */
final class Saturation {
  private static final int PAUSE_MILLIS = 20;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Semaphore done = new Semaphore(0);
  private final Workload workload;
  private long endedAt;

  private Saturation(Workload workload) {
    this.workload = workload;
  }

  /** Takes a case and the seconds of warm-up, and measures for half as long. */
  public static void main(String[] args) throws Exception {
    // OpenTelemetry carries a context only if there is one. Without its agent this does nothing.
    try (Scope unused =
        GlobalOpenTelemetry.getTracer("bench").spanBuilder("flow").startSpan().makeCurrent()) {
      new Saturation(CostCase.valueOf(args[0]).start()).measure(Long.parseLong(args[1]));
    }
    System.exit(0);
  }

  private void measure(long warmUpSeconds) throws Exception {
    spurts(warmUpSeconds * 1_000_000_000);
    System.out.println("measuring");
    long allocated = allocation();
    long background = SenderClock.nanos();
    double[] nanos = spurts(warmUpSeconds * 500_000_000);
    Thread.sleep(300);
    double units = (double) nanos.length * workload.units();
    System.out.printf(
        "result %s %s %s %s%n",
        units,
        Statistics.median(nanos) / workload.units(),
        (allocation() - allocated) / units,
        (SenderClock.nanos() - background) / units);
  }

  private double[] spurts(long forNanos) throws Exception {
    DoubleStream.Builder nanos = DoubleStream.builder();
    for (long end = System.nanoTime() + forNanos; System.nanoTime() - end < 0; ) {
      long startedAt = System.nanoTime();
      workload.spurt(this::ended);
      done.acquire();
      nanos.add((double) (endedAt - startedAt));
      Thread.sleep(PAUSE_MILLIS);
    }
    return nanos.build().toArray();
  }

  private void ended() {
    endedAt = System.nanoTime();
    done.release();
  }

  private long allocation() {
    return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }
}

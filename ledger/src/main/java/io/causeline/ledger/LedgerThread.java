package io.causeline.ledger;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the ledger's threads. Once it is stopped, it refuses tasks and drops timers. */
public final class LedgerThread implements Executor, DelayedTasks {
  /** Waking a thread is most of what an idle ledger costs, so a healthy one looks less often. */
  public static final long CALM_TICK_MILLIS = 400;

  private static final long TICK_MILLIS = 100;
  private static final Logger LOG = LoggerFactory.getLogger(LedgerThread.class);

  private final ScheduledThreadPoolExecutor thread;

  public LedgerThread(String name) {
    thread = new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory(name, true));
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> runReporting(task));
  }

  @Override
  public void after(long nanos, Runnable task) {
    try {
      var unused = thread.schedule(() -> runReporting(task), nanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      LOG.debug("the ledger is closing", e);
    }
  }

  /** Runs a task again and again. It returns whether all is well. */
  public void repeat(BooleanSupplier task) {
    after(0, () -> runAndRepeat(task));
  }

  public boolean isStopped() {
    return thread.isShutdown();
  }

  public void stop() {
    thread.shutdown();
    try {
      thread.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runAndRepeat(BooleanSupplier task) {
    long pauseMillis = TICK_MILLIS;
    try {
      pauseMillis = task.getAsBoolean() ? CALM_TICK_MILLIS : TICK_MILLIS;
    } finally {
      after(TimeUnit.MILLISECONDS.toNanos(pauseMillis), () -> runAndRepeat(task));
    }
  }

  /** The executor would keep a task's failure in a future that nobody reads. */
  private static void runReporting(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }
}

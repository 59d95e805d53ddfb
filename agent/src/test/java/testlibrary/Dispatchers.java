package testlibrary;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The ways in which a library that the agent does not know shares its threads among all users. */
public final class Dispatchers {
  private static final ScheduledExecutorService CLOCK = Executors.newScheduledThreadPool(1);
  private static final Timer TIMER = new Timer(true);
  private static final ExecutorService POOL = Executors.newCachedThreadPool();

  private static final Queue<Call> CALLS = new ArrayDeque<>();
  private static final Queue<Runnable> TURNS = new ArrayDeque<>();
  private static int running;
  private static boolean isTaken;

  private Dispatchers() {}

  public static void onPool(Runnable work) {
    POOL.execute(() -> work.run());
  }

  /** Hands on a task that came with its own. */
  public static void byTwoTasks(Runnable work) {
    POOL.execute(() -> POOL.execute(work));
  }

  public static void onClock(Runnable work) {
    var unused = CLOCK.schedule(() -> work.run(), 1, TimeUnit.MILLISECONDS);
  }

  public static void onTimer(Runnable work) {
    TIMER.schedule(
        new TimerTask() {
          @Override
          public void run() {
            work.run();
          }
        },
        1);
  }

  /** Runs one task at a time. Each starts the next. */
  public static synchronized void inTurn(Runnable work) {
    TURNS.add(
        () -> {
          pause();
          work.run();
          nextTurn();
        });
    if (!isTaken) {
      nextTurn();
    }
  }

  private static synchronized void nextTurn() {
    Runnable next = TURNS.poll();
    isTaken = next != null;
    if (next != null) {
      POOL.execute(next);
    }
  }

  /** Runs two calls at a time, as an HTTP client may. Whoever finds room starts any that wait. */
  public static void call(Runnable callback) {
    synchronized (CALLS) {
      CALLS.add(new Call(callback));
    }
    pause();
    promote(0);
  }

  private static void promote(int ended) {
    synchronized (CALLS) {
      for (running -= ended; running < 2 && !CALLS.isEmpty(); running++) {
        POOL.execute(CALLS.remove());
      }
    }
  }

  private static void pause() {
    try {
      Thread.sleep(3);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private record Call(Runnable callback) implements Runnable {
    @Override
    public void run() {
      pause();
      callback.run();
      promote(1);
    }
  }
}

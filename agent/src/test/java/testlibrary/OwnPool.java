package testlibrary;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/** A pool with a loop of its own, as a servlet container has. */
public final class OwnPool implements Executor {
  private final BlockingQueue<Runnable> jobs = new LinkedBlockingQueue<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isOpen = true;

  /** It returns once each thread has run a job. */
  public OwnPool(int size) throws InterruptedException {
    CountDownLatch begun = new CountDownLatch(size);
    for (int i = 0; i < size; i++) {
      Thread thread = new Thread(new Worker());
      thread.start();
      threads.add(thread);
      execute(() -> meet(begun));
    }
    begun.await();
  }

  private static void meet(CountDownLatch all) {
    all.countDown();
    try {
      all.await();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void execute(Runnable job) {
    jobs.add(job);
  }

  /** Waits for its threads. */
  public void close() throws InterruptedException {
    isOpen = false;
    threads.forEach(unused -> execute(() -> {}));
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private final class Worker implements Runnable {
    @Override
    public void run() {
      try {
        while (isOpen) {
          jobs.take().run();
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}

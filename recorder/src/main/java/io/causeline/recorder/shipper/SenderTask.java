package io.causeline.recorder.shipper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.ring.Identity;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;

/** Work for a {@link Sender} that belongs to no live node. It ends at once when that closes. */
public final class SenderTask implements Sender.Node {
  private static final long WORK_EVERY = MILLISECONDS.toNanos(50);

  /** Does what is due, and returns false when there is no more. */
  public interface Step {
    boolean take(long now) throws IOException;
  }

  private final Identity identity;
  private final Step step;
  private final Runnable atEnd;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean closing;

  public SenderTask(String name, Step step, Runnable atEnd) {
    identity = new Identity(name, 0, 0, 0, 0);
    this.step = step;
    this.atEnd = atEnd;
  }

  @Override
  public Identity identity() {
    return identity;
  }

  @Override
  public long work(long now) throws IOException {
    if (closing || !step.take(now)) {
      end();
    }
    return now + WORK_EVERY;
  }

  @Override
  public void end() {
    atEnd.run();
    ended.countDown();
  }

  @Override
  public boolean hasEnded() {
    return ended.getCount() == 0;
  }

  @Override
  public void beginClosing(long deadline) {
    closing = true;
  }

  void awaitEnd() throws InterruptedException {
    ended.await();
  }

  @Override
  public void awaitEnd(long deadline) {
    OwnThreads.await(ended, deadline);
  }
}

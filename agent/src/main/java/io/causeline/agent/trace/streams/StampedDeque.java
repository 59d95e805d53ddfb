package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.streams.HandOvers.Stamped;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the deque of a test probe or of a stream's {@code InputStream}. It holds the same
 * elements, and keeps their stamps beside them. Every other way in or out that they use calls one
 * of these methods.
 */
@SuppressWarnings("serial")
public final class StampedDeque<E> extends LinkedBlockingDeque<E> {
  private final ConcurrentLinkedQueue<Stamped> stamps = new ConcurrentLinkedQueue<>();

  public StampedDeque() {}

  public StampedDeque(int capacity) {
    super(capacity);
  }

  @Override
  public boolean offerLast(E element) {
    try {
      stamps.add(new Stamped(element));
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return super.offerLast(element);
  }

  @Override
  public @Nullable E pollFirst() {
    return taken(super.pollFirst());
  }

  @Override
  public @Nullable E pollFirst(long timeout, TimeUnit unit) throws InterruptedException {
    return taken(super.pollFirst(timeout, unit));
  }

  @Override
  public E takeFirst() throws InterruptedException {
    E element = super.takeFirst();
    taken(element);
    return element;
  }

  private @Nullable E taken(@Nullable E element) {
    try {
      for (Stamped stamp : stamps) {
        if (stamp.element == element && stamps.remove(stamp)) {
          HandOvers.take(stamp, true);
          break;
        }
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return element;
  }
}

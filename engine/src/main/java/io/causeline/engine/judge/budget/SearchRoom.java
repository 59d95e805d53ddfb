package io.causeline.engine.judge.budget;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that searches may come to take, for each key and for all in a turn. Threads share it.
 */
public final class SearchRoom {
  /** Once it is used up, each key may still take so much, so that hot keys crowd out no other. */
  private static final long ASSURED_BYTES = 64 << 10;

  private final long bytesMax;
  private final AtomicLong left = new AtomicLong(Long.MAX_VALUE);

  public SearchRoom(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  public void beginTurn(long bytes) {
    left.set(bytes);
  }

  /** Whether a key that expects to take so much must judge no further trigger. */
  public boolean isFull(long expectedBytes, boolean hasWaited) {
    // The searches that a key begins need room to grow.
    return hasWaited ? expectedBytes / 2 > bytesMax : expectedBytes > bytesMax / 2;
  }

  /** Whether other keys have left it no room for further searches. */
  public boolean isCrowded(long takenInTurn) {
    return takenInTurn > ASSURED_BYTES && left.get() <= 0;
  }

  public void take(long bytes) {
    if (bytes > 0) {
      left.addAndGet(-bytes);
    }
  }
}

package io.causeline.engine.judge.budget;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the chains of one turn may take. A chain is admitted before its size is known, and
 * thousands can get their last answers in the same turn. Threads share it, and may each overspend
 * it by one chain.
 */
public final class ChainRoom {
  /** Once it is used up, each clause may still take so much, so that one crowds out no other. */
  private static final long ASSURED_BYTES = 100_000;

  private final AtomicLong left = new AtomicLong(Long.MAX_VALUE);
  private final Map<Integer, Long> takenByCheck = new ConcurrentHashMap<>();

  public void beginTurn(long bytes) {
    left.set(bytes);
    takenByCheck.clear();
  }

  public boolean admits(int check) {
    return left.get() > 0 || takenByCheck.getOrDefault(check, 0L) < ASSURED_BYTES;
  }

  public void take(int check, long bytes) {
    left.addAndGet(-bytes);
    takenByCheck.merge(check, bytes, Long::sum);
  }
}

package io.causeline.recorder.ring;

/**
 * The slots that their threads had no stack left to fill. Each stops the ring until it is
 * abandoned. Such a thread may be unable to call any method, so it writes these fields itself,
 * under this lock.
 */
public final class UnfilledSlots {
  /** Each claim empties the list first, so only threads that overflow together share it. */
  private static final int THREADS_MAX = 1_024;

  public final long[] positions = new long[THREADS_MAX];

  /** The length of each one's payload. */
  public final int[] words = new int[THREADS_MAX];

  public int count;
}

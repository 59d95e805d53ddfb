package io.causeline.agent.trace.core;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets a dispatcher run a mailbox without a look at the thread's frames. Each step has its own
 * frame, so the run itself matters only in three rare cases, which all threads then look out for.
 * See journal/decisions/the-frameworks-own-traffic.md.
 *
 * <ul>
 *   <li>The bare thread has gained a past, which must end with the run.
 *   <li>A thread helps its pool while it waits, so that a mailbox may run inside other work.
 *   <li>A hook has failed, and may have left its frame behind.
 * </ul>
 */
public final class BareRuns {
  private static final int FOR_GOOD = 1 << 30;

  /** How many such cases there are. */
  private static final AtomicInteger HINDRANCES = new AtomicInteger();

  private BareRuns() {}

  @ForceInline
  public static boolean arePossible() {
    return HINDRANCES.get() == 0;
  }

  /** Ends a run that began while they {@link #arePossible}. */
  @ForceInline
  public static void end() {
    if (!arePossible()) {
      tidy();
    }
  }

  @DontInline
  private static void tidy() {
    Frames.withLane().startAfresh();
  }

  public static void hinder() {
    HINDRANCES.incrementAndGet();
  }

  public static void stopHindering() {
    HINDRANCES.decrementAndGet();
  }

  public static void hinderForGood() {
    if (HINDRANCES.get() < FOR_GOOD) {
      HINDRANCES.set(FOR_GOOD + FOR_GOOD / 2);
    }
  }
}

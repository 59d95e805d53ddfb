package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.wire.LossCause;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Whoever waits for a store to confirm a write that a rule names. If the JVM exits first, the write
 * may have been stored, though it has no {@code persists}.
 */
public final class OpenWrites {
  private static final Set<Object> WAITING = ConcurrentHashMap.newKeySet();

  private OpenWrites() {}

  static void begin(Object waiter) {
    WAITING.add(waiter);
  }

  static void end(Object waiter) {
    if (!WAITING.isEmpty()) {
      WAITING.remove(waiter);
    }
  }

  /** Declares a loss if any such write has no answer. For the thread that ends the JVM. */
  public static void declareAtExit() {
    if (!WAITING.isEmpty() || LateWrites.mayYetBeConfirmed()) {
      Node.recorder()
          .loss(LossCause.Kind.OUTCOME_LOST, "it exited while a write waited for its journal");
    }
  }
}

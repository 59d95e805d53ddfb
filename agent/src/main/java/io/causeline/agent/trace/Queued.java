package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/** A {@code FutureTask}, to which the weaver has added room for a pool in which it waits. */
public interface Queued {
  /** Null unless a giver with no past has queued it. */
  @Nullable Object causelineRootsPool();

  void causelineRootsPool(@Nullable Object pool);
}

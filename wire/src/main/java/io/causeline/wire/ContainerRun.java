package io.causeline.wire;

import java.time.Instant;

/**
 * One run of a container that should have an agent, as a witness has seen it.
 *
 * @param container as in an {@link Origin}
 * @param boot its machine's, or any other word if that is not known
 * @param startMillis by its machine's wall clock
 * @param endMillis by the same; {@link #RUNS} if it has not ended
 */
public record ContainerRun(String container, String boot, long startMillis, long endMillis) {
  public static final long RUNS = Long.MAX_VALUE;

  public boolean has(Origin origin) {
    long aliveAt = origin.aliveAt().toEpochMilli();
    return origin.container().equals(container) && aliveAt >= startMillis && aliveAt < endMillis;
  }

  /** That of a node which stands in for its JVM. */
  public Origin origin() {
    var seen = endMillis == RUNS ? Origin.SeenEnd.NONE : Origin.SeenEnd.CONTAINER;
    return new Origin(container, boot, Instant.ofEpochMilli(startMillis), seen);
  }
}

package io.causeline.recorder;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What is kept for one incarnation of an actor, and collected with it. */
public final class ActorState {
  /**
   * @param entityType null unless the actor is a sharded entity
   * @param id the entity's id, else the actor's name
   * @param path asked for only when a rule declares a kind by name or path
   */
  public ActorState(
      @Nullable String entityType, String id, @Nullable Class<?> type, Supplier<String> path) {}

  /** Replaces the actor's class, for runtimes that learn it only once the actor is set up. */
  public void setType(Class<?> type) {}
}

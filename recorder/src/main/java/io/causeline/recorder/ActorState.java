package io.causeline.recorder;

import io.causeline.wire.Actor;
import io.causeline.wire.Stamp;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is kept for one incarnation of an actor, and collected with it. It belongs to one recorder.
 * The actor runtime's own hand-over between threads is what publishes its fields.
 */
public final class ActorState extends Actor {
  final @Nullable String entityType;
  final String id;
  final Supplier<String> path;
  @Nullable Class<?> type;
  boolean opaque;

  /** A cache, which continuations may also fill. */
  @Nullable RoleReader reader;

  long step;
  long clock;
  long latest = Stamp.NONE;

  /** The registration that {@link #latest} and {@link #clock} belong to. */
  int generation;

  /** The registration whose writer knows this actor. Only the sender touches it. */
  private int writerGeneration;

  /**
   * Describes an actor.
   *
   * @param entityType null unless the actor is a sharded entity
   * @param id the entity's id, else the actor's name
   * @param path asked for only when a rule declares a kind by path
   */
  public ActorState(
      @Nullable String entityType, String id, @Nullable Class<?> type, Supplier<String> path) {
    this.entityType = entityType;
    this.id = id;
    this.type = type;
    this.path = path;
  }

  /** Describes an actor for which it is unknown what causes its sends: a stream's interpreter. */
  public static ActorState opaque(String id, @Nullable Class<?> type, Supplier<String> path) {
    ActorState actor = new ActorState(null, id, type, path);
    actor.opaque = true;
    return actor;
  }

  /** Replaces the actor's class, for runtimes that learn it only once the actor is set up. */
  public void setType(Class<?> type) {
    this.type = type;
    reader = null;
  }

  void useWriter(int generation) {
    if (writerGeneration != generation) {
      writerGeneration = generation;
      forgetWriter();
    }
  }
}

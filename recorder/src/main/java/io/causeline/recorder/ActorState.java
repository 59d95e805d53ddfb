package io.causeline.recorder;

import io.causeline.wire.Actor;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is kept for one incarnation of an actor, and collected with it. It belongs to one recorder.
 * The actor runtime's own hand-over between threads is what publishes its fields.
 */
public class ActorState extends Actor {
  @Nullable String entityType;
  String id = "";
  Supplier<String> path = () -> "";
  @Nullable Class<?> type;
  boolean opaque;
  @Nullable ActorState parent;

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
    describe(entityType, id, type, path);
  }

  /**
   * For a runtime that keeps its own state in the same object, which saves a cache miss a message.
   * It must describe the actor before it records anything of it.
   */
  protected ActorState() {}

  protected final void describe(
      @Nullable String entityType, String id, @Nullable Class<?> type, Supplier<String> path) {
    this.entityType = entityType;
    this.id = id;
    this.type = type;
    this.path = path;
  }

  /** Says that it is unknown what causes the actor's sends, as for a stream's interpreter. */
  protected final void makeOpaque() {
    opaque = true;
  }

  /** Replaces the actor's class, for runtimes that learn it only once the actor is set up. */
  public final void setType(Class<?> type) {
    this.type = type;
    reader = null;
  }

  /** Names the actor's parent, whose id its own name may repeat. Call it before any record. */
  public final void setParent(@Nullable ActorState parent) {
    this.parent = parent;
  }

  public final boolean hasStepped() {
    return step > 0;
  }

  Role.Nature nature() {
    if (entityType != null) {
      return Role.Nature.ENTITY;
    } else if (identity != 0) {
      return Role.Nature.PERSISTENT;
    }
    return opaque ? Role.Nature.OPAQUE : Role.Nature.PLAIN;
  }

  /** Makes the actor one with all others of this identity, from its next record on. */
  public final void makePersistent(long identity) {
    this.identity = identity;
    reader = null;
  }

  void useWriter(int generation) {
    if (writerGeneration != generation) {
      writerGeneration = generation;
      forgetWriter();
    }
  }
}

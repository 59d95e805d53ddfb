package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import org.jspecify.annotations.Nullable;

/** Reads an actor's table of children, by a way that passes no hook. */
final class Children {
  private Children() {}

  /** What the table has for a name: a child's entry, a reservation, or null. */
  static @Nullable Object entry(Object actorCell, Object name) {
    Object table = Reflect.call(actorCell, "childrenRefs");
    return Framework.isA(table.getClass(), "actor.dungeon.ChildrenContainer$EmptyChildrenContainer")
        ? null
        : Reflect.orNull(Reflect.lookUp(Reflect.call(table, "c"), name));
  }

  /** The reference in such an entry, if it has one. */
  static @Nullable Object actorOf(@Nullable Object entry) {
    return entry != null && Framework.isA(entry.getClass(), "actor.ChildRestartStats")
        ? Reflect.call(entry, "child")
        : null;
  }
}

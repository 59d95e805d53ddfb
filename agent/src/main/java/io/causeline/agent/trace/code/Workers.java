package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.fields.StoredField;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The workers of Reactor and RxJava. Each runs its own tasks in order, on a thread that it may
 * share with other workers. Its tasks hold the collection by which it cancels them.
 */
public final class Workers {
  /** For a task that belongs to no worker. */
  public static final Object NONE = new Object();

  /** For a task of the only worker that its pool has. */
  public static final Object ONLY = new Object();

  private static final ClassFacts<Function<Object, @Nullable Object>> READERS =
      ClassFacts.from(Workers::readerOf);

  private Workers() {}

  /** What stands for the worker of a task that has not begun. Null if that cannot be told. */
  public static @Nullable Object of(Object pooled) {
    Object task = LibraryTasks.unwrap(pooled);
    return READERS.get(task.getClass()).apply(task);
  }

  private static Function<Object, @Nullable Object> readerOf(Class<?> type) {
    String name = Whose.of(type) == Whose.LISTED ? type.getSimpleName() : "";
    if (name.matches("(Periodic)?SchedulerTask|ScheduledDirect(Periodic)?Task")) {
      return task -> NONE;
    } else if (name.equals("ScheduledRunnable")
        && AtomicReferenceArray.class.isAssignableFrom(type)) {
      return task -> Objects.requireNonNullElse(((AtomicReferenceArray<?>) task).get(0), ONLY);
    }
    for (Field field :
        name.endsWith("WorkerTask") ? Reflect.instanceFields(type) : List.<Field>of()) {
      if (field.getName().equals("parent") && field.trySetAccessible()) {
        return new StoredField(field)::in;
      }
    }
    return task -> null;
  }
}

package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.fields.StoredField;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells an unknown library's wrapper from its loop. A wrapper holds the application's task, and so
 * works for its giver. Any other task of a library's may take its work from anybody.
 */
public final class LibraryTasks {
  /** Whose work a task does. */
  public enum Work {
    GIVERS,
    /** Perhaps somebody else's. */
    ANYBODYS,
    /** That which was given to an executor with a queue of its own, where no hook has seen it. */
    QUEUED_UNSEEN
  }

  private static final int DEPTH_MAX = 8;
  private static final int HOLDERS_MAX = 3;

  /**
   * What a task's class shows.
   *
   * @param inner the fields that can hold another task
   * @param fixed the final fields that can hold a future
   */
  private record Layout(
      boolean isKnown, boolean isOfExecutor, List<StoredField> inner, List<StoredField> fixed) {}

  private static final ClassFacts<Layout> LAYOUTS = ClassFacts.from(LibraryTasks::layoutOf);

  // What a layout shows at one look.
  private static final int WRAPS = 1;
  private static final int OF_EXECUTOR = 2;
  private static final int SCHEDULED = 4;
  private static final ClassBits SIGNS = ClassFacts.bits(LibraryTasks::signsOf);

  private LibraryTasks() {}

  /** Call it before the task runs: a loop may hold the task that it is running. */
  public static Work workOf(Object task) {
    return workOf(task, DEPTH_MAX);
  }

  private static Work workOf(Object task, int depthLeft) {
    Layout layout = LAYOUTS.get(task.getClass());
    if (!layout.isKnown && OwnCode.isNamedBy(task.getClass())) {
      return Work.GIVERS;
    }
    Work found =
        layout.isKnown ? Work.GIVERS : layout.isOfExecutor ? Work.QUEUED_UNSEEN : Work.ANYBODYS;
    for (int at = 0; depthLeft > 0 && at < layout.inner.size(); at++) {
      Object inner = layout.inner.get(at).in(task);
      if (inner != null) {
        found = workOf(inner, depthLeft - 1);
        if (found == Work.GIVERS) {
          break;
        }
        // Tasks that hold each other must not be searched over and over.
        depthLeft /= 2;
      }
    }
    return found;
  }

  /**
   * Whether a future's callback is the JDK's or an I/O library's own, such as one that counts the
   * calls that are open. An unknown library's may keep the result for the application.
   */
  public static boolean keepsOwnBooks(@Nullable Object function) {
    Object code = function == null ? null : Authors.innermost(function);
    return code != null
        && !TaskOrigins.isProxy(code.getClass())
        && TaskOrigins.originOfTask(code) == TaskOrigins.Origin.LIBRARY;
  }

  /**
   * Whether a library's task was made with an object of the application's or a future, so that it
   * works for somebody. Any other, such as one that fills a pool of connections, is housekeeping.
   */
  public static boolean servesSomebody(Object task) {
    return servesSomebody(unwrap(task), HOLDERS_MAX);
  }

  private static boolean servesSomebody(Object held, int depthLeft) {
    Class<?> type = held.getClass();
    Whose whose = Whose.of(type);
    if (whose == Whose.OWN
        || held instanceof CompletableFuture
        || type.getName().startsWith("scala.concurrent.impl.Promise")) {
      return true;
    } else if (whose == Whose.LISTED || depthLeft == 0) {
      return false;
    }
    for (StoredField field : LAYOUTS.get(type).fixed) {
      Object inner = field.in(held);
      if (inner != null && inner != held && servesSomebody(inner, depthLeft - 1)) {
        return true;
      }
    }
    return workOf(held) == Work.GIVERS;
  }

  /** The task inside the wrappers of the JDK, the framework and Guava. */
  public static Object unwrap(Object task) {
    Object layer = task;
    for (int left = DEPTH_MAX; left > 0 && (SIGNS.of(layer) & WRAPS) != 0; left--) {
      Layout layout = LAYOUTS.get(layer.getClass());
      Object inner = null;
      for (int at = 0; inner == null && at < layout.inner.size(); at++) {
        Object held = layout.inner.get(at).in(layer);
        // A scheduled task holds itself, or the one that stands for it in the queue.
        inner = held == null || (SIGNS.of(held) & SCHEDULED) != 0 ? null : held;
      }
      if (inner == null) {
        break;
      }
      layer = inner;
    }
    return layer;
  }

  /** The task that calls the application, also inside any library's wrappers. Null if none does. */
  public static @Nullable Object ownTaskIn(Object task) {
    return ownTaskIn(task, DEPTH_MAX);
  }

  private static @Nullable Object ownTaskIn(Object task, int depthLeft) {
    if (Whose.of(task.getClass()) == Whose.OWN || Libraries.handsOverOnLoops(task.getClass())) {
      return task;
    }
    List<StoredField> fields = LAYOUTS.get(task.getClass()).inner;
    Object found = null;
    for (int at = 0; found == null && depthLeft > 0 && at < fields.size(); at++) {
      Object inner = fields.get(at).in(task);
      if (inner != null && inner != task) {
        found = ownTaskIn(inner, depthLeft - 1);
        depthLeft /= 2;
      }
    }
    return found;
  }

  /** Whether the task is this future, or has held it since it was made. */
  public static boolean wasMadeWith(Object task, Object future) {
    Object layer = task;
    for (int left = DEPTH_MAX; left > 0 && layer != null && layer != future; left--) {
      Layout layout = LAYOUTS.get(layer.getClass());
      for (StoredField field : layout.fixed) {
        if (field.in(layer) == future) {
          return true;
        }
      }
      // A library's loop may hold the job that it is running.
      layer = layout.isKnown && !layout.inner.isEmpty() ? layout.inner.get(0).in(layer) : null;
    }
    return layer == future;
  }

  public static boolean runsUnseenQueue(Object task) {
    return (SIGNS.of(task) & OF_EXECUTOR) != 0 && workOf(task) == Work.QUEUED_UNSEEN;
  }

  private static int signsOf(Class<?> type) {
    Layout layout = LAYOUTS.get(type);
    return (layout.isKnown && !layout.inner.isEmpty() ? WRAPS : 0)
        | (layout.isOfExecutor ? OF_EXECUTOR : 0)
        | (RunnableScheduledFuture.class.isAssignableFrom(type) ? SCHEDULED : 0);
  }

  private static Layout layoutOf(Class<?> type) {
    boolean isKnown = isKnown(type);
    try {
      List<Field> fields = Reflect.instanceFields(type);
      boolean isOfExecutor =
          Stream.concat(Stream.of(type), fields.stream().map(Field::getType))
              .anyMatch(held -> Executor.class.isAssignableFrom(held) && !isKnown(held));
      return new Layout(
          isKnown,
          !isKnown && isOfExecutor,
          fields.stream()
              .filter(field -> holdsTask(field) && field.trySetAccessible())
              .map(StoredField::new)
              .toList(),
          fields.stream()
              .filter(field -> Modifier.isFinal(field.getModifiers()))
              .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
              .map(StoredField::new)
              .toList());
    } catch (NoClassDefFoundError optionalDependency) {
      return new Layout(isKnown, false, List.of(), List.of());
    }
  }

  private static boolean isKnown(Class<?> type) {
    return !TaskOrigins.isApplicationsCode(type)
        || TaskOrigins.isProxy(type)
        || type.getName().startsWith(TaskOrigins.GUAVA);
  }

  /** Netty's future of a task has one field for either kind. */
  private static boolean holdsTask(Field field) {
    return isTask(field.getType())
        || (field.getName().equals("task")
            && field.getDeclaringClass().getName().equals("io.netty.util.concurrent.PromiseTask"));
  }

  /** Code that takes no argument cannot be handed somebody else's work. */
  private static boolean isTask(Class<?> type) {
    if (Runnable.class.isAssignableFrom(type) || Callable.class.isAssignableFrom(type)) {
      return !Thread.class.isAssignableFrom(type);
    } else if (!type.isInterface()) {
      return false;
    }
    List<Method> methods =
        Stream.of(type.getMethods()).filter(it -> Modifier.isAbstract(it.getModifiers())).toList();
    return methods.size() == 1 && methods.get(0).getParameterCount() == 0;
  }
}

package io.causeline.agent.trace;

import io.causeline.agent.weave.StandIns;
import io.causeline.recorder.BuiltIn;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A timer's task, wrapped so that each firing runs as a continuation. */
public final class Firing implements Runnable {
  private static final List<String> MARKERS =
      List.of("actor.SchedulerTask", "actor.Scheduler$TaskRunOnClose");

  /** The interfaces of a task that its scheduler looks for, and that a wrapper must not hide. */
  private static final ClassFacts<Optional<StandIns>> DISGUISES =
      ClassFacts.from(Firing::disguisesFor);

  private final SetUp setUp;
  private final Runnable task;

  private Firing(SetUp setUp, Runnable task) {
    this.setUp = setUp;
    this.task = task;
  }

  /** Sets the task up as a continuation of whatever the thread is doing. */
  public static Runnable wrap(Runnable task) {
    SetUp setUp = SetUp.unlessPastless(Frames.current().top(), BuiltIn.TIMER);
    return setUp == null ? task : of(setUp, task);
  }

  static Runnable of(SetUp setUp, Runnable task) {
    Firing firing = new Firing(setUp, task);
    Optional<StandIns> disguises = DISGUISES.get(task.getClass());
    return disguises.isEmpty() ? firing : (Runnable) disguises.get().make(new Disguise(firing));
  }

  @Override
  public void run() {
    Frame frame = null;
    try {
      frame = Continuation.begin(setUp);
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
    try {
      task.run();
    } finally {
      try {
        Continuation.end(frame);
      } catch (Throwable failure) {
        Node.hookFailed(failure);
      }
    }
  }

  static boolean isDisguised(Object task) {
    return task.getClass().getClassLoader() instanceof StandIns;
  }

  private record Disguise(Firing firing) implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      try {
        return method.invoke(method.getName().equals("run") ? firing : firing.task, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }
  }

  private static void collectMarkers(Class<?> type, Set<Class<?>> found) {
    if (MARKERS.contains(Framework.nameOf(type))) {
      found.add(type);
    }
    for (Class<?> implemented : type.getInterfaces()) {
      collectMarkers(implemented, found);
    }
    if (type.getSuperclass() != null) {
      collectMarkers(type.getSuperclass(), found);
    }
  }

  private static Optional<StandIns> disguisesFor(Class<?> type) {
    Set<Class<?>> found = new LinkedHashSet<>();
    collectMarkers(type, found);
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(new StandIns(found.toArray(new Class<?>[0])));
  }
}

package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A timer's task, wrapped so that each firing runs as a continuation. */
public final class Firing implements Runnable {
  private static final List<String> MARKERS =
      List.of("actor.SchedulerTask", "actor.Scheduler$TaskRunOnClose");

  /** The interfaces of a task that its scheduler looks for, and that a wrapper must not hide. */
  private static final ClassFacts<Class<?>[]> MARKERS_OF = ClassFacts.from(Firing::markersOf);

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
    Class<?>[] markers = MARKERS_OF.get(task.getClass());
    return markers.length == 0 ? firing : firing.disguisedAs(markers);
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

  private Runnable disguisedAs(Class<?>[] markers) {
    return (Runnable)
        Proxy.newProxyInstance(markers[0].getClassLoader(), markers, new Disguise(this));
  }

  static boolean isDisguised(Object task) {
    return task instanceof Proxy && Proxy.getInvocationHandler(task) instanceof Disguise;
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

  private static Class<?>[] markersOf(Class<?> type) {
    Set<Class<?>> found = new LinkedHashSet<>();
    collectMarkers(type, found);
    return found.toArray(new Class<?>[0]);
  }
}

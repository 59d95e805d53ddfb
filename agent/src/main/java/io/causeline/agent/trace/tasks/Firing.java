package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.StandIns;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.ClassBits;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A timer's task, wrapped so that each firing runs as a continuation. */
public final class Firing implements Runnable {
  private static final List<String> MARKERS =
      List.of("actor.SchedulerTask", "actor.Scheduler$TaskRunOnClose");

  /** The interfaces of a task that its scheduler looks for, and that a wrapper must not hide. */
  private static final ClassFacts<StandIns> DISGUISES =
      ClassFacts.from(type -> new StandIns(markersOf(type)));

  private static final ClassBits MARKER_COUNTS = ClassFacts.bits(type -> markersOf(type).length);

  /** Null if the task's giver had no past. */
  private final @Nullable SetUp setUp;

  private final Runnable task;
  private final @Nullable PeriodicRuns runs;

  private Firing(@Nullable SetUp setUp, Runnable task, @Nullable PeriodicRuns runs) {
    this.runs = runs;
    this.setUp = setUp;
    this.task = task;
  }

  /** Sets the task up as a continuation of whatever the thread is doing. */
  public static Runnable wrap(Runnable task) {
    SetUp setUp = SetUp.unlessPastless(BuiltIn.TIMER);
    return setUp == null ? task : of(setUp, task);
  }

  /** The same for a periodic task. */
  public static Runnable wrapPeriodic(Runnable task) {
    Frame frame = Frames.current().top();
    SetUp setUp = SetUp.unlessPastless(frame, BuiltIn.TIMER);
    return setUp == null && frame.isFrameworks()
        ? task
        : new Firing(setUp, task, new PeriodicRuns()).disguised();
  }

  static Runnable of(SetUp setUp, Runnable task) {
    return new Firing(setUp, task, null).disguised();
  }

  @Override
  public String toString() {
    return task.toString();
  }

  private Runnable disguised() {
    return MARKER_COUNTS.of(task) == 0
        ? this
        : (Runnable) DISGUISES.get(task.getClass()).make(new Disguise(this));
  }

  @Override
  public void run() {
    Frame frame = null;
    try {
      frame = begin();
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    try {
      task.run();
    } finally {
      try {
        end(frame);
      } catch (Throwable failure) {
        Frames.hookFailed(failure);
      }
    }
  }

  private @Nullable Frame begin() {
    Frame frame = null;
    if (setUp != null) {
      frame = Continuation.beginTask(setUp, task);
    } else if (!Frames.current().top().hasOwnPast() || Frames.current().top().isFrameworks()) {
      // The scheduler goes on to set up the next run, which this one must not cause. With no delay,
      // the first run can take place inside the scheduler's own frame.
      frame = Frame.beginRoot(Thread.currentThread().getName());
      if (frame.stack.oneThread != null) {
        frame.stack.oneThread.begin(frame);
      }
    }
    if (runs != null) {
      runs.begin();
    }
    return frame;
  }

  private void end(@Nullable Frame frame) {
    try {
      if (runs != null) {
        runs.end();
      }
    } finally {
      Continuation.end(frame);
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

  private static Class<?>[] markersOf(Class<?> type) {
    Set<Class<?>> found = new LinkedHashSet<>();
    collectMarkers(type, found);
    return found.toArray(new Class<?>[0]);
  }
}

package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Ticks;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.code.OwnCode;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.code.Whose;
import io.causeline.recorder.BuiltIn;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A thread that the application starts is a task, and joining a thread is a wait. */
public final class Threads {
  /** A thread begins its task only when it first needs a frame, but its time runs from here. */
  private record Started(SetUp setUp, int tick, @Nullable Object task) {}

  /** The platform's code that starts threads for one process or stream, and has no pool. */
  private static final List<String> FOR_THEIR_CALLERS =
      List.of("scala.sys.process.", "java.util.stream.");

  private Threads() {}

  /** Notes that the running code is about to start a thread. */
  public static void start(Thread thread) {
    JvmHooks.start(thread);
    Frame frame = Frames.current().top();
    Class<?> starter =
        frame.isRecorded() && thread.getState() == Thread.State.NEW ? starter() : null;
    if (starter != null) {
      SetUp setUp = SetUp.unlessPastless(frame, BuiltIn.TASK);
      Waits.made(thread);
      if (setUp != null) {
        // A library's thread may work for everybody, so it is in doubt at once, as a long task is.
        int tick = OwnCode.includes(starter) ? Ticks.now() : Ticks.longAgo();
        Outcomes.noted(thread).causelineNote(new Started(setUp, tick, null));
      }
    }
  }

  /** Notes that an executor has made a thread for one task of the running code's. */
  public static void give(Thread thread, Object task, @Nullable SetUp setUp) {
    if (setUp != null) {
      Outcomes.noted(thread).causelineNote(new Started(setUp, Ticks.now(), task));
    }
  }

  /** Enters the running thread's task, if it has one. That lasts for as long as the thread. */
  public static void begin() {
    Thread thread = Thread.currentThread();
    if (Outcomes.get(thread) instanceof Started started) {
      Outcomes.noted(thread).causelineNote(null);
      Frame frame =
          started.task == null
              ? Continuation.begin(started.setUp)
              : Continuation.beginTask(started.setUp, started.task);
      frame.continuation.beganIn(started.tick);
    }
    JvmHooks.begin();
  }

  /** Notes that the code which is making an actor system is the application's own. */
  public static void noteSystemsMaker() {
    Callers.first(type -> !Libraries.isListed(type.getName())).ifPresent(OwnCode::add);
  }

  /** Null for a known pool, whose thread is no task of whoever happened to need it first. */
  private static @Nullable Class<?> starter() {
    return Callers.walk(frames -> frames.filter(frame -> !isPartOfStarting(frame)).findFirst())
        .<Class<?>>map(StackFrame::getDeclaringClass)
        .flatMap(
            type ->
                Framework.startsWithAny(type.getName(), FOR_THEIR_CALLERS)
                    ? Callers.first(caller -> Whose.of(caller) != Whose.LISTED)
                    : Optional.of(type))
        .filter(TaskOrigins::isApplicationsCode)
        .filter(type -> !Libraries.hasFibers(type.getName()))
        .orElse(null);
  }

  private static boolean isPartOfStarting(StackFrame frame) {
    String name = frame.getClassName();
    return name.startsWith("java.lang.Thread")
        || frame.getDeclaringClass() == Threads.class
        || name.startsWith("io.causeline.agent.hooks.")
        || (Thread.class.isAssignableFrom(frame.getDeclaringClass())
            && frame.getMethodName().equals("start"));
  }
}

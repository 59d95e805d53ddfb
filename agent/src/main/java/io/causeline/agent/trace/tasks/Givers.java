package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.code.LibraryTasks;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An unknown library may keep tasks in a queue of its own. Whoever happens to be in that library
 * when there is room then gives them to a pool, and is not who has asked for them.
 */
public final class Givers {
  /** The turn in which each of an unknown library's tasks was made, unless its thread was idle. */
  private static final IdentityTable<Long> MAKERS = new IdentityTable<>();

  /** Whether {@link #made} is called for a class's objects. It is not for a lambda's. */
  private static final ClassFacts<AtomicBoolean> IS_SEEN_MADE =
      ClassFacts.from(type -> new AtomicBoolean());

  private Givers() {}

  /** Only woven code calls this, from a task's constructor. */
  public static void made(Object task) {
    try {
      if (Whose.of(task.getClass()) != Whose.UNKNOWN) {
        return;
      }
      AtomicBoolean isSeen = IS_SEEN_MADE.get(task.getClass());
      if (!isSeen.get()) {
        isSeen.set(true);
      }
      if (!Frames.isThreadIdle()) {
        Long turn = Lane.currentMaker();
        MAKERS.update(task, none -> turn);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  /** Whether the running code may be giving this task for somebody else. */
  static boolean mayBeAnothers(Object given) {
    Object task = LibraryTasks.unwrap(given);
    boolean isSeenMade = IS_SEEN_MADE.get(task.getClass()).get();
    if (!isSeenMade && !Frames.withLane().mayBeInTask()) {
      return false;
    }
    Frame frame = Frames.current().top();
    Object running = librarysTaskIn(frame);
    if (!frame.isRecorded() || (running != null && LibraryTasks.wasMadeWith(running, task))) {
      return false;
    }
    boolean isAnothers = isSeenMade && !isMadeIn(frame, task);
    return (isAnothers || running != null)
        && LibraryTasks.servesSomebody(task)
        && ((isAnothers && !isGivenByOwnCode()) || (running != null && isAllUnknownCode()));
  }

  /** The unknown library's task that the frame runs, unless that may be a root's loop. */
  private static @Nullable Object librarysTaskIn(Frame frame) {
    Object given = frame.continuation.task;
    Object outer = given == null && frame.isBareThread() ? frame.stack.rootsTask : given;
    Object task = outer == null ? null : LibraryTasks.unwrap(outer);
    return task != null
            && Whose.of(task.getClass()) == Whose.UNKNOWN
            && (given != null || LibraryTasks.workOf(task) == LibraryTasks.Work.GIVERS)
        ? task
        : null;
  }

  private static boolean isMadeIn(Frame frame, Object task) {
    Long maker = MAKERS.get(task);
    return maker == null
        ? !frame.hasPast()
        : maker == frame.maker() || frame.continuation.isSetUpIn(maker);
  }

  private static boolean isGivenByOwnCode() {
    return Callers.first(type -> Whose.of(type) != Whose.LISTED)
        .filter(type -> Whose.of(type) == Whose.OWN)
        .isPresent();
  }

  /** Whether no code has called the library that is known to act for the running task's giver. */
  private static boolean isAllUnknownCode() {
    return Callers.first(
            type -> Whose.of(type) == Whose.OWN || Libraries.runsApplicationsWork(type.getName()))
        .isEmpty();
  }
}

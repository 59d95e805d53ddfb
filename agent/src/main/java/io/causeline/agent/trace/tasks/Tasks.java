package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Adapter;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.code.LibraryTasks;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.code.TaskOrigins.Origin;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.BareRuns;
import io.causeline.agent.trace.core.Callback;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Frames.Employer;
import io.causeline.agent.trace.core.JvmHooks;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that the application gives to an executor. The JDK's pools show their tasks to their users,
 * so these are never wrapped: the set-up waits in the task, or else in a table.
 */
public final class Tasks {

  /** In place of a maker, for a mailbox in a dispatcher's own pool. */
  private static final long OF_A_DISPATCHER = -2;

  /** What {@link #beginForked} gives for one of the {@link BareRuns}. */
  private static final Object BARE_RUN = new Object();

  /** In place of a set-up, for a task that was forked by a giver with no past. */
  private static final Object BY_A_ROOT = new Object();

  private Tasks() {}

  /** For an executor that hides its tasks, which can therefore be wrapped. */
  public static Runnable wrap(Runnable task) {
    SetUp setUp = setUp(task);
    return setUp == null ? task : Firing.of(setUp, task);
  }

  /** Notes that a task is given to a thread pool. */
  @DontInline
  public static void give(Object pool, Object task) {
    if (!TaskOrigins.isLibrarys(task)) {
      giveOther(pool, task);
    }
  }

  @DontInline
  private static void giveOther(Object pool, Object task) {
    SetUp setUp = setUpOther(task);
    if (setUp == null) {
      // Noted too, to tell it from a task that reaches the pool's queue unseen.
      if (TaskOrigins.isApplications(task) && !(task instanceof ScheduledFuture)) {
        QueuedRuns.add(pool, task, null);
      }
    } else if (task instanceof FutureTask<?> future) {
      Outcomes.noted(future).causelineSwap(null, setUp);
    } else {
      QueuedRuns.add(pool, task, setUp);
    }
  }

  /** Notes that a thread pool has refused a task. */
  public static void refuse(Object pool, Object task) {
    // A future keeps its own giver.
    if (TaskOrigins.isApplications(task) && !(Outcomes.get(task) instanceof SetUp)) {
      QueuedRuns.refuse(pool, task);
    }
  }

  /** Notes that a task has left a pool's queue, and may come back from anyone. */
  public static void discard(Object pool, Object task) {
    if (task instanceof FutureTask<?> future && Outcomes.get(future) instanceof SetUp setUp) {
      if (!Outcomes.isDone(future)) {
        Outcomes.noted(future).causelineSwap(setUp, SetUp.unknownUntilItRuns());
      }
    } else if (TaskOrigins.isApplications(task)) {
      QueuedRuns.discard(pool, task);
    }
  }

  /** Takes a task's set-up, because a pool runs it or will never run it. */
  public static @Nullable SetUp takeBack(Object pool, Object task) {
    if (task instanceof FutureTask<?> future) {
      Object note = Outcomes.get(future);
      if (note != null || Outcomes.isDone(future) || task instanceof ScheduledFuture) {
        // It may be a root's that was cancelled, or that another has given too.
        RootTasks.take(pool, task);
        return note instanceof SetUp setUp ? setUp : null;
      }
    }
    return TaskOrigins.isApplications(task) ? QueuedRuns.take(pool, task) : null;
  }

  /** Begins a thread pool's next task, which lasts until {@link #awaitPooled}. */
  public static void beginPooled(Object pool, Object task) {
    if (TaskOrigins.originOfTask(task) == Origin.MAILBOX) {
      // An actor's steps are no tasks.
      Frames.withLane().followsCallback = false;
    } else {
      beginPooledTask(pool, task);
    }
  }

  @DontInline
  private static void beginPooledTask(Object pool, Object task) {
    SetUp setUp = takeBack(pool, task);
    Frames stack = Frames.withLane();
    if (stack.employer == null) {
      stack.employer = new Employer(PoolEnds.isApplications(pool), OneThread.of(pool));
    }
    stack.followsCallback =
        setUp == null
            && stack.employer.isApplications()
            && (task instanceof Callback || task instanceof AsynchronousCompletionTask);
    OneThread tasks = stack.employer.tasks();
    OneThread executor =
        tasks != null && tasks.isAlone((ThreadPoolExecutor) pool) ? tasks.queueOf(task) : null;
    if (setUp == null) {
      stack.rootsTask = task;
    }
    beginInTurn(stack, executor, setUp, task);
  }

  /** Begins a pool's task, after the earlier ones if its executor has one thread. */
  private static void beginInTurn(
      Frames stack, @Nullable OneThread executor, @Nullable SetUp setUp, Object task) {
    stack.oneThread = executor;
    if (setUp != null) {
      Continuation.beginTask(setUp, task);
    } else if (executor != null) {
      executor.begin(Frames.current().top());
    }
  }

  /** Begins the next task of a dispatcher's pool that is not the JDK's. It has its own set-up. */
  public static void beginDispatched(Object pool, Object task) {
    Frames stack = Frames.withLane();
    if (stack.employer == null) {
      stack.employer = new Employer(false, OneThread.of(pool));
    }
    OneThread tasks = stack.employer.tasks();
    if (tasks != null && TaskOrigins.originOfTask(task) != Origin.MAILBOX) {
      beginInTurn(stack, tasks, null, task);
    }
  }

  /** Ends whatever the pool's thread was running. The pool accounts for the task that it takes. */
  @DontInline
  public static Frames awaitPooled() {
    Frames stack = Frames.current();
    stack.startAfresh();
    if (stack.rootsTask != null) {
      stack.rootsTask = null;
    }
    stack.accounting++;
    return stack;
  }

  /** Notes that a task is given to a fork-join pool, or with null to the thread's own. */
  @ForceInline
  public static void fork(@Nullable Object pool, Object task) {
    if (!isForkedByALibrary(task)) {
      forkAnew(pool, task);
    }
  }

  @ForceInline
  private static boolean isForkedByALibrary(Object task) {
    return task instanceof Noted noted && noted.causelineMaker() <= Outcomes.BY_A_LIBRARY;
  }

  @DontInline
  private static void forkAnew(@Nullable Object pool, Object task) {
    Origin origin = TaskOrigins.originOfTask(task);
    Object given = origin == Origin.ADAPTER ? ((Adapter) task).causelineAdapted() : task;
    if (TaskOrigins.isApplications(given)) {
      Waits.made(task);
      SetUp setUp = orUnknown(SetUp.unlessPastless(BuiltIn.TASK), given);
      Outcomes.noted(task).causelineNote(setUp == null ? BY_A_ROOT : setUp);
    } else if (task instanceof Noted noted) {
      boolean dispatched =
          origin == Origin.MAILBOX && pool != null && Framework.owns(pool.getClass());
      noted.causelineMadeBy(dispatched ? OF_A_DISPATCHER : Outcomes.BY_A_LIBRARY);
    }
  }

  /**
   * Begins a fork-join task. One that was never forked, as after {@code invoke}, is part of
   * whatever its thread is doing. Any other is not, even if a thread that waits runs it.
   */
  @ForceInline
  public static @Nullable Object beginForked(Object task) {
    return task instanceof Noted noted
            && noted.causelineMaker() == OF_A_DISPATCHER
            && BareRuns.arePossible()
        ? BARE_RUN
        : beginInFrames(task);
  }

  @DontInline
  private static @Nullable Object beginInFrames(Object task) {
    Frames stack = Frames.listed();
    return stack != null
            && stack.ofWorker
            && stack.employer == null
            && Outcomes.get(task) == null
            && stack.beginOutermostTask()
        ? stack
        : beginAnyForked(task);
  }

  @DontInline
  private static @Nullable Object beginAnyForked(Object task) {
    Object note = Outcomes.get(task);
    boolean given = note instanceof SetUp || note == BY_A_ROOT;
    if (given && !(task instanceof ScheduledFuture)) {
      Outcomes.noted(task).causelineSwap(note, null);
    }
    Frames stack = Frames.withLane();
    OneThread only = stack.ofWorker && stack.employer != null ? stack.employer.tasks() : null;
    if (only != null && Frames.current().beginOutermostTask()) {
      beginInTurn(stack, only.queueOf(task), note instanceof SetUp setUp ? setUp : null, task);
      return stack;
    } else if (note instanceof SetUp setUp) {
      return Continuation.beginTask(setUp, task);
    } else if (stack.ofWorker && Frames.current().beginOutermostTask()) {
      return stack;
    }
    Thread thread = Thread.currentThread();
    return given || isForkedByALibrary(task) ? Frame.beginRoot(thread.getName()) : null;
  }

  /** Takes what {@link #beginForked} gave. */
  @ForceInline
  public static void endForked(@Nullable Object begun) {
    if (begun == BARE_RUN) {
      BareRuns.end();
    } else {
      endInFrames(begun);
    }
  }

  /** Takes the task's frame, or the stack of a bare thread. */
  @DontInline
  private static void endInFrames(@Nullable Object begun) {
    if (begun instanceof Frames stack) {
      stack.startAfresh();
    } else {
      Continuation.end((Frame) begun);
    }
  }

  /** Notes that the running code completes a task, or one of the parts that it waits for. */
  @DontInline
  public static void complete(Object task, @Nullable Object result) {
    if (Frames.isThreadIdle() || !Frames.current().top().hasPast()) {
      Object note = Outcomes.get(task);
      if (!(note instanceof Completion) && Outcomes.needsNote(task)) {
        Outcomes.noted(task).causelineSwap(note, Outcomes.NO_PAST);
      }
      return;
    }
    Frame frame = Frames.current().top();
    // A task that was cancelled may still run to its end, which nobody then waits for.
    if (!(task instanceof Future<?> future && Outcomes.isDone(future))) {
      frame.continuation.beforeCompleting(task);
      add(Outcomes.noted(task), Completion.send(frame, result));
    }
  }

  /** Notes that the running code cancels a task. Nobody else looks at a listed library's own. */
  public static void cancel(Future<?> task) {
    if (!Frames.isThreadIdle()
        && Whose.of(LibraryTasks.unwrap(task).getClass()) != Whose.LISTED
        && !Outcomes.isDone(task)
        && Frames.current().top().hasPast()) {
      if (Outcomes.noted(task).causelineMaker() == 0) {
        // A task that was never given to a pool has no maker yet, and reads would pass it over.
        Waits.made(task);
      }
      Outcomes.cancel(task, Completion.send(Frames.current().top(), null));
    }
  }

  /** Notes the end of the running thread, for whoever joins it. */
  public static void endThread() {
    try {
      Thread thread = Thread.currentThread();
      TaskLoop.endThread();
      complete(thread, null);
      if (!thread.isDaemon() && Outcomes.get(thread) instanceof Completion sends) {
        JvmHooks.noteEnd(sends);
      }
    } finally {
      Frames.unlist();
    }
  }

  /** Notes that the running code offers a result, of which only the first counts. */
  public static void completeFirst(Object holder) {
    Completion own = Completion.send(Frames.current().top(), null);
    Noted noted = Outcomes.noted(holder);
    if (!noted.causelineSwap(null, own)) {
      noted.causelineNote(Outcomes.against(noted.causelineOutcome(), own));
    }
  }

  /** Notes one more send that a task's result comes after. */
  @DontInline
  private static void add(Noted task, Completion completion) {
    while (true) {
      Object old = task.causelineOutcome();
      Completion earlier = old instanceof Completion sends ? sends : null;
      if ((earlier != null && earlier.hasPast() && earlier.record == completion.record)
          || task.causelineSwap(old, Completion.both(completion, earlier))) {
        return;
      }
    }
  }

  /** Null if the task is a library's own, or its giver has no past. */
  public static @Nullable SetUp setUp(Object task) {
    return TaskOrigins.isLibrarys(task) ? null : setUpOther(task);
  }

  @DontInline
  private static @Nullable SetUp setUpOther(Object task) {
    boolean mayHavePast = !Frames.isThreadIdle() && TaskOrigins.isApplications(task);
    return orUnknown(mayHavePast ? SetUp.unlessPastless(BuiltIn.TASK) : null, task);
  }

  /** A root that wakes a library's executor is not the only one whose tasks that will run. */
  private static @Nullable SetUp orUnknown(@Nullable SetUp given, Object task) {
    boolean isUnknown =
        (given == null && LibraryTasks.runsUnseenQueue(task)) || Givers.mayBeAnothers(task);
    return isUnknown ? SetUp.unknown() : given;
  }

  /** Whether the task is of a class that the application may look for, and no wrapper. */
  static boolean isApplicationsOwn(Object task) {
    return TaskOrigins.originOfTask(task) == Origin.APPLICATION && !Firing.isDisguised(task);
  }
}

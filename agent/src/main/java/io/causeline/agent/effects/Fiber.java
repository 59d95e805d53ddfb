package io.causeline.agent.effects;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.code.LibraryTasks;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.tasks.Tasks;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A fiber of an effect library. Each of its runs is a continuation: the run before has set it up,
 * and it receives the completion of whoever has woken it.
 */
public final class Fiber {
  private static final ThreadLocal<@Nullable Run> RUNNING = new ThreadLocal<>();

  private final SetUp start = SetUp.callback();

  /** Null before the first. The library lets only one run at a time use it. */
  private @Nullable Run latest;

  /** The past of whoever has scheduled the next run, if that was not the fiber itself. */
  volatile @Nullable Completion wokenBy;

  volatile @Nullable Completion cancelledBy;

  /** Whether another has cancelled or interrupted it. */
  volatile boolean isInterrupted;

  /** Its past when it counted itself among the parts of a parallel loop that have ended. */
  volatile @Nullable Completion counted;

  /** Whether it is one side of a {@code zipWithPar}. */
  volatile boolean isSide;

  /** Such a side of its own, which has given its result and has yet to end. */
  @Nullable Fiber awaitedSide;

  /** Its past at its end. */
  volatile @Nullable Completion end;

  /** Whether it is about to wait for a count, whose last member alone will wake it. */
  volatile boolean awaitsCount;

  final Deeds deeds;

  /** Whether it is ending a supervisor that cancels its fibers, and does not wait for them. */
  boolean cancelsSupervised;

  /** Whether its own work is over, and it only interrupts its children. */
  boolean isEnding;

  /** Whether it reads a promise only to see who has completed that before it could. */
  private boolean hasLost;

  /** The scope that it has last changed, unless it has closed that. */
  @Nullable Group lastScope;

  /** A child whose end it is waiting for only by an accident of timing. */
  @Nullable Fiber quickChild;

  /** Its own children, if it has had any. It cannot end before they have. */
  private @Nullable Group children;

  /** Its parent's children. */
  private volatile @Nullable Group siblings;

  /** One stretch of a fiber on a thread. */
  public static final class Run {
    private final Fiber fiber;
    private final @Nullable Run outer;
    private Frame frame;

    /** Sets the next run up. That can begin on another thread before this one has returned. */
    private volatile @Nullable SetUp soFar;

    /** Whether the next run may have begun, so that this one must leave the deeds alone. */
    private boolean hasLetGo;

    private Run(Fiber fiber, @Nullable Run outer, Frame frame) {
      this.fiber = fiber;
      this.outer = outer;
      this.frame = frame;
    }
  }

  private Fiber(Deeds deeds) {
    this.deeds = deeds;
  }

  /** Notes a new fiber, which is a task of the running code. */
  static void make(Holder fiber, Deeds deeds) {
    fiber.causelineHold(new Fiber(deeds));
  }

  /**
   * What a library's pool is to run for a task of the application's that is no fiber, or else null.
   * Such a pool shows its tasks to nobody, so they can be wrapped.
   */
  static @Nullable Runnable wrapPlain(@Nullable Object given) {
    return !(given instanceof Holder)
            && given instanceof Runnable task
            && Whose.of(LibraryTasks.unwrap(task).getClass()) != Whose.LISTED
        ? Tasks.wrap(task)
        : null;
  }

  static Fiber of(Holder fiber) {
    return (Fiber) Objects.requireNonNull(fiber.causelineHeld());
  }

  /** The innermost that the thread is running. */
  static @Nullable Fiber running() {
    Run run = RUNNING.get();
    return run == null ? null : run.fiber;
  }

  static void noteLost(boolean hasLost) {
    Fiber fiber = running();
    if (fiber != null) {
      fiber.hasLost = hasLost;
    }
  }

  static boolean hasLost() {
    Fiber fiber = running();
    return fiber != null && fiber.hasLost;
  }

  /** Enters a run, which lasts until {@link #leave}. */
  Run enter() {
    SetUp setUp = latest == null ? start : latest.soFar;
    Completion woken = wokenBy;
    if (woken != null) {
      wokenBy = null;
    }
    Frame frame = Continuation.begin(setUp == null ? SetUp.unknown() : setUp, woken, null, null);
    frame.continuation.witness = deeds;
    if (woken != null && latest != null && (setUp == null || !setUp.includesAll(woken))) {
      deeds.afterWait();
    }
    Run run = new Run(this, RUNNING.get(), frame);
    latest = run;
    RUNNING.set(run);
    return run;
  }

  static void leave(@Nullable Run run) {
    if (run == null) {
      return;
    }
    try {
      RUNNING.set(run.outer);
      save(run);
    } finally {
      Continuation.end(run.frame);
    }
  }

  /** Notes that it is this child's parent from now on. Only its own runs call this. */
  void adopt(Fiber child) {
    Group own = children == null ? new Group() : children;
    children = own;
    child.siblings = own;
    deeds.adopt(child.deeds);
    if (child.end != null) {
      own.add(child, child.deeds.saved());
    }
  }

  /** Notes that it ends, in its last run. */
  void finish() {
    // Its observers run next, and may read other fibers' exits.
    isEnding = false;
    joinChildren();
    // A join that was put off is made here, and may add to the deeds.
    Completion whole = Results.ownPast();
    Completion done = deeds.end();
    end = whole;
    Group others = siblings;
    if (others != null) {
      siblings = null;
      others.add(this, done);
    }
  }

  /**
   * Notes that another's interruption has ended it, and that it is about to say so. Whoever hears
   * that learns nothing of its waits, since it would have been interrupted in any of them.
   */
  void endAsInterrupted() {
    Run run = RUNNING.get();
    if (!isInterrupted || run == null || run.fiber != this || Frames.current().top() != run.frame) {
      return;
    }
    isInterrupted = false;
    joinChildren();
    // As in finish().
    var unused = Results.ownPast();
    Completion past = Completion.both(cancelledBy, deeds.inAll());
    Continuation.end(run.frame);
    run.frame = Continuation.begin(start, past, null, null);
    run.frame.continuation.witness = deeds;
  }

  private void joinChildren() {
    if (children != null) {
      children.join();
      children = null;
    }
  }

  /** Whether it takes only another's deeds, which a {@link Group} has, when it finds that ended. */
  boolean overlooks(Fiber ended) {
    return isEnding || quickChild == ended;
  }

  /** Notes that the running fiber has got a result without having been suspended. */
  static void goOn() {
    Fiber fiber = running();
    if (fiber != null && fiber.awaitsCount) {
      fiber.awaitsCount = false;
      Results.take(Completion.UNKNOWN);
    }
  }

  /** Notes that the running code, which is not this fiber, has scheduled its next run. */
  void wake() {
    Completion waker = Results.ownPast();
    wokenBy = awaitsCount ? Completion.both(Completion.unknownNow(), waker) : waker;
    awaitsCount = false;
  }

  /** Notes that another thread may take it up from now on. False unless it is running here. */
  boolean letGo() {
    Run run = RUNNING.get();
    boolean isHere = run != null && run.fiber == this;
    if (run != null && isHere) {
      run.hasLetGo = false;
      save(run);
      run.hasLetGo = true;
    }
    return isHere;
  }

  private static void save(Run run) {
    if (Frames.current().top() == run.frame) {
      if (!run.hasLetGo) {
        var unused = run.fiber.deeds.soFar();
      }
      run.soFar = SetUp.callback();
    }
  }

  /** Notes that the running code has taken work from a queue, which anybody may have put there. */
  static void takeUnseen() {
    workFor(SetUp.unknown(), true);
  }

  /**
   * Makes the running fiber go on as a task of somebody else's, as a pool's thread does.
   *
   * @param isInSequence whether that comes after all that the fiber has done so far
   */
  static void workFor(SetUp giver, boolean isInSequence) {
    Run run = RUNNING.get();
    Frame frame = Frames.current().top();
    if (run == null || run.frame != frame) {
      Results.take(Completion.UNKNOWN);
      return;
    }
    Deeds deeds = run.fiber.deeds;
    Deeds.waitAs(Deeds.Waiter.FIBER, frame, deeds::beforeWait);
    Completion past = isInSequence ? frame.pastSoFar() : null;
    Continuation.end(frame);
    run.frame = Continuation.begin(giver);
    if (past != null) {
      Waits.follow(run.frame, past);
    }
    run.frame.continuation.witness = deeds;
  }
}

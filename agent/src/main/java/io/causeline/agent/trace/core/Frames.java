package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.LossCause;
import io.causeline.wire.Stamp;
import java.util.Arrays;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A thread's stack of frames. Hooks nest, as when a reply runs a callback inside the replier's
 * step. Frames are reused, so the stack allocates only when it grows.
 *
 * <p>Under G1, each store of a reference in an old object costs a memory fence. So the top is a
 * number, and the frames are replaced now and then, which keeps them young.
 */
public final class Frames extends PersistenceLane {
  private static final ThreadLocal<@Nullable Frames> CURRENT = new ThreadLocal<>();

  /** The quickest way to a thread's stack. Of threads that share a place, the first has it. */
  private static final @Nullable Frames[] BY_THREAD = new Frames[4096];

  private static final int TURNS_AT_ONCE = 1 << 16;
  private static final AtomicLong TURNS = new AtomicLong();
  private static final int USES_WHILE_YOUNG = 1024;
  private static final int TRY_AGAIN_AFTER = 60;
  private static final int TAKEN_KEPT = 16;

  public final boolean ofWorker = Thread.currentThread() instanceof ForkJoinWorkerThread;

  /** Whether the thread is one of a dispatcher's own pool, which has {@link BareRuns}. */
  public final boolean ofDispatcher =
      Thread.currentThread() instanceof ForkJoinWorkerThread worker
          && Framework.owns(worker.getPool().getClass());

  /** How many of the thread's calls account for what leaves a queue; see {@code Discards}. */
  public int accounting;

  /** The event or envelope of a journal's query that the thread has looked at last. */
  public @Nullable Object lookedAt;

  private Frame[] frames = {new Frame(this, 0)};

  /** 1 if the bare thread's frame may have a past, a turn or a set-up; otherwise 0. */
  private int bareUses;

  /** Whether that frame hinders {@link BareRuns}. */
  private boolean hinders;

  /** Takes a stamp that is read at once. */
  public OwnCarrier scratch = new OwnCarrier();

  /** What the pool has done whose tasks the thread runs, if it is the application's. */
  public Pools.@Nullable Work pool;

  /**
   * Whether its pool's task is one callback, after which the application's {@code afterExecute} may
   * run.
   */
  public boolean followsCallback;

  /** Null unless the task that it runs is one of an executor that has no other thread. */
  public @Nullable OneThread oneThread;

  /** The task that it runs for a thread pool, if that has no set-up. */
  public @Nullable Object rootsTask;

  /** Null unless an unknown library has run a task on it; see {@code TaskLoop}. */
  public @Nullable Object loops;

  /** Null unless it is a thread pool's, and has run a task. */
  public @Nullable Employer employer;

  /** Whether the agent itself is asking if a future is done; see {@code Looks}. */
  public boolean isLooking;

  /** False if none of its frames has had {@link Doubts} to settle since its task began. */
  public boolean hasDoubted;

  /** The one that holds, if any. */
  @Nullable Standstill standstill;

  private @Nullable Completion pastless;
  private @Nullable Standstill withoutVisits;
  private int uses;
  private long lastTurn;
  private boolean inTask;

  /** The turn, record and tick of some sends that were taken lately. */
  private long @Nullable [] taken;

  /**
   * What a thread keeps about the one thread pool that it works for, to spare each task two
   * look-ups.
   *
   * @param tasks null unless the pool orders its tasks while it has one thread
   */
  public record Employer(boolean isApplications, @Nullable OneThread tasks) {}

  private Frames() {}

  @ForceInline
  public static Frames current() {
    Frames own = withLane();
    if (own.state != 0) {
      own.buildFrames();
    }
    return own;
  }

  /** The thread's stack, without those frames that its lane stands for. */
  @DontInline // One copy of this serves all the hooks that a thread runs after it wakes.
  public static Frames withLane() {
    long id = Direct.threadId();
    Frames found = BY_THREAD[placeOf(id)];
    return found != null && found.idUnlessStill == id ? found : leaveStandstill();
  }

  @DontInline
  private static Frames leaveStandstill() {
    Frames own = listed();
    if (own == null) {
      return find();
    }
    own.mayChange();
    return own;
  }

  /** Call it before the thread's past, or the frame on top, may change. */
  @ForceInline
  void mayChange() {
    Standstill held = standstill;
    if (held != null) {
      held.heldBy = 0;
      standstill = null;
      idUnlessStill = threadId;
    }
  }

  Standstill hold(Standstill now) {
    // Only a stack that is listed is found quickly enough.
    if (listed() == this) {
      now.heldBy = threadId;
      idUnlessStill = 0;
      standstill = now;
    }
    return now;
  }

  /** The standstill of this thread whenever its writes leave no visit. */
  Standstill withoutVisits() {
    if (withoutVisits == null) {
      withoutVisits = new Standstill(null);
    }
    return withoutVisits;
  }

  /** The same, if it is in {@link #BY_THREAD}; otherwise null. */
  @ForceInline
  public static @Nullable Frames listed() {
    long id = Direct.threadId();
    Frames found = BY_THREAD[placeOf(id)];
    return found != null && found.threadId == id ? found : null;
  }

  @ForceInline
  private static int placeOf(long threadId) {
    return (int) threadId & (BY_THREAD.length - 1);
  }

  @DontInline
  private static Frames find() {
    Thread thread = Thread.currentThread();
    // The common pool clears its workers' thread-locals.
    Holder worker =
        thread instanceof ForkJoinWorkerThread && thread instanceof Holder it ? it : null;
    Frames own = worker == null ? CURRENT.get() : (Frames) worker.causelineHeld();
    return own == null ? begin(thread, worker) : own;
  }

  @DontInline
  private static Frames begin(Thread thread, @Nullable Holder worker) {
    Frames own = new Frames();
    // Nothing says when a virtual thread ends.
    if (Direct.ON
        && BY_THREAD[placeOf(own.threadId)] == null
        && !thread.getClass().getName().endsWith("VirtualThread")) {
      BY_THREAD[placeOf(own.threadId)] = own;
    }
    if (worker != null) {
      worker.causelineHold(own);
    } else {
      CURRENT.set(own);
      Threads.begin();
    }
    return own;
  }

  /** Lets go of the stack of the running thread, which is ending. */
  public static void unlist() {
    if (Thread.currentThread() instanceof ForkJoinWorkerThread) {
      withLane().stopHindering();
    }
    if (listed() != null) {
      // A stack that is not listed has no standstill.
      withLane().mayChange();
      BY_THREAD[placeOf(Direct.threadId())] = null;
    }
  }

  /** Called in place of whatever a hook would have thrown. */
  @DontInline
  public static void hookFailed(Throwable failure) {
    try {
      BareRuns.hinderForGood();
      String reason = "a hook failed with " + failure.getClass().getName();
      Node.recorder().loss(LossCause.Kind.HOOK_FAILED, reason);
      // The hook that failed may be the one that notices an actor system.
      Node.recorder().connect();
      current().top().lose();
      if (Node.warn(reason)) {
        failure.printStackTrace();
      }
    } catch (Throwable again) {
      // With the stack or the heap exhausted, no more can be done without harming the application.
      return;
    }
  }

  /** What the thread is doing now. */
  @ForceInline
  public Frame top() {
    return frames[depth];
  }

  /** False if the thread surely runs no task. It builds no frame. */
  public boolean mayBeInTask() {
    return state == 0 && (depth > 0 || rootsTask != null);
  }

  /** What the thread was doing when it began this frame. */
  public Frame below(Frame frame) {
    return frames[frame.depth - 1];
  }

  /** If so, nothing comes before what the thread does now. It looks at no frame. */
  @ForceInline
  public static boolean isThreadIdle() {
    return withLane().isIdle();
  }

  @Override
  @ForceInline
  boolean isIdle() {
    return (state | depth | bareUses) == 0;
  }

  @Override
  @ForceInline
  public Frame frameAt(int place) {
    return place < frames.length ? frames[place] : deepen(place);
  }

  @DontInline
  private Frame deepen(int place) {
    Frame[] deeper = Arrays.copyOf(frames, place + 1);
    for (int added = frames.length; added <= place; added++) {
      deeper[added] = new Frame(this, added);
    }
    frames = deeper;
    return deeper[place];
  }

  /** Says that a frame has gained something that {@link Frame#startAfresh} must take away. */
  @DontInline // Its branches are first taken late, which would cost its callers their code.
  void noteUse(Frame frame) {
    if (frame.depth == 0) {
      bareUses = 1;
      if (ofDispatcher && !inTask && !hinders) {
        hinders = true;
        BareRuns.hinder();
      }
    }
  }

  private void stopHindering() {
    if (hinders) {
      hinders = false;
      BareRuns.stopHindering();
    }
  }

  /** A blank frame that is not yet on the stack. */
  @ForceInline
  public Frame next() {
    if (++uses > USES_WHILE_YOUNG) {
      renewFrames();
    }
    return frameAt(depth + 1);
  }

  @DontInline
  private void renewFrames() {
    if (depth == 0) {
      frames = new Frame[] {frames[0]};
      scratch = new OwnCarrier();
      context.renew();
    }
    // Further up, it tries again soon.
    uses = depth == 0 ? 0 : Math.min(uses, USES_WHILE_YOUNG - TRY_AGAIN_AFTER);
  }

  /** A thread's own turns are even, and all others odd. */
  @Override
  public long newTurn(boolean threads) {
    if (lastTurn % TURNS_AT_ONCE == 0) {
      lastTurn = TURNS.addAndGet(TURNS_AT_ONCE);
    }
    return ++lastTurn << 1 | (threads ? 0 : 1);
  }

  public static boolean isThreads(long turn) {
    return (turn & 1) == 0;
  }

  /** The completion of any future by this thread, while it has no past. */
  public Completion pastlessCompletion(String thread) {
    if (pastless == null || !pastless.thread.equals(thread)) {
      pastless = new Completion(Stamp.NONE, Stamps.NO_PAST, 0, null, thread, null);
    }
    return pastless;
  }

  /** Keeps a loop that reads one cached future from writing a record each time round. */
  public boolean isNews(long turn, long record, long tick) {
    if (taken == null) {
      taken = new long[3 * TAKEN_KEPT];
    }
    int at = placeOfTaken(record, tick);
    boolean news = !hasTaken(turn, record, tick);
    taken[at] = turn;
    taken[at + 1] = record;
    taken[at + 2] = tick;
    return news;
  }

  boolean hasTaken(long turn, long record, long tick) {
    int at = placeOfTaken(record, tick);
    return taken != null && taken[at] == turn && taken[at + 1] == record && taken[at + 2] == tick;
  }

  private static int placeOfTaken(long record, long tick) {
    return 3 * (Long.hashCode(record + tick) & (TAKEN_KEPT - 1));
  }

  /** Begins a pool's task on the bare thread. Inside another task it returns false. */
  @ForceInline
  public boolean beginOutermostTask() {
    if (inTask || (state | depth) != 0) {
      return false;
    }
    inTask = true;
    return true;
  }

  /** Ends a pool's task. The next one does not come after it. */
  @ForceInline
  public void startAfresh() {
    if (isIdle()) {
      inTask = false;
      if (oneThread != null) {
        oneThread = null;
      }
    } else {
      endTask();
    }
  }

  @DontInline
  private void endTask() {
    mayChange();
    if (state != 0) {
      buildFrames();
    }
    if (depth > 0) {
      Continuation.end(frames[1]);
    }
    noteEnd(frames[0]);
    oneThread = null;
    inTask = false;
    frames[0].startAfresh();
    bareUses = 0;
    hasDoubted = false;
    stopHindering();
  }

  /** Tells the thread's executor that a frame is ending, which is not an actor's. */
  public void noteEnd(Frame frame) {
    if (oneThread != null && frame.continuation.takesTurn()) {
      oneThread.end(frame);
    }
    if (pool != null) {
      pool.add(frame);
    }
  }

  void setTop(Frame frame) {
    mayChange();
    depth = frame.depth;
    if (frames[depth] != frame) {
      // A rule's method has used the stack since this frame was taken.
      frames[depth] = frame;
    }
  }

  /** Takes this frame off the stack, with any above it. */
  void popThrough(Frame frame) {
    mayChange();
    int top = depth;
    depth = frame.depth - 1;
    if (top > frame.depth) {
      clearAbove(frame, top);
    }
    frame.clear();
  }

  @DontInline
  private void clearAbove(Frame frame, int top) {
    for (int left = top; left > frame.depth; left--) {
      frames[left].clear();
    }
  }
}

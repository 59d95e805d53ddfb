package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Pools;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.wire.Stamp;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** A pool's end comes after the call that shut it down, and after its {@code terminated()}. */
public final class PoolEnds {
  // Two run states of a ThreadPoolExecutor, between which it calls terminated().
  private static final int TIDYING = 2 << 29;
  private static final int TERMINATED = 3 << 29;

  private static final ThreadLocal<@Nullable Attempt> ATTEMPT = new ThreadLocal<>();

  /** A thread's try at ending a pool. */
  public static final class Attempt {
    private final Object pool;
    private final @Nullable Attempt outer = ATTEMPT.get();
    private @Nullable Frame callback;

    /** The latest record in the past of the callback, as it began. */
    private long begunAfter;

    private Attempt(Object pool) {
      this.pool = pool;
    }
  }

  private static final ClassFacts<Boolean> OF_A_LIBRARY =
      ClassFacts.from(type -> Framework.isPlatform(type.getName()) || Framework.owns(type));

  private PoolEnds() {}

  static boolean isApplications(Object pool) {
    return !OF_A_LIBRARY.get(pool.getClass());
  }

  /** Only the first call counts, since the pool ends without the others. */
  public static void shutDown(ExecutorService pool) {
    if (Frames.current().top().hasPast() && !pool.isShutdown()) {
      comeBeforeEnd(pool);
    }
  }

  /** Null for the JDK's own classes, whose {@code terminated()} does nothing. */
  public static @Nullable Attempt begin(Object pool) {
    if (!isApplications(pool)) {
      return null;
    }
    Attempt attempt = new Attempt(pool);
    ATTEMPT.set(attempt);
    return attempt;
  }

  /** The callback has a strand of its own, as the thread that runs it has waited for nothing. */
  public static void reach(int runState) {
    Attempt attempt = runState >= TIDYING ? ATTEMPT.get() : null;
    if (attempt == null) {
      return;
    } else if (runState == TIDYING && attempt.callback == null) {
      attempt.callback = Continuation.begin(SetUp.callback());
      Pools.awaited(attempt.pool);
      attempt.begunAfter = recordOf(attempt.callback.pastSoFar());
    } else if (runState == TERMINATED && attempt.callback != null) {
      comeBeforeEnd(attempt.pool);
    }
  }

  /** The thread goes on after the callback, if that has sent or waited. */
  public static void end(@Nullable Attempt attempt) {
    if (attempt == null) {
      return;
    }
    ATTEMPT.set(attempt.outer);
    if (attempt.callback == null) {
      return;
    }
    Completion past = attempt.callback.pastSoFar();
    Frames stack = Frames.current();
    // The thread's own pool has not waited for the tasks of this one.
    Pools.Work own = stack.pool;
    stack.pool = null;
    try {
      Continuation.end(attempt.callback);
    } finally {
      stack.pool = own;
    }
    if (recordOf(past) != attempt.begunAfter && stack.top().isRecorded()) {
      Subscription.follow(stack.top(), past);
    }
  }

  private static long recordOf(@Nullable Completion past) {
    return past == null ? Stamp.NONE : past.record;
  }

  /** Puts whoever waits for this pool after the running code. */
  public static void comeBeforeEnd(Object pool) {
    Pools.Work before = Pools.serve(pool);
    try {
      Pools.endTask();
    } finally {
      Pools.serveAgain(before);
    }
  }
}

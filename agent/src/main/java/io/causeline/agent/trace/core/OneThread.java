package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.recorder.BuiltIn;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of an executor that can have only one thread. Each comes after those before it, and is
 * not caused by them. The link passes a strand of no actor's, so no {@code through} follows it.
 *
 * <p>Only that one thread uses an instance, unless a pool has just been made smaller.
 */
public final class OneThread {
  private static final IdentityTable<OneThread> BY_EXECUTOR = new IdentityTable<>();

  private static final Set<Class<?>> FACTORIES =
      Set.of(Executors.class, ThreadPoolExecutor.class, ScheduledThreadPoolExecutor.class);

  /** What else can lie between a pool's constructor and the code that wants the pool. */
  private static final List<String> BETWEEN =
      List.of(
          "io.causeline.agent.",
          "java.lang.invoke.",
          "java.lang.reflect.",
          "jdk.internal.reflect.");

  /** A pool with such a queue never grows past its core. */
  private final boolean hasEndlessQueue;

  /** Sends that come after all tasks that have ended. */
  private volatile @Nullable Completion ended;

  /** The frame that has last followed them, and what they were then. */
  private @Nullable Frame follower;

  private @Nullable Completion followed;

  private OneThread(boolean hasEndlessQueue) {
    this.hasEndlessQueue = hasEndlessQueue;
  }

  /** Notes a new pool. One that the JDK or an I/O library makes for itself serves everybody. */
  public static void register(Object pool, BlockingQueue<?> queue) {
    Class<?> maker = Threads.firstCaller(type -> !isPartOfMaking(type)).orElse(Object.class);
    if (TaskOrigins.isApplicationsCode(maker) || Framework.owns(maker)) {
      boolean endless =
          queue.getClass().getClassLoader() == null
              && queue.remainingCapacity() > Integer.MAX_VALUE / 2;
      BY_EXECUTOR.update(pool, none -> new OneThread(endless));
    }
  }

  private static boolean isPartOfMaking(Class<?> type) {
    return FACTORIES.contains(type) || Framework.startsWithAny(type.getName(), BETWEEN);
  }

  public static @Nullable OneThread of(Object pool) {
    return BY_EXECUTOR.get(pool);
  }

  /** Whether its pool has one thread at most, as it is set now. */
  public boolean isAlone(ThreadPoolExecutor pool) {
    return pool.getMaximumPoolSize() == 1 || (pool.getCorePoolSize() == 1 && hasEndlessQueue);
  }

  /** That of the running thread, which is a {@code java.util.Timer}'s. */
  public static OneThread ofTimer() {
    return Objects.requireNonNull(
        BY_EXECUTOR.update(Thread.currentThread(), old -> old == null ? new OneThread(true) : old));
  }

  /** Notes that a task begins in this frame. */
  public void begin(Frame frame) {
    if (ended != null && frame.isRecorded()) {
      frame.followTasks(this);
    }
  }

  /** Records that the frame, which has entered its strand, comes after the earlier tasks. */
  public void precede(Frame frame) {
    Completion earlier = ended;
    if (earlier != null) {
      Completion link = Folds.apart(earlier);
      Node.recorder().waited(frame.context, BuiltIn.COMPLETION, link.record, link.tick);
      follower = frame;
      followed = earlier;
    }
  }

  /** Notes that a frame is ending. A task that has left no record passes its giver's past on. */
  public void end(Frame frame) {
    frame.followTasks(null);
    Completion earlier = ended;
    Completion all = follower == frame && followed == earlier ? null : earlier;
    if (follower == frame) {
      follower = null;
      followed = null;
    }
    Completion own = frame.mode == Frame.Mode.LOST ? Completion.unknownNow() : frame.pastSoFar();
    for (Completion send = own; send != null; send = send.also) {
      if (send.hasPast()) {
        // Only the stamp is kept, so that no reply stays alive.
        all = new Completion(send.record, send.tick, 0, null, "", null).before(all);
      }
    }
    ended = Folds.shorten(all, null);
  }
}

package io.causeline.agent.trace.core;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.code.LibraryTasks;
import io.causeline.agent.trace.code.PoolMaker;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.code.Workers;
import io.causeline.recorder.BuiltIn;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of an executor that can have only one thread. Each comes after those before it, and is
 * not caused by them. The link passes a strand of no actor's, so no {@code through} follows it.
 *
 * <p>If an unknown library has made the executor, strangers may meet on it, or the application may
 * rely on its order. A task then has an unknown past, as of the last one's end.
 *
 * <p>Only that one thread uses an instance, unless a pool has just been made smaller.
 */
public final class OneThread {
  private static final IdentityTable<OneThread> BY_EXECUTOR = new IdentityTable<>();

  private static final IdentityTable<OneThread> BY_FACTORY = new IdentityTable<>();
  private static final IdentityTable<OneThread> BY_WORKER = new IdentityTable<>();

  /** Null if its tasks surely follow each other. */
  private final @Nullable PoolMaker maker;

  /** Whether it is unknown if the running task is promised to follow the earlier ones. */
  private boolean isInDoubt;

  /** A pool with such a queue never grows past its core, or past one thread if it has none. */
  private final boolean hasEndlessQueue;

  /** Sends that come after all tasks that have ended. */
  private volatile @Nullable Completion ended;

  /** The frame that has last followed them, and what they were then. */
  private @Nullable Frame follower;

  private @Nullable Completion followed;

  private OneThread(@Nullable PoolMaker maker, boolean hasEndlessQueue) {
    this.maker = maker;
    this.hasEndlessQueue = hasEndlessQueue;
  }

  /** Notes a new pool. */
  public static void register(Object pool, BlockingQueue<?> queue, Object threadFactory) {
    OneThread chosen = BY_FACTORY.get(threadFactory);
    if (chosen != null) {
      BY_EXECUTOR.update(pool, none -> chosen);
      return;
    }
    register(
        pool,
        queue.getClass().getClassLoader() == null
            && queue.remainingCapacity() > Integer.MAX_VALUE / 2);
  }

  /**
   * Notes that the application has asked a library for a scheduler with one thread. Its pools, of
   * which it has one at a time, will have this factory of threads.
   */
  public static void noteOnlyThreadOf(Object threadFactory) {
    BY_FACTORY.update(threadFactory, none -> new OneThread(null, true));
  }

  /** Notes that two things which stand for {@link Workers} are the same one's. */
  public static void noteOneWorker(Object one, Object other) {
    OneThread tasks = new OneThread(null, true);
    BY_WORKER.update(one, none -> tasks);
    BY_WORKER.update(other, none -> tasks);
  }

  /** For an executor that is not the JDK's, and promises to run one task after the other. */
  public static OneThread ofSerial(Object executor) {
    OneThread known = of(executor);
    return known != null
        ? known
        : Objects.requireNonNull(BY_EXECUTOR.update(executor, none -> new OneThread(null, true)));
  }

  /** Notes a fork-join pool that can have only one thread. */
  public static void registerForkJoin(Object pool) {
    register(pool, true);
  }

  /** Notes the thread of a new {@code java.util.Timer}. */
  public static void registerTimer(Object thread) {
    register(thread, true);
  }

  private static void register(Object executor, boolean hasEndlessQueue) {
    PoolMaker maker = PoolMaker.running();
    if (maker.order() != PoolMaker.Order.NONE) {
      BY_EXECUTOR.update(executor, none -> new OneThread(maker, hasEndlessQueue));
    }
  }

  /**
   * Notes that a dispatcher's factory has made a pool. An idle dispatcher shuts its pool down once
   * all tasks have ended, and the next one goes on in their order.
   */
  public static void succeed(Object factory, Object pool) {
    OneThread own = of(pool);
    if (own != null) {
      OneThread first = BY_FACTORY.update(factory, earlier -> earlier == null ? own : earlier);
      BY_EXECUTOR.update(pool, replaced -> first);
    }
  }

  public static @Nullable OneThread of(Object pool) {
    return BY_EXECUTOR.get(pool);
  }

  /** Whether its pool has one thread at most, as it is set now. */
  public boolean isAlone(ThreadPoolExecutor pool) {
    return pool.getMaximumPoolSize() == 1 || (pool.getCorePoolSize() <= 1 && hasEndlessQueue);
  }

  /** The tasks that this one follows, if there are any. Call it as the task begins. */
  public @Nullable OneThread queueOf(Object task) {
    PoolMaker.Order order = maker == null ? PoolMaker.Order.ALL : maker.order();
    Object worker = order == PoolMaker.Order.BY_WORKER ? Workers.of(task) : Workers.ONLY;
    isInDoubt = worker == null || (order == PoolMaker.Order.UNKNOWN && !isHousekeeping(task));
    if (worker == null || worker == Workers.ONLY) {
      return this;
    } else if (worker == Workers.NONE) {
      return null;
    }
    OneThread known = BY_WORKER.get(worker);
    return known != null ? known : BY_WORKER.update(worker, none -> new OneThread(null, true));
  }

  /** The library's own tasks keep the order that it has given them. */
  private static boolean isHousekeeping(Object task) {
    return Whose.of(LibraryTasks.unwrap(task).getClass()) == Whose.UNKNOWN
        && !LibraryTasks.servesSomebody(task);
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
      Completion link = linkTo(earlier);
      Node.recorder().waited(frame.context, BuiltIn.COMPLETION, link.record, link.tick);
      follower = frame;
      followed = earlier;
    }
  }

  /**
   * A completion by a task that only hands a value on, and so has no record that follows the
   * earlier tasks. Whoever waits for it comes after them all the same.
   */
  public Completion alsoAfterTasks(Completion handedOn) {
    Completion earlier = ended;
    return earlier == null
        ? handedOn
        : Objects.requireNonNull(Completion.both(handedOn, Folds.after(linkTo(earlier))));
  }

  private Completion linkTo(Completion earlier) {
    return isInDoubt ? earlier : Folds.apart(earlier);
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
    if (isInDoubt) {
      // One unknown past holds all that has ended.
      ended = frame.hasOwnPast() ? Completion.unknownNow() : earlier;
      return;
    }
    Completion own = frame.mode == Frame.Mode.LOST ? Completion.unknownNow() : frame.pastSoFar();
    for (Completion send = own; send != null; send = send.also) {
      if (send.hasPast()) {
        // Only the stamp is kept, so that no reply stays alive.
        all = new Completion(send.record, send.tick, 0, null, "", null).before(all);
      }
    }
    Completion shortened = Folds.shorten(all, null);
    if (shortened != earlier) {
      ended = shortened;
    }
  }
}

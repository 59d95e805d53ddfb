package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.LossCause;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Who gave one task to one thread pool, for each run that is still to come. The runs take their
 * givers in order. A null set-up stands for a giver with no past: see {@link RootTasks}.
 */
final class QueuedRuns {
  /** A task that is given this often and never run is being discarded behind the pool's back. */
  private static final int WAITING_MAX = 1 << 20;

  private static final IdentityTable<QueuedRuns> BY_TASK = new IdentityTable<>();

  /** Weak, since the pool keeps the task alive. */
  private final WeakReference<Object> pool;

  /** The same task's, in another pool. */
  private @Nullable QueuedRuns other;

  private final ArrayDeque<SetUp> setUps = new ArrayDeque<>(1);

  /** Runs whose givers cannot be told apart: a root gave one earlier, or one was discarded. */
  private long unsure;

  // A task that the pool has refused may still be put in its queue, or may never run.
  private long refusals;
  private @Nullable SetUp refused;
  private boolean refusedToSeveral;

  private QueuedRuns(Object pool) {
    this.pool = new WeakReference<>(pool);
  }

  @DontInline
  static void add(Object pool, Object task, @Nullable SetUp setUp) {
    if (setUp == null) {
      RootTasks.add(pool, task);
    } else {
      change(
          pool,
          task,
          backlog -> {
            backlog.takeRoots(pool, task);
            backlog.add(setUp);
          });
    }
  }

  private void add(SetUp setUp) {
    if (unsure > 0) {
      unsure += setUps.size() + 1L;
      setUps.clear();
      return;
    } else if (setUps.size() == WAITING_MAX) {
      setUps.remove();
      Node.recorder()
          .loss(LossCause.Kind.NOT_FOLLOWED, "a task waited in an executor too many times over");
    }
    setUps.add(setUp);
  }

  /** Notes that the pool has refused what the running code has just given it. */
  static void refuse(Object pool, Object task) {
    boolean hasPast = Frames.current().top().hasPast();
    change(
        pool,
        task,
        backlog -> {
          SetUp latest = hasPast ? backlog.setUps.pollLast() : null;
          if (hasPast && backlog.unsure > 0) {
            backlog.unsure--;
          } else if (latest != null || RootTasks.take(pool, task)) {
            backlog.refuse(latest);
          }
        });
  }

  private void refuse(@Nullable SetUp latest) {
    refusedToSeveral = refusals > 0 && (refusedToSeveral || refused != latest);
    refused = latest;
    refusals++;
  }

  /** Forgets one run. If several wait, it is unknown whose the others are. */
  static void discard(Object pool, Object task) {
    change(
        pool,
        task,
        backlog -> {
          if (backlog.unsure > 0 || !backlog.setUps.isEmpty()) {
            backlog.takeRoots(pool, task);
            backlog.unsure += backlog.setUps.size() - 1L;
            backlog.setUps.clear();
          } else if (!RootTasks.take(pool, task) && backlog.refusals > 0) {
            backlog.refusals--;
          }
        });
  }

  private void takeRoots(Object pool, Object task) {
    while (RootTasks.take(pool, task)) {
      unsure++;
    }
  }

  /** Takes the set-up of the next run. Its past is unknown if nobody was seen to give it. */
  @DontInline
  static @Nullable SetUp take(Object pool, Object task) {
    boolean hasOnlyRoots = BY_TASK.isEmpty() || BY_TASK.get(task) == null;
    if (hasOnlyRoots && (task instanceof ScheduledFuture || RootTasks.take(pool, task))) {
      return null;
    }
    SetUp[] found = new SetUp[1];
    boolean[] known = {true};
    change(
        pool,
        task,
        backlog -> {
          if (backlog.unsure > 0) {
            backlog.unsure--;
            known[0] = false;
          } else if (!backlog.setUps.isEmpty()) {
            // One that repeats goes back in the queue by itself.
            found[0] =
                task instanceof ScheduledFuture ? backlog.setUps.peek() : backlog.setUps.remove();
          } else if (backlog.refusals > 0) {
            found[0] = backlog.refused;
            // The refused run may have been dropped, and this be one that a root gave.
            boolean mayBeRoots = RootTasks.take(pool, task);
            backlog.refusals -= mayBeRoots ? 0 : 1;
            backlog.refusedToSeveral |= mayBeRoots && found[0] != null;
            known[0] = !backlog.refusedToSeveral;
          } else {
            known[0] = task instanceof ScheduledFuture || RootTasks.take(pool, task);
          }
        });
    return known[0] ? found[0] : SetUp.unknown();
  }

  private static void change(Object pool, Object task, Consumer<QueuedRuns> change) {
    BY_TASK.update(task, first -> changed(first, pool, change));
  }

  /** The list after one pool's backlog has changed, without it if it is then empty. */
  private static @Nullable QueuedRuns changed(
      @Nullable QueuedRuns first, Object pool, Consumer<QueuedRuns> change) {
    if (first != null && !first.pool.refersTo(pool)) {
      first.other = changed(first.other, pool, change);
      return first;
    }
    QueuedRuns own = first == null ? new QueuedRuns(pool) : first;
    change.accept(own);
    return own.setUps.isEmpty() && own.refusals == 0 && own.unsure == 0 ? own.other : own;
  }
}

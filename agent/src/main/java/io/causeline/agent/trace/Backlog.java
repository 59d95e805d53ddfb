package io.causeline.agent.trace;

import io.causeline.agent.trace.Frame.Mode;
import io.causeline.agent.trace.Frame.Relays;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.jit.DontInline;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Who gave one task to one thread pool, for each run that is still to come. The runs are alike, so
 * any may take any giver. A null set-up stands for a giver with no past.
 */
final class Backlog {
  /** A task that is given this often and never run is being discarded behind the pool's back. */
  private static final int WAITING_MAX = 1 << 20;

  /** By task, and then by the pool's hash, since the pool keeps the task alive. */
  private static final IdentityTable<Map<Integer, Backlog>> ALL = new IdentityTable<>();

  private final ArrayDeque<SetUp> setUps = new ArrayDeque<>(1);
  private long pastless;

  // A task that the pool has refused may still be put in its queue, or may never run.
  private long refusals;
  private @Nullable SetUp refused;
  private boolean refusedToSeveral;

  private Backlog() {}

  @DontInline
  static void add(Object pool, Object task, @Nullable SetUp setUp) {
    change(pool, task, backlog -> backlog.add(setUp));
  }

  private void add(@Nullable SetUp setUp) {
    if (setUp == null) {
      pastless++;
      return;
    }
    if (setUps.size() == WAITING_MAX) {
      setUps.remove();
      Node.recorder().loss("a task waited in an executor too many times over");
    }
    setUps.add(setUp);
  }

  /** Notes that the pool has refused what the running code has just given it. */
  static void refuse(Object pool, Object task) {
    boolean hasPast = Frames.current().top().hasPast();
    change(pool, task, backlog -> backlog.refuse(hasPast));
  }

  private void refuse(boolean hasPast) {
    SetUp latest = hasPast ? setUps.pollLast() : null;
    if (latest == null) {
      if (pastless == 0) {
        return;
      }
      pastless--;
    }
    refusedToSeveral = refusals > 0 && (refusedToSeveral || refused != latest);
    refused = latest;
    refusals++;
  }

  /** Takes the set-up of the next run. Its past is unknown if nobody was seen to give it. */
  @DontInline
  static @Nullable SetUp take(Object pool, Object task) {
    SetUp[] found = new SetUp[1];
    boolean[] known = {true};
    change(
        pool,
        task,
        backlog -> {
          if (!backlog.setUps.isEmpty()) {
            // One that repeats goes back in the queue by itself.
            found[0] =
                task instanceof ScheduledFuture ? backlog.setUps.peek() : backlog.setUps.remove();
          } else if (backlog.pastless > 0) {
            backlog.pastless--;
          } else if (backlog.refusals > 0) {
            backlog.refusals--;
            found[0] = backlog.refused;
            known[0] = !backlog.refusedToSeveral;
          } else {
            known[0] = task instanceof ScheduledFuture;
          }
        });
    return known[0] ? found[0] : unknown();
  }

  private static @Nullable SetUp unknown() {
    Frame lost = Frames.current().next().push(Mode.LOST, Relays.NOTHING);
    try {
      return SetUp.unlessPastless(lost, BuiltIn.TASK);
    } finally {
      Frame.leave(lost);
    }
  }

  private static void change(Object pool, Object task, Consumer<Backlog> change) {
    Integer hash = System.identityHashCode(pool);
    ALL.update(
        task,
        old -> {
          Map<Integer, Backlog> byPool = old == null ? new HashMap<>(2) : old;
          Backlog backlog = byPool.computeIfAbsent(hash, unused -> new Backlog());
          change.accept(backlog);
          if (backlog.setUps.isEmpty() && backlog.pastless == 0 && backlog.refusals == 0) {
            byPool.remove(hash);
          }
          return byPool.isEmpty() ? null : byPool;
        });
  }
}

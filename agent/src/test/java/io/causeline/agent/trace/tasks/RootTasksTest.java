package io.causeline.agent.trace.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.trace.Queued;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RootTasksTest {
  /** A future, as it is once woven. */
  private static final class Woven extends FutureTask<Integer> implements Queued {
    private @Nullable Object pool;

    Woven() {
      super(() -> 1);
    }

    @Override
    public @Nullable Object causelineRootsPool() {
      return pool;
    }

    @Override
    public void causelineRootsPool(@Nullable Object pool) {
      this.pool = pool;
    }
  }

  @Test
  void aPoolTakesEachTaskAsOftenAsItWasGivenThere() {
    Random random = new Random(1);
    Object[] pools = {new Object(), new Object()};
    Object[] tasks = {new Woven(), new Woven(), new FutureTask<>(() -> 1), new Object()};
    RootTasks.seeRemovals(pools[0], true);
    int[][] waiting = new int[pools.length][tasks.length];
    for (int round = 0; round < 10_000; round++) {
      int pool = random.nextInt(pools.length);
      int task = random.nextInt(tasks.length);
      if (random.nextInt(5) < 2) {
        RootTasks.add(pools[pool], tasks[task]);
        waiting[pool][task]++;
      } else {
        assertThat(RootTasks.take(pools[pool], tasks[task])).isEqualTo(waiting[pool][task] > 0);
        waiting[pool][task] = Math.max(0, waiting[pool][task] - 1);
      }
    }
  }
}

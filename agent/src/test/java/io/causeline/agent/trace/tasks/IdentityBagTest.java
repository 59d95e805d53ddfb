package io.causeline.agent.trace.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityBagTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000, 50_000})
  void itCountsEachOfManyEqualObjectsWhileItGrowsAndShrinks(int distinct) {
    Random random = new Random(1);
    Object[] values = Stream.generate(ArrayList::new).limit(distinct).toArray();
    int[] counts = new int[values.length];
    IdentityBag bag = new IdentityBag();
    for (int round = 0; round < 240_000; round++) {
      if (round == 40_000) {
        assertThat(bag.isSmall()).isFalse();
      }
      // The first is there more often than a leaf has room for.
      int at = random.nextInt(20) == 0 ? 0 : random.nextInt(values.length);
      if (random.nextInt(10) < (round / 40_000 % 2 == 0 ? 3 : 7)) {
        assertThat(bag.remove(values[at])).isEqualTo(counts[at] > 0);
        counts[at] = Math.max(0, counts[at] - 1);
        continue;
      } else if (random.nextBoolean()) {
        bag.add(values[at]);
      } else {
        bag.addWeakly(values[at]);
      }
      counts[at]++;
    }
    for (int at = 0; at < values.length; at++) {
      while (bag.remove(values[at])) {
        counts[at]--;
      }
    }
    assertThat(counts).containsOnly(0);
    assertThat(bag.isSmall()).isTrue();
  }

  @Test
  void eachObjectLeavesOnceWhileThreadsPassThemThroughAQueue() throws Exception {
    IdentityBag bag = new IdentityBag();
    BlockingQueue<Object> queue = new ArrayBlockingQueue<>(2000);
    Callable<Boolean> giver =
        () -> {
          for (int left = 50_000; left > 0; left--) {
            Object task = new Object();
            if (left % 3 == 0) {
              bag.addWeakly(task);
            } else {
              bag.add(task);
            }
            queue.put(task);
          }
          return true;
        };
    Callable<Boolean> taker =
        () -> {
          boolean right = true;
          for (int left = 50_000; left > 0; left--) {
            Object task = queue.take();
            // A search in vain passes the whole line.
            right &= bag.remove(task) && (left % 500 != 0 || !bag.remove(task));
          }
          return right;
        };
    ExecutorService threads = Executors.newCachedThreadPool();
    for (Future<Boolean> right : threads.invokeAll(List.of(giver, giver, taker, taker))) {
      assertThat(right.get()).isTrue();
    }
    threads.shutdown();
  }

  @Test
  void whatHasLeftIsNotKeptAlive() {
    IdentityBag bag = new IdentityBag();
    Object[] values = {new Object(), new Object(), new Object()};
    List<WeakReference<Object>> left =
        List.of(new WeakReference<>(values[0]), new WeakReference<>(values[1]));
    Stream.of(values).forEach(bag::add);
    // The second leaves from the line, and the first from the tree.
    assertThat(bag.remove(values[1]) && bag.remove(values[0])).isTrue();
    values[0] = null;
    values[1] = null;
    System.gc();
    assertThat(left).allMatch(reference -> reference.refersTo(null));
    assertThat(bag.remove(values[2])).isTrue();
  }
}

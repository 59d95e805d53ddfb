package io.causeline.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TeamTest {
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHelperThatHasNotStartedIsNotWaitedForAndDoesNothingLater() {
    List<Runnable> unstarted = new ArrayList<>();
    List<Integer> begun = new ArrayList<>();
    Team.Task task =
        (thread, item) -> {
          begun.add(item);
          throw new StackOverflowError();
        };

    assertThatThrownBy(() -> new Team(2, unstarted::add).forEach(3, task))
        .isInstanceOf(StackOverflowError.class);
    unstarted.get(0).run();

    assertThat(begun).containsExactly(0);
  }

  /** The next engine gets the same memory, so no thread of a failed one may still write to it. */
  @Test
  void aFailureIsThrownOnlyOnceEveryThreadHasStopped() {
    Thread caller = Thread.currentThread();
    CompletableFuture<Void> helperBegan = new CompletableFuture<>();
    CompletableFuture<Void> callerFailed = new CompletableFuture<>();
    AtomicBoolean helperEnded = new AtomicBoolean();
    Team.Task task =
        (thread, item) -> {
          if (thread == 0) {
            helperBegan.join();
            callerFailed.complete(null);
            throw new StackOverflowError();
          }
          helperBegan.complete(null);
          callerFailed.join();
          while (caller.getState() != Thread.State.WAITING && !helperEnded.get()) {
            LockSupport.parkNanos(100_000);
          }
          helperEnded.set(true);
        };

    assertThatThrownBy(() -> new Team(2, work -> new Thread(work).start()).forEach(2, task))
        .isInstanceOf(StackOverflowError.class);
    assertThat(helperEnded.getAndSet(true)).isTrue();
  }
}

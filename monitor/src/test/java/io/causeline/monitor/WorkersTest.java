package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Counters;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkersTest {
  private final CompletableFuture<Boolean> halted = new CompletableFuture<>();
  private final Workers workers = new Workers(new Counters(() -> halted.complete(true)));

  @AfterEach
  void stop() {
    workers.stopLoops();
    workers.close();
  }

  @Test
  void aLoopThatRunsOutOfMemoryHaltsTheMonitor() {
    workers.loop("keys").start(WorkersTest::runOutOfMemory);
    assertThat(halted).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aPooledTaskThatRunsOutOfMemoryHaltsTheMonitor() {
    workers.pool("rules", 1).execute(WorkersTest::runOutOfMemory);
    assertThat(halted).succeedsWithin(Duration.ofSeconds(30));
  }

  private static long runOutOfMemory() {
    throw new OutOfMemoryError("Cannot reserve direct buffer memory");
  }
}

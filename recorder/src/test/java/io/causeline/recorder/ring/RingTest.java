package io.causeline.recorder.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.RecorderTest;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RingTest {
  private static final CapturePlan PLAN =
      RecorderTest.plan(
          1, List.of(), new Capture(EventKind.RECEIVE, null, "Numbered", List.of("step", "owner")));

  private record Numbered(long step, String owner) {}

  private final Transcript transcript = new Transcript();

  @Test
  void theWatermarkWaitsForAThreadThatStallsAfterReadingTheClock() throws InterruptedException {
    AtomicLong nanos = new AtomicLong(1_000_000);
    Semaphore stalled = new Semaphore(0);
    Semaphore resume = new Semaphore(0);
    LongSupplier clock =
        () -> {
          long read = nanos.get();
          if (Thread.currentThread().getName().equals("slow")) {
            stalled.release();
            resume.acquireUninterruptibly();
          }
          return read;
        };
    MemoryNode node = new MemoryNode(1, PLAN, 64, clock, transcript::add);
    Thread slow = new Thread(() -> step(node, "slow"), "slow");
    slow.start();
    stalled.acquire();
    nanos.set(9_000_000);
    step(node, "quick");
    node.flush();
    resume.release();
    slow.join();
    node.flush();

    assertThat(transcript.entries()).extracting(Entry::clock).containsExactly(1_000L, 9_000L);
    assertThat(transcript.headers()).map(BatchHeader::watermark).containsExactly(999L, 8_999L);
  }

  @Test
  void aThreadThatRunsOutOfStackDoesNotStopTheRing() {
    AtomicBoolean overflow = new AtomicBoolean();
    LongSupplier clock =
        () -> {
          if (overflow.getAndSet(false)) {
            throw new StackOverflowError();
          }
          return System.nanoTime();
        };
    MemoryNode node = new MemoryNode(1, PLAN, 64, clock, transcript::add);
    overflow.set(true);
    assertThatThrownBy(() -> step(node, "deep")).isInstanceOf(StackOverflowError.class);
    step(node, "next");
    node.flush();
    assertThat(transcript.entries().get(1).fields()).containsEntry("owner", "next");
    assertThat(transcript.notices()).hasOnlyElementsOfType(Notice.Loss.class).hasSize(1);
  }

  /** Compiled code needs far less stack than the handler, which has never run. */
  @Test
  void norDoesOneThatRecordsAtEveryDepthOfItsStack() {
    MemoryNode node = new MemoryNode(1, PLAN, 1 << 12, System::nanoTime, transcript::add);
    var context = new Context();
    var actor = new ActorState("Dock", "deep", null, () -> "");
    Runnable step = () -> node.recorder().step(context, actor, "plain", 0, 0);
    for (int round = 0; round < 100; round++) {
      IntStream.range(0, 1_000).forEach(unused -> step.run());
      runAtTheStacksEnd(step);
      step(node, "after " + round);
      node.flush();

      assertThat(transcript.entries())
          .last()
          .extracting(Entry::actorId)
          .isEqualTo("after " + round);
    }
  }

  /** Gives the number of frames below it. */
  @SuppressWarnings("InfiniteRecursion") // It ends when the stack overflows.
  private static int runAtTheStacksEnd(Runnable action) {
    int below = 0;
    try {
      below = runAtTheStacksEnd(action) + 1;
      if (below < 300) {
        action.run();
      }
    } catch (StackOverflowError expected) {
      // The caller has a little more room.
    }
    return below;
  }

  @Test
  void manyThreadsOnASmallRingLoseNothingSilently() {
    MemoryNode node = new MemoryNode(1, PLAN, 256, System::nanoTime, transcript::add);
    List<Thread> threads =
        IntStream.range(0, 6).mapToObj(id -> new Thread(() -> hammer(node, "A" + id))).toList();
    threads.forEach(Thread::start);
    while (threads.stream().anyMatch(Thread::isAlive)) {
      node.flush();
      LockSupport.parkNanos(1);
    }
    node.flush();

    Map<String, Entry> latest = new HashMap<>();
    Iterator<Entry> entries = transcript.entries().iterator();
    long watermark = 0;
    for (BatchHeader header : transcript.headers()) {
      for (int record = 0; record < header.records(); record++) {
        Entry entry = entries.next();
        assertThat(entry.clock()).isGreaterThan(watermark);
        assertFollows(entry, latest.put(entry.actorId(), entry));
      }
      assertThat(header.watermark()).isGreaterThanOrEqualTo(watermark);
      watermark = header.watermark();
    }
    assertThat(transcript.notices().isEmpty()).isEqualTo(transcript.entries().size() == 600_000);
  }

  private static void assertFollows(Entry entry, @Nullable Entry before) {
    if (!entry.fields().isEmpty()) {
      assertThat(entry.fields()).isEqualTo(Map.of("step", entry.step(), "owner", entry.actorId()));
    }
    boolean adjacent = entry.step() == (before == null ? 1 : before.step() + 1);
    long known = before == null ? Stamp.NONE : before.id();
    assertThat(entry.previous()).isEqualTo(adjacent ? known : Stamp.UNKNOWN);
  }

  private static void hammer(MemoryNode node, String id) {
    Context context = new Context();
    ActorState actor = new ActorState("Dock", id, null, () -> "");
    for (int step = 1; step <= 100_000; step++) {
      node.recorder().step(context, actor, step % 3 == 0 ? new Numbered(step, id) : "plain", 0, 0);
      if (step % 50 == 0) {
        LockSupport.parkNanos(1);
      }
    }
  }

  private static void step(MemoryNode node, String id) {
    ActorState actor = new ActorState("Dock", id, null, () -> "");
    node.recorder().step(new Context(), actor, new Numbered(1, id), 0, 0);
  }
}

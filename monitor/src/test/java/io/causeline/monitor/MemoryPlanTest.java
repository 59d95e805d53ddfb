package io.causeline.monitor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.HeapPool.Use;
import io.causeline.monitor.store.PieceStore;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final long GB = 1 << 30;

  @Test
  void stateGetsAQuarterOfTheHeapsSizeIfTheMachineHasRoom() {
    assertThat(new MemoryPlan(4 * GB, 10 * GB).stateBytes()).isEqualTo(GB);
    assertThat(new MemoryPlan(5 * GB, 8 * GB).stateBytes()).isEqualTo(5 * GB / 4);
  }

  /** A monitor of five gets 90 MB a second in the reference load's burst. */
  @Test
  void theLogsMemoryHoldsABurstAsFarAsTheMachineHasRoom() {
    assertThat(new MemoryPlan(12 * GB, 30 * GB).batchLogBytes()).isGreaterThan(30 * 90_000_000L);
    assertThat(new MemoryPlan(12 * GB, 16 * GB).batchLogBytes()).isEqualTo(GB / 2);
  }

  @Test
  void theSmallestHeapKeepsRoomForWhatOverloadAdds() {
    MemoryPlan least = new MemoryPlan(GB / 4, 8 * GB);

    assertThat(least.sliceBytes() + 6 * least.bufferBytes() + 200 * least.pieces())
        .isLessThan(GB / 4 - (110 << 20));
  }

  /** heap-sum. Every use takes all that it is offered, in any order. */
  @ParameterizedTest
  @ValueSource(ints = {256, 1_024, 16_384})
  void allBudgetsCanBeFullAtOnce(long megabytes) {
    MemoryPlan plan = new MemoryPlan(megabytes << 20, 64 * GB);
    var random = new Random(megabytes);
    for (int trial = 0; trial < 200; trial++) {
      HeapPool pool = plan.newPool();
      Map<Use, HeapPool.Share> shares = new EnumMap<>(Use.class);
      List<Use> order = Arrays.asList(Use.values());
      order.forEach(use -> shares.put(use, pool.share(use, limit(use, plan))));
      Collections.shuffle(order, random);
      // In the second round, those that came first give back what they must.
      for (int round = 0; round < 2; round++) {
        order.forEach(use -> fill(requireNonNull(shares.get(use)), use, plan, pool));
      }

      assertThat(pool.held()).isBetween((megabytes << 20) / 3, (megabytes - 96) << 20);
    }
  }

  private static void fill(HeapPool.Share share, Use use, MemoryPlan plan, HeapPool pool) {
    if (use.kind != HeapPool.Kind.URGENT) {
      share.hold(share.roomWith(pool.heldBy(use)));
    } else {
      share.hold(0);
      share.reserve(limit(use, plan));
    }
  }

  private static long limit(Use use, MemoryPlan plan) {
    return switch (use) {
      case KEYS -> EngineConfig.KEY_BYTES * plan.keys();
      // A log may index twice as many pieces while they are unchecked.
      case PIECE_INDEX -> 2 * PieceStore.PIECE_BYTES * plan.pieces();
      case ARCHIVE_INDEX, CELLS_AHEAD, LATE_CELLS_AHEAD -> plan.sliceBytes() / 4;
      case RECENT_WRITES -> plan.sliceBytes() / 32;
      case SEARCHES_AND_CHAINS -> 3 * plan.chainBytes();
      case ANSWERS -> plan.chainBytes();
      case KEPT_CELLS -> plan.sliceBytes() / 16;
      case SNAPSHOTS -> plan.sliceBytes() / 2;
      case LATE_ROWS, SLICES_TO_ARCHIVE, SLICES_TO_COPY -> plan.sliceBytes() / 8;
      case FRAMES_FOR_PEERS -> plan.frameBytes();
      case LINKING -> 5 * plan.sliceCellBytes();
      case CHECKPOINTS_TO_RESTORE -> 6 * plan.partitionBytes();
      case KEPT_SLICES -> plan.sliceBytes() * 5 / 4;
      default -> plan.bufferBytes();
    };
  }

  @Test
  void aLargeHeapSendsStateToItsFileAndNotPastTheMachinesMemory() {
    MemoryPlan tight = new MemoryPlan(6 * GB, 8 * GB);

    assertThat(tight.stateBytes()).isPositive();
    assertThat(6 * GB + tight.batchLogBytes() + tight.stateBytes()).isLessThan(15 * GB / 2);
    assertThat(new MemoryPlan(8 * GB, 8 * GB).stateBytes()).isZero();
  }
}

package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryPlanTest {
  private static final long GB = 1 << 30;

  @Test
  void stateGetsAQuarterOfTheHeapsSizeIfTheMachineHasRoom() {
    assertThat(new MemoryPlan(4 * GB, 10 * GB).stateBytes()).isEqualTo(GB);
    assertThat(new MemoryPlan(5 * GB, 8 * GB).stateBytes()).isEqualTo(5 * GB / 4);
  }

  @Test
  void theSmallestHeapKeepsRoomForWhatOverloadAdds() {
    MemoryPlan least = new MemoryPlan(GB / 4, 8 * GB);

    assertThat(least.sliceBytes() + 6 * least.bufferBytes() + 200 * least.pieces())
        .isLessThan(GB / 4 - (110 << 20));
  }

  /** heap-sum. */
  @Test
  @ExpectedToFail(value = "heap-sum", withExceptions = AssertionError.class)
  void allBudgetsCanBeFullAtOnce() {
    MemoryPlan plan = new MemoryPlan(GB / 4, 8 * GB);
    long slices = plan.sliceBytes() + 5 * plan.sliceCellBytes() + 200 * plan.pieces();
    long keys = 48 * plan.keys() + 6 * plan.partitionBytes() + 4 * plan.chainBytes();

    assertThat(slices + keys + 6 * plan.bufferBytes()).isLessThan(GB / 4 - (96 << 20));
  }

  @Test
  void aLargeHeapSendsStateToItsFileAndNotPastTheMachinesMemory() {
    MemoryPlan tight = new MemoryPlan(6 * GB, 8 * GB);

    assertThat(tight.stateBytes()).isPositive();
    assertThat(6 * GB + tight.batchLogBytes() + tight.stateBytes()).isLessThan(15 * GB / 2);
    assertThat(new MemoryPlan(8 * GB, 8 * GB).stateBytes()).isZero();
  }
}

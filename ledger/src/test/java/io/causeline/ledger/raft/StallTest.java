package io.causeline.ledger.raft;

import static io.causeline.ledger.raft.Stall.Cause.NONE;
import static io.causeline.ledger.raft.Stall.Cause.NO_MAJORITY;
import static io.causeline.ledger.raft.Stall.Cause.OWN_DISK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StallTest {
  private final Stall stall = new Stall();

  @Test
  void aLeaderWhoseDiskAloneHangsLearnsItInHalfTheTime() {
    assertThat(checks(7, 9, 9, 9, 7))
        .containsExactly(NONE, NONE, NONE, OWN_DISK, NONE, NONE, NO_MAJORITY);
  }

  @Test
  void aLeaderIsNotToBlameIfTheOthersAreNoMajorityWithoutIt() {
    assertThat(checks(7, 9, 9, 7, 7)).doesNotContain(OWN_DISK).endsWith(NO_MAJORITY);
  }

  @Test
  void aDiskThatOnlyTrailsIsNoStall() {
    assertThat(
            IntStream.range(1, 20).mapToObj(at -> stall.check(true, at, at, new long[] {50, 50})))
        .containsOnly(NONE);
  }

  private List<Stall.Cause> checks(long synced, long... followers) {
    return Stream.generate(() -> stall.check(true, 7, synced, followers)).limit(7).toList();
  }
}

package io.causeline.ledger.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Member;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final List<Voter> VOTERS =
      List.of(new Voter("a", "1", ""), new Voter("b", "1", ""), new Voter("c", "1", ""));

  @Test
  void aMajorityThatRunsIsElectingAndOneThatHasRestartedIsNot() {
    ReplicaStatus first = standing(0, ReplicaStatus.Phase.MEMBER);

    assertThat(
            Election.isUnderWay(
                List.of(first, standing(1, ReplicaStatus.Phase.MEMBER)), true, 20_000))
        .isTrue();
    assertThat(
            Election.isUnderWay(
                List.of(first, standing(1, ReplicaStatus.Phase.IDLE)), true, 20_000))
        .isFalse();
  }

  @Test
  void aShortSilenceOfTheOthersIsNoOutage() {
    List<ReplicaStatus> alone = List.of(standing(0, ReplicaStatus.Phase.MEMBER));

    assertThat(Election.isUnderWay(alone, true, 4_000)).isTrue();
    assertThat(Election.isUnderWay(alone, true, 6_000)).isFalse();
  }

  private static ReplicaStatus standing(int voter, ReplicaStatus.Phase phase) {
    Voter self = VOTERS.get(voter);
    Position at = new Position(1, 1, 1);
    Member member = new Member(self.name(), "", "", "", "");
    return new ReplicaStatus(
        self, member, phase, 7, at, VOTERS, List.of(), 1, false, at, null, 0, null, false);
  }
}

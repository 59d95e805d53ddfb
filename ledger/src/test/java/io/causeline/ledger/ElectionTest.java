package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final List<Voter> VOTERS =
      List.of(new Voter("a", "1", ""), new Voter("b", "1", ""), new Voter("c", "1", ""));

  @Test
  void aMajorityThatRunsIsElectingAndOneThatHasRestartedIsNot() {
    Standing first = standing(0, Standing.Phase.MEMBER);

    assertThat(
            Election.isUnderWay(List.of(first, standing(1, Standing.Phase.MEMBER)), true, 20_000))
        .isTrue();
    assertThat(Election.isUnderWay(List.of(first, standing(1, Standing.Phase.IDLE)), true, 20_000))
        .isFalse();
  }

  @Test
  void aShortSilenceOfTheOthersIsNoOutage() {
    List<Standing> alone = List.of(standing(0, Standing.Phase.MEMBER));

    assertThat(Election.isUnderWay(alone, true, 4_000)).isTrue();
    assertThat(Election.isUnderWay(alone, true, 6_000)).isFalse();
  }

  private static Standing standing(int voter, Standing.Phase phase) {
    Voter self = VOTERS.get(voter);
    Position at = new Position(1, 1, 1);
    Member member = new Member(self.name(), "", "", "", "");
    return new Standing(self, member, phase, 7, at, VOTERS, List.of(), 1, false, at, null, 0, null);
  }
}

package io.causeline.ledger.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Member;
import io.causeline.ledger.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void aSuccessorThatIsReplacedHandsOnTheVoteThatItWaitedFor() {
    List<Voter> voters = IntStream.range(0, 5).mapToObj(MembershipTest::voter).toList();
    List<Member> members = IntStream.range(0, 5).mapToObj(i -> TestCluster.member(i, 1)).toList();

    Membership corrected =
        new Membership(members, Map.of(), voters)
            .admit(TestCluster.member(5, 1), "m0")
            .admit(TestCluster.member(6, 1), "m5");

    List<Voter> target = corrected.target(voters, List.of(voter(6)));
    assertThat(Membership.names(target)).containsExactly("m1", "m2", "m3", "m4", "m6");
    assertThat(corrected.withVoters(target).leaving()).containsOnlyKeys("m5");
    assertThat(corrected.dismiss("m5").withVoters(target).members())
        .map(Member::name)
        .containsExactly("m1", "m2", "m3", "m4", "m6");
  }

  private static Voter voter(int i) {
    return new Voter("m" + i, "life", "");
  }
}

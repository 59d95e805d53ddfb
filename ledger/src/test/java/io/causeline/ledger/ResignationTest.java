package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.membership.Voter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResignationTest {
  @Test
  void aLeadThatIsHandedOnReachesEveryVoter() {
    List<Voter> voters =
        Stream.of("d", "a", "e", "c", "b").map(name -> new Voter(name, "life", "")).toList();

    assertThat(
            Stream.iterate("c", name -> Voter.nextAfter(name, voters).orElseThrow().name())
                .limit(6))
        .containsExactly("c", "d", "e", "a", "b", "c");
  }
}

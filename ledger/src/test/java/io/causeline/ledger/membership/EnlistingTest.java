package io.causeline.ledger.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Member;
import io.causeline.ledger.group.Consent;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whether a member without a vote takes a vote when the cluster recovers without "d" and "e". */
class EnlistingTest {
  private static final List<Voter> VOTERS =
      Stream.of("a", "b", "c", "d", "e").map(name -> new Voter(name, "1", "")).toList();

  @Test
  void lostVotersKeepTheirPlacesWhileThreeDisksAreIntact() {
    Proposal proposal = recover(intact("a"), intact("b"), intact("c"), empty("spare"));

    assertThat(proposal.dismissed()).isEmpty();
    assertThat(Membership.names(proposal.voters())).isEqualTo(Membership.names(VOTERS));
    assertThat(proposal.lossy()).isFalse();
  }

  @Test
  void withFewerItTakesOne() {
    Proposal proposal = recover(intact("a"), intact("b"), empty("c"), empty("spare"));

    assertThat(proposal.dismissed()).containsExactly("d");
    assertThat(proposal.lossy()).isTrue();
  }

  private static Proposal recover(ReplicaStatus... answers) {
    return requireNonNull(Recovery.plan(List.of(answers), absent -> false, 0).proposal());
  }

  private static ReplicaStatus intact(String name) {
    return standing(name, 7, new Position(1, 1, 1));
  }

  private static ReplicaStatus empty(String name) {
    return standing(name, 0, Position.NONE);
  }

  private static ReplicaStatus standing(String name, long cluster, Position at) {
    return new ReplicaStatus(
        new Voter(name, "1", ""),
        new Member(name, "", "", "", ""),
        ReplicaStatus.Phase.IDLE,
        cluster,
        at,
        VOTERS,
        List.of(),
        at.generation(),
        false,
        at,
        null,
        0,
        new Consent(List.of("d", "e"), Set.of()),
        false);
  }
}

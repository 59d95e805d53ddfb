package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.group.Voter;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Whom leader "a" hands the lead to. Each text has the voters that b, c, d or e can call. */
class CallersTest {
  @Test
  void theLeadGoesToTheVoterThatIsInTouchWithMost() {
    assertThat(successor("cde", "bde", "abce", "bcd")).contains("d");
    assertThat(successor("cde", "abde", "abce", "abcd")).contains("c");
    assertThat(successor("cde", "bde", "bce", "bcd")).contains("b");
  }

  @Test
  void itStaysIfNoOtherWouldDoBetter() {
    assertThat(successor("", "abde", "abce", "abcd")).isEmpty();
    assertThat(successor("c", "b", "abce", "abcd")).isEmpty();
    assertThat(successor("", "", "", "")).isEmpty();
  }

  private static Optional<String> successor(String... called) {
    Map<Voter, Set<String>> reaches = new HashMap<>();
    for (int i = 0; i < called.length; i++) {
      reaches.put(voter("bcde".substring(i, i + 1)), Set.of(called[i].split("")));
    }
    return new Callers.Reaches(reaches).betterThan(voter("a")).map(Voter::name);
  }

  private static Voter voter(String name) {
    return new Voter(name, "", "");
  }
}

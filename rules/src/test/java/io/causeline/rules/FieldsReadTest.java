package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FieldsReadTest {
  private static final String PAY = "rule a { never any sends Pay(card.number: c) }";

  private static List<String> added(String installed, String next, String... off)
      throws RuleException {
    Map<String, String> texts =
        Map.of("own", installed, "other", "rule o { never any sends Go(id: i) }");
    return FieldsRead.added(texts, Set.of(off), RuleSets.compile(texts, "own", "f", next));
  }

  @Test
  void onlyWhatNoSetReadBeforeIsNew() throws RuleException {
    assertThat(added(PAY, PAY + " show pin rule b { never any sends Go(id: i, total(): t) }"))
        .containsExactly("*.pin", "Go.total()");
  }

  @Test
  void aFieldThatOnlyARuleWhichIsOffHadNamedIsNew() throws RuleException {
    String both = PAY + PAY.replace("rule a", " rule b");

    assertThat(added(PAY, both, "a")).containsExactly("Pay.card.number");
    assertThat(added(PAY, PAY + " rule b { never any sends Go }", "a")).isEmpty();
  }

  @Test
  void aFieldThatIsNoLongerHashedIsNew() throws RuleException {
    assertThat(added("hash field card " + PAY, PAY)).containsExactly("Pay.card.number");
    assertThat(added(PAY, "hash field card " + PAY)).containsExactly("Pay.card.number (hashed)");
  }
}

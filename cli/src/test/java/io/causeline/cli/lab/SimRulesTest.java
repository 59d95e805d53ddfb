package io.causeline.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.Refusal;
import io.causeline.workload.RuleFile;
import org.junit.jupiter.api.Test;

class SimRulesTest {
  private static final String REFERENCE = RuleFile.REFERENCE.text();
  private static final String PAID_RELEASE = RuleFile.PAID_RELEASE.text();
  private static final String OWN =
      """
      # The operator's.
      rule answered { when Till sends Ask(id: i) must cause any sends Tell(id: i) within 1s }
      """;

  @Test
  void replacesNoRulesOrTheLabs() throws Exception {
    assertThat(SimRules.next("", REFERENCE)).isEqualTo(REFERENCE);
    assertThat(SimRules.next(PAID_RELEASE, REFERENCE)).isEqualTo(REFERENCE);
    assertThat(SimRules.next(REFERENCE, PAID_RELEASE)).isEqualTo(PAID_RELEASE);
  }

  @Test
  void addsToTheOperatorsRulesOnce() throws Exception {
    String both = SimRules.next(OWN, REFERENCE);

    assertThat(both).startsWith(OWN).endsWith(REFERENCE);
    assertThat(SimRules.next(both, REFERENCE)).isEqualTo(both);
    assertThat(SimRules.next(both, PAID_RELEASE)).isEqualTo(both);
  }

  @Test
  void refusesToReplaceARuleOfTheSameName() {
    assertThatThrownBy(() -> SimRules.next(OWN.replace("answered", "paid-release"), REFERENCE))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("already a rule named 'paid-release'");
  }

  @Test
  void refusesADeclarationThatChangesTheOperatorsRule() {
    assertThatThrownBy(
            () -> SimRules.next(OWN, "hash field id\n" + OWN.replace("answered", "hashed")))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("would change a rule");
  }
}

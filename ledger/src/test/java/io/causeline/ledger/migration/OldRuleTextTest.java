package io.causeline.ledger.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OldRuleTextTest {
  @Test
  void aClausesKindsAreItsActorsAndNoMessageOrField() {
    var text =
        new OldRuleText(
            """
            rule paid {
              when Yard sends Ship(order: o)
              must be preceded by Till(o) sends Pay(order: o) or "bank-entity"(-1) fails
                through Relay(o), Clerk unless Boss leaves Void unhandled between within 2s
              must cause Truck starts within 1s
            }
            """);

    assertThat(text.kindsOf("paid", 1))
        .containsOnly("Till", "bank-entity", "Relay", "Clerk", "Boss");
    assertThat(text.kindsOf("paid", 2)).containsOnly("Truck");
  }
}

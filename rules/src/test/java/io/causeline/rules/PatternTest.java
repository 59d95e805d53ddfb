package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PatternTest {
  @Test
  void spacingCountsOnlyInsideQuotes() throws RuleException {
    String rule = "rule r { never Till sends Pay( note:\"a, b\" ) }";
    Pattern pattern = RuleCompiler.compile("", rule).rules().get(0).patterns().get(0);

    assertThat(pattern.isAmong(List.of("Till fails", "Till sends Pay(note: \"a, b\")"))).isTrue();
    assertThat(pattern.isAmong(List.of("Till sends Pay(note: \"a,b\")"))).isFalse();
    assertThat(pattern.isAmong(List.of())).isFalse();
  }

  @Test
  void anErrorOutlastsAnEditOfTheLayoutAlone() throws RuleException {
    String error = ruleOf("Pay( ordre:o )").trigger().error("no such field");

    assertThat(ruleOf("Pay(ordre: o)").hasPlaceOf(error)).isTrue();
    assertThat(ruleOf("Pay(order: o)").hasPlaceOf(error)).isFalse();
  }

  @Test
  void anErrorOutlastsTheRenamingOfItsVariablesAlone() throws RuleException {
    String error = ruleOf("Pay(ordre: o, done: true) where o > 1").trigger().error("no such field");

    assertThat(ruleOf("Pay(ordre: order, done: true) where order > 1").hasPlaceOf(error)).isTrue();
    assertThat(ruleOf("Pay(order: order, done: true) where order > 1").hasPlaceOf(error)).isFalse();
    assertThat(ruleOf("Pay(ordre: o, done: d) where o > 1").hasPlaceOf(error)).isFalse();
  }

  private static Rule ruleOf(String message) throws RuleException {
    return RuleCompiler.compile("", "rule r { never Till sends " + message + " }").rules().get(0);
  }
}

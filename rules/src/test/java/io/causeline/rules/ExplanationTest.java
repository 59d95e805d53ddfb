package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExplanationTest {
  @Test
  void saysWhatIsCapturedKeyedAndKept() throws RuleException {
    RuleSet rules = RuleCompiler.compile(Samples.FREIGHT);
    assertThat(Explanation.plan(rules))
        .containsSubsequence(
            "  Dock sends DockRelease(shipment, truck)",
            "  on every message that has it: shipment",
            "rule paid-release",
            "    key: s",
            "    keeps each matching event until any sends Delivered(shipment: s)",
            "rule settle",
            "    key: g, x",
            "    keeps each unsettled trigger for 2s");
    assertThat(Explanation.warnings(rules)).isEmpty();
  }

  @Test
  void warnsOfAHashedKindThatMayBeMisspelt() throws RuleException {
    String rule = "rule r { when Orders(o) stops must cause any sends Gone within 1s }";
    assertThat(
            Explanation.warnings(
                Samples.compile("hash actor Ordrs " + rule.replace("Orders(o)", "any"))))
        .anyMatch(warning -> warning.contains("hashed kind 'Ordrs'"));
    assertThat(Explanation.warnings(Samples.compile("hash actor Orders " + rule)))
        .noneMatch(warning -> warning.contains("hashed kind"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          when A(a) stops must be preceded by B(a) stops                          | unbounded look-back
          history from A(a) starts when A(a) stops must be preceded by B(a) stops | or an 'until'
          when A(a) fails then A(a) stops must cause B(a) stops within 1s         | earlier events of 'when'
          when A(a) stops or B(a) stops where a > 1 must cause C(a) stops within 1s | last alternative
          when A(a) stops must cause B stops within 1s                            | empty key
          when A(a) stops must cause B(a) stops within 2 steps                    | idle actor
          when A(a) stops must cause B(a) sends M(x: b) within 1s                 | 'b' is used only once
          """)
  void warns(String body, String warning) throws RuleException {
    assertThat(Explanation.warnings(Samples.compile("rule r { " + body + " }")))
        .singleElement()
        .asString()
        .contains(warning);
  }
}

package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccidentalOrderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      must be preceded by Pay sends Ack(id: s) within 5s                     | 1
      must be preceded by Pay sends Ack(id: s) through Shipment(s) within 5s | 0
      must not be preceded by Pay sends Ack(id: s) within 5s                 | 0
      must be caused by Pay sends Ack(id: s) within 5s                       | 0
      must be followed by Pay sends Ack(id: s) within 5s                     | 0
      """)
  void onlyPlainPrecededByIsToldOfThrough(String clause, int notes) throws RuleException {
    String rule = "rule paid { when Dock sends Go(id: s) " + clause + " }";

    assertThat(AccidentalOrder.notes(RuleCompiler.compile("a.rules", rule)))
        .hasSize(notes)
        .allMatch(note -> note.startsWith("paid, clause 1: ") && note.contains("'through'"));
  }
}

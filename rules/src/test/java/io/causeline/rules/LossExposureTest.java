package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossExposureTest {
  private static final String HISTORY =
      "history from any receives Book(id: s) until any sends Done(id: s) ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      true  | must be followed by Pay(s) sends Ack(id: s)                   | sends Ack(id: s) within 1h'
      false | must be preceded by Pay(s) sends Ack(id: s) within 24h        | its violations unchecked for 1d
      false | must not be preceded by Pay(s) sends Ack(id: s)               | every trigger unchecked for good
      false | must not be concurrent with any sends Ack(id: s) within 5m    | within 5m of it
      true  | must be preceded by Pay(s) sends Ack(id: s)                   |
      true  | must be followed by Pay(s) sends Ack(id: s) within 1h         |
      false | must be caused by any sends Ack(id: s) within 1h              |
      false | must be preceded by any sends Ack(id: s) within 5s            |
      """)
  void onlyAFormThatEveryLossTouchesGetsANote(boolean history, String clause, String advice)
      throws RuleException {
    List<String> notes = notes((history ? HISTORY : "") + "when any sends Go(id: s) " + clause);
    if (advice == null) {
      assertThat(notes).isEmpty();
    } else {
      assertThat(notes).singleElement().asString().contains(advice).doesNotContain("look back");
    }
  }

  @Test
  void aSequenceGetsANoteUnlessItHasAHistory() throws RuleException {
    String rule = "never any sends Go(id: s) then any sends Ack(id: s)";
    assertThat(notes(rule)).singleElement().asString().contains("'history from'");
    assertThat(notes(HISTORY + rule)).isEmpty();
    assertThat(notes(rule + " within 5s")).isEmpty();
  }

  @Test
  void theFormThatLooksBackFromTheEndCompilesAndGetsNoNote() throws RuleException {
    String note =
        notes(
                HISTORY
                    + "when Ship(s) receives Book(id: s) must be followed by Ship(s) sends Ack(id: s)")
            .get(0);
    String better = note.substring(note.indexOf("'when") + 1, note.length() - 1);

    assertThat(better)
        .isEqualTo("when any sends Done(id: s) must be preceded by Ship(s) sends Ack(id: s)");
    assertThat(notes(HISTORY + better)).isEmpty();
  }

  private static List<String> notes(String body) throws RuleException {
    return LossExposure.notes(RuleCompiler.compile("test.rules", "rule r { " + body + " }"));
  }
}

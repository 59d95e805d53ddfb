package io.causeline.engine.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.rules.Clause;
import io.causeline.rules.RuleCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SummaryTest {
  @Test
  void aSuspectWhoseChainHasTheEventSaysWhatIsInDoubt() throws Exception {
    String rule =
        "rule r { when any sends Release(truck: t)"
            + " must be followed by Truck(t) sends Confirm within 5 steps or 30s }";
    Clause clause = RuleCompiler.compile("f", rule).rules().get(0).clauses().get(0);
    Event release = send("Release");
    List<Event> confirm = List.of(send("Confirm"));

    assertThat(Summary.of(release, clause, confirm, false, false))
        .endsWith("it is in doubt whether the Confirm followed within 5 steps and 30s");
    assertThat(Summary.of(release, clause, List.of(), false, false))
        .endsWith("no Confirm followed within 30s");
    assertThat(Summary.of(release, clause, confirm, true, true))
        .endsWith("no Confirm followed within 5 steps");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "any sends Pay unless any sends Close between | no Pay before it within 5s, other than with Close between",
        "2 distinct v of any sends Pay(by: v) | fewer than 2 distinct values in Pay before it within 5s"
      })
  void itDeniesNoEventThatOnlyDidNotCount(String target, String words) throws Exception {
    String rule = "rule r { when any sends Release must be preceded by " + target + " within 5s }";
    Clause clause = RuleCompiler.compile("f", rule).rules().get(0).clauses().get(0);

    assertThat(Summary.of(send("Release"), clause, List.of(send("Pay")), false, true))
        .endsWith(words);
  }

  private static Event send(String message) throws Exception {
    return Json.MAPPER.readValue(
        """
        {"id": "e", "kind": "send", "node": "n", "actor": "Dock/1", "message": "%s", "fields": {},
         "time": "2027-01-04T10:00:00Z"}"""
            .formatted(message),
        Event.class);
  }
}

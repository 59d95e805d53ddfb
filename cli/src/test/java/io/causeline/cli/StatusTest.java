package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.Status;
import io.causeline.cli.gate.GateResult;
import io.causeline.cli.gate.GateWait;
import io.causeline.cli.operate.StatusText;
import io.causeline.report.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands make of a cluster's status. */
class StatusTest {
  private static final Instant ENDED = Instant.parse("2027-01-04T10:00:00Z");

  @Test
  void warnsOfClusterTimeThatIsFarFromTheWallClock() throws IOException {
    assertThat(StatusText.of(status(Instant.now().minus(Duration.ofHours(8)), 0, 1, "exited")))
        .contains("s behind this machine's clock");
  }

  @Test
  void aMonitorThatHasNotOpenedTheLedgerDeniesNothing() throws IOException {
    String json =
        """
        {"monitor": "m", "now": "%s", "off": [], "monitors": [], "nodes": [], "rules": []}
        """;

    assertThat(StatusText.of(Json.MAPPER.readValue(json.formatted(ENDED), Status.class)))
        .contains("not known")
        .doesNotContain("0 reports", "No application", "No rules", "Nothing is checked");
  }

  @Test
  void addsUpTheMessagesAndRecordsOfTheMonitorsThatAreUp() throws IOException {
    String monitor =
        """
        {"name": "m", "up": %b, "state": "checking",
         "figures": {"messagesCheckedTotal": 100, "recordsCheckedTotal": 240}}
        """;
    String json =
        """
        {"monitor": "m", "now": "%1$s", "checkedThrough": "%1$s", "off": [], "nodes": [],
         "rules": [], "monitors": [%2$s, %2$s, %3$s]}
        """
            .formatted(ENDED, monitor.formatted(true), monitor.formatted(false));

    assertThat(StatusText.of(Json.MAPPER.readValue(json, Status.class)))
        .contains("have read 200 messages in 480 records");
  }

  @Test
  void showsWhatARuleCosts() throws IOException {
    assertThat(StatusText.of(status(ENDED, 0, 1, "exited")))
        .containsPattern("cpu +state +questions\n.* 1.25 s +34 MB +56$");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      3,  0, 0, 1, exited, the command exited with 3
      0, -1, 0, 1, exited, checking had not finished
      0,  0, 1, 1, exited, 1 gap
      0,  0, 0, 2, exited, no verdict yet for 1 trigger
      0,  0, 0, 1, live,   outlived the command
      """)
  void theGateFailsOnWhatIsNotKnownToHaveHeld(
      int exit, int seconds, int gaps, int triggers, String node, String cause) throws IOException {
    GateWait wait = new GateWait();
    wait.isOver(false, status(ENDED, gaps, triggers, node));
    wait.isOver(false, status(ENDED, ENDED.plusSeconds(seconds), gaps, triggers, node));

    assertThat(GateResult.failures(exit, wait, List.of(), false))
        .singleElement()
        .asString()
        .contains(cause);
  }

  @ParameterizedTest(name = "the monitor knew of it: {0}")
  @ValueSource(booleans = {true, false})
  void theGateChecksWhatAJvmDidAfterTheCommandEnded(boolean connected) throws IOException {
    GateWait wait = new GateWait();
    Instant exit = ENDED.plusSeconds(3);

    assertThat(wait.isOver(!connected, status(ENDED, 0, 1, connected ? "live" : "exited")))
        .isFalse();
    assertThat(wait.isOver(false, status(exit, exit.minusSeconds(1), 0, 1, "exited"))).isFalse();
    assertThat(GateResult.failures(0, wait, List.of(), false))
        .containsExactly("checking had not finished; raise --wait");
    assertThat(wait.isOver(false, status(exit.plusSeconds(1), exit, 0, 1, "exited"))).isTrue();
    assertThat(GateResult.failures(0, wait, List.of(), false)).isEmpty();
  }

  private static Status status(Instant now, int gaps, int triggers, String node)
      throws IOException {
    return status(now, now, gaps, triggers, node);
  }

  private static Status status(Instant now, Instant checked, int gaps, int triggers, String node)
      throws IOException {
    String json =
        """
        {"monitor": "m", "now": "%1$s", "checkedThrough": "%5$s", "gaps": %2$d, "off": [],
         "monitors": [], "nodes": [{"name": "n", "state": "%4$s", "since": "%1$s"}],
         "rules": [{"name": "r", "neverMatched": [],
                    "cost": {"cpuMicros": 1250000, "stateBytes": 34000000, "questions": 56},
                    "counts": {"triggers": %3$d, "held": 1, "matched": [], "errors": []}}]}
        """;
    return Json.MAPPER.readValue(json.formatted(now, gaps, triggers, node, checked), Status.class);
  }
}

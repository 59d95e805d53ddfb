package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.Status;
import io.causeline.report.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the commands make of a cluster's status. */
class StatusTest {
  private static final Instant ENDED = Instant.parse("2027-01-04T10:00:00Z");

  @Test
  void warnsOfClusterTimeThatIsFarFromTheWallClock() throws IOException {
    assertThat(StatusText.of(status(Instant.now().minus(Duration.ofHours(8)), 0, 1, "exited")))
        .contains("s behind this machine's clock");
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
    Status status = status(ENDED.plusSeconds(seconds), gaps, triggers, node);

    assertThat(GateResult.failures(exit, status, ENDED)).singleElement().asString().contains(cause);
  }

  private static Status status(Instant now, int gaps, int triggers, String node)
      throws IOException {
    String json =
        """
        {"monitor": "m", "now": "%1$s", "checkedThrough": "%1$s", "gaps": %2$d, "off": [],
         "monitors": [], "nodes": [{"name": "n", "state": "%4$s", "since": "%1$s"}],
         "rules": [{"name": "r", "neverMatched": [],
                    "counts": {"triggers": %3$d, "held": 1, "matched": [], "errors": []}}]}
        """;
    return Json.MAPPER.readValue(json.formatted(now, gaps, triggers, node), Status.class);
  }
}

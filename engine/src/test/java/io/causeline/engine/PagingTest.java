package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of the reports that assume a history are sure enough to page. */
class PagingTest {
  private static final String RULE =
      """
      rule paid {
        history from any sends Book(shipment: s)
        when Dock sends Release(shipment: s)
        must be preceded by any sends Ack(shipment: s) %s
      }
      """;

  private record Book(long shipment) {}

  @ParameterizedTest
  @CsvSource({
    "'', false, true",
    "'', true, false",
    "within 1h, true, false",
    "within 5s, true, true"
  })
  void itPagesUnlessALossLiesInTheWindowBeforeTheHistory(
      String window, boolean loses, boolean pages) throws RuleException {
    Scene scene = new Scene(RULE.formatted(window));
    scene.pass(ofSeconds(1));
    if (loses) {
      scene.east.declaresLoss("the ring was full");
    }

    Report report = violate(scene);

    assertThat(report.assumptions()).containsExactly(Report.HISTORY);
    assertThat(report.pages()).isEqualTo(pages);
  }

  @Test
  void soDoesThatOfARuleWhichWasAddedToARunningSystem() throws RuleException {
    Scene scene = new Scene("rule other { never Dock fails }");
    scene.east.start("Dock", 2).wakes().sends(new Release(6));
    scene.pass(ofSeconds(3));
    scene.apply(RULE.formatted(""));
    scene.east.takePlan();
    scene.west.takePlan();

    assertThat(violate(scene).pages()).isTrue();
  }

  private static Report violate(Scene scene) {
    scene.pass(ofSeconds(10));
    scene.east.start("Office", 1).wakes().sends(new Book(7));
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(3));
    assertThat(scene.reports()).hasSize(1);
    return scene.reports().get(0);
  }
}

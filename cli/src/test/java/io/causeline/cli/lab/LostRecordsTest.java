package io.causeline.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.HangsOn;
import io.causeline.verifier.Verdict;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostRecordsTest {
  private final LostRecords lost = new LostRecords("sim-7", 30_000_000, 31_000_000);

  @ParameterizedTest
  @CsvSource({
    "claim-closed, 25, sim-7, true",
    "claim-closed, 31, sim-7, true",
    "claim-closed, 24, sim-7, false",
    "claim-closed, 32, sim-7, false",
    "claim-closed, 28, sim-8, false",
    "claim-closed, 28,, false",
    "claim-paid, 28, sim-7, false"
  })
  void aMissingStopIsExcusedOnlyByALossInItsWindow(
      String rule, int second, @Nullable String hangsOn, boolean excused) {
    assertThat(lost.mayHoldStopOf(violation(rule, second, hangsOn))).isEqualTo(excused);
  }

  @ParameterizedTest
  @CsvSource({
    "claim-paid, 91, sim-7, true",
    "claim-paid, 92, sim-7, false",
    "claim-paid, 29, sim-7, false",
    "claim-paid, 40,, false",
    "paid-release, 40, sim-7, false"
  })
  void soIsAMissingEarlierEvent(
      String rule, int second, @Nullable String hangsOn, boolean excused) {
    assertThat(lost.mayHoldEarlierEventOf(violation(rule, second, hangsOn))).isEqualTo(excused);
  }

  private static Verdict.Violated violation(String rule, int second, @Nullable String lostNode) {
    HangsOn hangsOn = lostNode == null ? null : new HangsOn("gap", "reason", lostNode, null, null);
    return new Verdict.Violated(
        rule,
        1,
        Map.of(),
        "sim-1",
        second * 1_000_000L,
        false,
        false,
        hangsOn != null,
        hangsOn,
        List.of());
  }
}

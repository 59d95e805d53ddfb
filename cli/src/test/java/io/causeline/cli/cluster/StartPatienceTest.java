package io.causeline.cli.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.ApiClient;
import io.causeline.ledger.Views;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartPatienceTest {
  private static final String STUCK = "there is no majority, so nothing is acknowledged";

  @ParameterizedTest
  @ValueSource(strings = {ApiClient.NOT_LISTENING, Views.CATCHING_UP, Views.STARTING_FROM + "m1"})
  void onlyTheTimeWithNoWorkOnALedgerCounts(String work) {
    var patience = new StartPatience(0);

    assertThat(patience.isOver(List.of(STUCK, work), MINUTES.toNanos(60))).isFalse();
    assertThat(patience.isOver(List.of(STUCK), MINUTES.toNanos(62))).isFalse();
    assertThat(patience.isOver(List.of(STUCK), MINUTES.toNanos(64))).isTrue();
  }
}

package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseLogTest {
  private final PhaseLog log = new PhaseLog();

  @Test
  void aReaderGetsWhatIsNew() {
    log.note(Phase.JUDGED, 7, 100);
    log.note(Phase.JUDGED, 8, 200);

    assertThat(from(1)).hasSize(2).endsWith("next 2 0");
    assertThat(from(1).get(0)).startsWith("JUDGED 8 200 ");
    assertThat(from(Long.MAX_VALUE)).containsExactly("next 2 0");
  }

  @Test
  void aSlowReaderIsToldHowManyItMissed() {
    for (int time = 0; time < 70_000; time++) {
      log.note(Phase.TAKEN, 0, time);
    }

    assertThat(from(4_000).get(0)).startsWith("TAKEN 0 4464 ");
    assertThat(from(4_000)).endsWith("next 70000 464");
  }

  private List<String> from(long number) {
    var out = new StringBuilder();
    log.write(number, 1_000_000, out);
    return out.toString().lines().toList();
  }
}

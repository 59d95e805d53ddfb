package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.View;
import io.causeline.ledger.store.SimStore;
import io.causeline.monitor.leader.Pulse;
import io.causeline.report.Findings;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalenessTest {
  private static final long SECOND = 1_000_000;
  private static final long CHECKED = 1_000 * SECOND;

  @Test
  void anOldCheckedThroughIsThisMonitorsProblemOrElseAWarning() {
    try (SimStore store = new SimStore(List.of())) {
      store.found(false, CHECKED);
      Map<Integer, Long> all =
          IntStream.range(0, Keys.PARTITIONS)
              .boxed()
              .collect(Collectors.toMap(it -> it, it -> CHECKED));
      store.submit(new Findings(List.of(), List.of(), List.of(), all, Map.of()), CHECKED + SECOND);
      View old = store.view();

      assertThat(Staleness.problem(old, CHECKED + 9 * SECOND)).isNull();
      assertThat(Staleness.problem(old, CHECKED + 20 * SECOND)).contains("19 s old");

      store.submit(Pulse.NOTHING, CHECKED + 20 * SECOND);
      assertThat(Staleness.problem(store.view(), CHECKED + 20 * SECOND)).isNull();
      assertThat(Staleness.warning(store.view(), CHECKED + 20 * SECOND)).contains("last 20 s");
    }
  }
}

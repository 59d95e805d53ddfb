package io.causeline.monitor.story;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.StoredFindings;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GapTimesTest {
  private final List<String> happened = new ArrayList<>();

  /** It has three gaps, at the times 1 to 3. Each is so large that it fills a page. */
  private final StoredFindings ledger =
      (StoredFindings)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {StoredFindings.class},
              (proxy, method, arguments) -> gapsAfter((Long) arguments[0]));

  private List<StoredFindings.Change<Gap>> gapsAfter(long sequence) {
    if (sequence == 3) {
      return List.of();
    }
    Instant time = Times.instant(sequence + 1);
    var gap =
        new Gap("g" + (sequence + 1), List.of("r"), time, time, "", null, null, null, List.of());
    happened.add("read " + gap.id());
    return List.of(new StoredFindings.Change<>(sequence + 1, gap));
  }

  @Test
  void eachPageOfGapsIsUsedBeforeTheNextIsRead() {
    new GapTimes().overlapping(1, 2, ledger).forEach(gap -> happened.add("used " + gap.id()));

    assertThat(happened).containsExactly("read g1", "used g1", "read g2", "used g2", "read g3");
  }
}

package io.causeline.agent.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiringMapTest {
  private long now;

  @Test
  void onlyTheKeysThatAreTooOldAreForgotten() {
    var map = new ExpiringMap<Long>(Duration.ofNanos(2), () -> now);
    for (; now < 6; now++) {
      map.put(now, now);
    }
    List<Long> kept = new ArrayList<>();
    for (long key = 0; key < 6; key++) {
      map.update(key, value -> kept.add(value) ? value : null);
    }
    assertThat(kept).containsExactly(3L, 4L, 5L);

    now = 8;
    map.expire();
    assertThat(map.isEmpty()).isTrue();
  }
}

package io.causeline.api.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Gap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LastingGapsTest {
  @Test
  void aGapsVersionsArePostedInOrderAndEndWithItsLatest() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      LastingGaps lasting = new LastingGaps();
      List<News.OfGap> posted = new ArrayList<>();
      List<String> rules = new ArrayList<>(List.of("first"));
      long nanos = 0;
      for (int version = 1; version <= 10; version++) {
        if (random.nextInt(3) == 0) {
          rules.add("rule-" + version);
        }
        Instant to = Instant.ofEpochSecond(version);
        var gap =
            new Gap("g", List.copyOf(rules), Instant.EPOCH, to, "off", null, null, null, List.of());
        var news = new News.OfGap(version, gap);
        if (lasting.admit(news, nanos)) {
          posted.add(news);
        }
        nanos += Duration.ofSeconds(random.nextInt(20)).toNanos();
        posted.addAll(lasting.due(nanos));
      }
      posted.addAll(lasting.due(nanos + LastingGaps.ENDED_AFTER.toNanos()));

      assertThat(posted).map(News::position).as("seed %d", seed).isSorted().endsWith(10L);
    }
  }
}

package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.RecordKind;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KilledContainersTest {
  @Test
  void theEngineAgreesWithTheVerifier() {
    Campaign campaign =
        Campaign.run(
            LongStream.of(0, Twist.FIRST_GONE, Twist.FIRST_CROSSING)
                .flatMap(first -> LongStream.range(0, 40).map(at -> first + 6_000_000_000L + at)));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void aContainerMayOweAStart() {
    var owing = new AtomicInteger();
    Consumer<Monitors> count =
        monitors -> {
          if (monitors.agents.container.owed().stream()
              .anyMatch(it -> it.kind == RecordKind.START)) {
            owing.incrementAndGet();
          }
        };
    Campaign campaign =
        Campaign.run(
            LongStream.range(166_000_000_000L, 166_000_000_030L), it -> it.run(true, count));

    assertThat(campaign.failures).isEmpty();
    assertThat(owing).hasValueGreaterThan(5);
  }
}

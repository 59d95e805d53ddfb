package io.causeline.engine.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchRingTest {
  @ParameterizedTest(name = "{0} pages")
  @ValueSource(ints = {0, 1, 3})
  void givesBackABatchAsItWasOrNotAtAll(int pages) {
    var left = new AtomicInteger(pages);
    var ring =
        new BatchRing(words -> left.getAndDecrement() > 0 ? LongBuffer.allocate(words) : null);
    var random = new Random(pages);
    List<byte[]> batches = new ArrayList<>();
    List<Long> places = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      byte[] batch = new byte[1 + random.nextInt(1 << 20)];
      random.nextBytes(batch);
      batches.add(batch);
      places.add(ring.add(batch));

      for (int at = 0; at <= count; at++) {
        byte[] kept = ring.get(places.get(at), batches.get(at).length);
        assertThat(kept == null ? count - at >= 2 * pages : Arrays.equals(kept, batches.get(at)))
            .as("batch %d of %d", at, count)
            .isTrue();
      }
    }
    assertThat(ring.get(places.get(0), batches.get(0).length)).isNull();
  }
}

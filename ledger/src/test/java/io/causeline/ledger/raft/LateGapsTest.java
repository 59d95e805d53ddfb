package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Samples;
import io.causeline.ledger.Series;
import io.causeline.ledger.TestCluster;
import io.causeline.report.Findings;
import io.causeline.wire.Keys;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No gap is stored that was made before {@code checkedThrough} moved on, if that is long ago. */
@Timeout(200)
class LateGapsTest {
  private static final long SECOND = 1_000_000;

  @TempDir Path dir;
  private final long start = TestCluster.now();

  @ParameterizedTest(name = "the writer is {0} after the leader")
  @ValueSource(ints = {0, 1})
  void aRefusedSeriesStoresOnlyItsReports(int place) throws Exception {
    AtomicLong now = new AtomicLong(start);
    try (TestCluster cluster = new TestCluster(dir, 3)) {
      cluster.clock = now::get;
      Ledger writer = cluster.startAll().get((cluster.leader() + place) % 3);
      Series series = new Series();
      long passed = start + SECOND;
      now.set(passed);
      Map<Integer, Long> all = new HashMap<>();
      IntStream.range(0, Keys.PARTITIONS).forEach(partition -> all.put(partition, passed));
      writer.submit(new Findings(List.of(), List.of(), List.of(), all, Map.of())).get();
      now.addAndGet(7 * SECOND);
      writer.submit(findings(1), series, start).get();
      now.addAndGet(2 * SECOND);
      writer.submit(findings(2), series, passed).get();

      var late = writer.submit(findings(3), series, start);
      var other = writer.assign(List.of("m0"));
      assertThatThrownBy(late::get).hasCauseInstanceOf(RefusedException.class);
      assertThatThrownBy(writer.submit(findings(4), series, Long.MAX_VALUE)::get)
          .hasCauseInstanceOf(RefusedException.class);
      other.get();

      assertThat(series.isRefused()).isTrue();
      assertThat(writer.view().reports()).isEqualTo(4);
      assertThat(writer.view().gaps()).isEqualTo(2);
      assertThat(writer.view().checkedThrough().get(0)).isEqualTo(start + 2 * SECOND);
      assertThat(writer.view().workers()).containsExactly("m0");

      writer.submit(findings(5), new Series(), passed).get();
      assertThat(writer.view().gaps()).isEqualTo(3);
    }
  }

  private Findings findings(int number) {
    return new Findings(
        List.of(Samples.report(number)),
        List.of(Samples.gap("g" + number, null)),
        List.of(),
        Map.of(0, start + number * SECOND),
        Map.of());
  }
}

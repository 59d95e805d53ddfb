package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Timing;
import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.wire.Stamp;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoredSuspectsTest {
  private static final int STORED = 200_000;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final StoredSuspects suspects = new StoredSuspects(ledger(), tasks::add);
  private final Set<@Nullable Instant> searched = new HashSet<>();
  private int read;

  @Test
  void readsThemAllAndLeavesItsThreadToOthersBetweenPages() {
    StoredSuspects.Reading reading = suspects.read(Timing.RETRY);

    tasks.remove().run();
    assertThat(read).isLessThan(100);
    finish();

    assertThat(reading.triggers()).isCompleted();
    SuspectedTriggers triggers = reading.triggers().join();
    assertThat(
            IntStream.range(0, STORED).filter(at -> triggers.contains(Stamp.record(1, at))).count())
        .isEqualTo(STORED);
  }

  @Test
  void partitionsThatMoveDuringAReadingShareTheNext() {
    StoredSuspects.Reading first = suspects.read(Timing.RETRY);
    tasks.remove().run();

    StoredSuspects.Reading second = suspects.read(2 * Timing.RETRY);
    assertThat(suspects.read(3 * Timing.RETRY)).isEqualTo(second).isNotEqualTo(first);
    finish();

    assertThat(read).isEqualTo(2 * STORED);
  }

  @Test
  void aReadingThatHasNotBegunGoesBackAsFarAsAnyPartitionAsks() {
    StoredSuspects.Reading first = suspects.readFrom(7_000_000, Timing.RETRY);

    assertThat(suspects.readFrom(3_000_000, Timing.RETRY)).isEqualTo(first);
    finish();

    assertThat(read).isEqualTo(STORED);
    assertThat(searched).containsOnly(Instant.ofEpochSecond(3));
  }

  private void finish() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private StoredFindings.Page page(ReportSearch search, @Nullable String place, int limit) {
    searched.add(search.from());
    int from = place == null ? 0 : Integer.parseInt(place);
    int to = Math.min(STORED, from + limit);
    read += to - from;
    return new StoredFindings.Page(
        IntStream.range(from, to).mapToObj(StoredSuspectsTest::suspect).toList(),
        to == STORED ? null : Integer.toString(to));
  }

  private static Report suspect(int number) {
    return new Report(
        "",
        "rule",
        1,
        "",
        "",
        Map.of(),
        "1-" + number,
        List.of(),
        null,
        false,
        null,
        Instant.EPOCH,
        null,
        List.of(),
        List.of());
  }

  /** It has a silent node, and can only be searched for suspects. */
  private Ledger ledger() {
    var silent = new NodeState(1, "west", 0, NodeState.Status.SILENT, 0);
    View view = Samples.view(1, 0, StoredRules.NONE, List.of(), List.of(silent), List.of(0L));
    StoredFindings archive =
        stub(
            StoredFindings.class,
            (self, method, given) ->
                given == null
                    ? self
                    : page((ReportSearch) given[0], (String) given[1], (int) given[2]));
    return stub(
        Ledger.class, (self, method, given) -> method.getName().equals("view") ? view : archive);
  }

  private static <T> T stub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}

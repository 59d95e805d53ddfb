package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private final List<Findings> written = new ArrayList<>();
  private final List<CompletableFuture<Void>> answers = new ArrayList<>();
  private final Outbox outbox = new Outbox(ledger());
  private long now;

  @Test
  void aReportOvertakesThousandsOfGapsAndProgressDoesNot() {
    tick(List.of(), gaps(0, 3_000), 1);
    Report report = Samples.report("rule", Instant.EPOCH, 3);
    tick(List.of(report), List.of(), 2);

    assertThat(written).hasSize(2);
    assertThat(written.get(1).reports()).containsExactly(report);
    assertThat(gapsWritten()).hasSizeLessThan(1_000);

    for (int more = 3_000; written.stream().allMatch(it -> it.checkedThrough().isEmpty()); ) {
      assertThat(written).as("later gaps do not starve progress").hasSizeLessThan(10);
      answers.forEach(answer -> answer.complete(null));
      tick(List.of(), gaps(more, more += 1_000), 3);
    }
    assertThat(written.get(written.size() - 1).checkedThrough()).isEqualTo(Map.of(0, 1L));
    assertThat(gapsWritten()).isEqualTo(gaps(0, 3_000));
  }

  @Test
  void isFullOnlyUntilItsFindingsAreStored() {
    tick(List.of(), gaps(0, 20_000), 1);
    assertThat(outbox.full()).isTrue();

    for (int round = 0; round < 40; round++) {
      answers.forEach(answer -> answer.complete(null));
      tick(List.of(), List.of(), 1);
    }

    assertThat(gapsWritten()).hasSize(20_000);
    assertThat(outbox.full()).isFalse();
  }

  private void tick(List<Report> reports, List<Gap> gaps, long checkedThrough) {
    now += Checker.TICK_MICROS;
    outbox.add(new Findings(reports, gaps, List.of(), Map.of(0, checkedThrough), Map.of()), now);
    outbox.send(now, false);
  }

  private List<Gap> gapsWritten() {
    return written.stream().flatMap(findings -> findings.gaps().stream()).toList();
  }

  private static List<Gap> gaps(int from, int to) {
    return IntStream.range(from, to).mapToObj(id -> Samples.gap("g" + id, List.of())).toList();
  }

  /** It can only be submitted to. */
  private Ledger ledger() {
    return (Ledger)
        Proxy.newProxyInstance(
            Ledger.class.getClassLoader(),
            new Class<?>[] {Ledger.class},
            (proxy, submit, arguments) -> {
              written.add((Findings) arguments[0]);
              answers.add(new CompletableFuture<>());
              return answers.get(answers.size() - 1);
            });
  }
}

package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.HeapPool;
import io.causeline.ledger.Ledger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.ViolatedTrigger;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FindingsQueueTest {
  private final List<Findings> written = new ArrayList<>();
  private final List<CompletableFuture<Void>> answers = new ArrayList<>();
  private final FindingsQueue findingsQueue =
      new FindingsQueue(ledger(), HeapPool.unlimited().share(HeapPool.Use.FINDINGS, 60_000_000));
  private long now;
  private FindingsQueue.Round round = FindingsQueue.Round.SHORT;

  @Test
  void oneReportThatTwoKeysStateIsWrittenWithTheValuesOfBoth() {
    List<Report> stated =
        IntStream.of(1, 2)
            .mapToObj(
                item ->
                    new Report(
                        "race",
                        "rule",
                        1,
                        "",
                        "",
                        Map.of("i", item),
                        "1-1",
                        List.of(),
                        null,
                        true,
                        null,
                        Instant.EPOCH,
                        null,
                        List.of(),
                        List.of()))
            .toList();

    tick(stated, List.of(), 1);

    assertThat(written.get(0).reports()).isEqualTo(stated);
  }

  @Test
  void aLongRoundHasOneWriteNearItsEnd() {
    round = FindingsQueue.Round.EARLY_IN_LONG;
    Report report = Samples.report("rule", Instant.EPOCH, 3);
    IntStream.range(0, 6).forEach(time -> tick(List.of(report), List.of(), time));
    assertThat(written).hasSize(1);

    round = FindingsQueue.Round.LATE_IN_LONG;
    tick(List.of(), List.of(), 6);
    assertThat(written.get(1).reports()).containsExactly(report);
  }

  @Test
  void findingsLeaveThoughEveryTurnMissesItsRoundsEnd() {
    round = FindingsQueue.Round.EARLY_IN_LONG;
    Report report = Samples.report("rule", Instant.EPOCH, 3);
    IntStream.range(0, 9).forEach(time -> tick(List.of(report), List.of(), time));

    assertThat(written).hasSize(2);
  }

  @Test
  void aFloodNeedsShortRoundsBeforeItRunsOutOfRoom() {
    tick(List.of(Samples.report("rule", Instant.EPOCH, 3)), List.of(), 1);
    assertThat(findingsQueue.hasLittle()).isTrue();

    tick(List.of(Samples.report("rule", Instant.EPOCH, 1_300)), List.of(), 2);
    assertThat(findingsQueue.hasLittle()).isFalse();
    assertThat(findingsQueue.room()).isPositive();
  }

  @Test
  void aCheckpointWaitsForTheFindingsThatHaveNotYetLeft() {
    tick(List.of(Samples.report("rule", Instant.EPOCH, 3)), List.of(), 1);
    tick(List.of(), List.of(), 2);
    long write = findingsQueue.writeOfAllSoFar();

    answers.get(0).complete(null);
    findingsQueue.hurry();
    findingsQueue.send(now, false, round);
    assertThat(written).hasSize(2);
    assertThat(findingsQueue.hasStored(write)).isFalse();

    answers.get(1).complete(null);
    findingsQueue.send(now, false, round);
    assertThat(findingsQueue.hasStored(write)).isTrue();
  }

  @Test
  void progressAloneIsWrittenTwiceASecondAndReportsAtOnce() {
    IntStream.range(0, 20).forEach(time -> tick(List.of(), List.of(), time));
    assertThat(written).hasSize(2);

    Report report = Samples.report("rule", Instant.EPOCH, 3);
    tick(List.of(report), List.of(), 20);
    assertThat(written.get(2).reports()).containsExactly(report);
  }

  @Test
  void aNewEngineKeepsTheViolatedTriggersOfTheOldOne() {
    var violated = List.of(new ViolatedTrigger("rule", 1, 2, 3, false));
    findingsQueue.add(
        new Findings(
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            OpenSince.UNKNOWN,
            Map.of(),
            violated),
        0);

    findingsQueue.startAfresh();
    findingsQueue.send(now, false, round);

    assertThat(written).flatMap(Findings::violated).isEqualTo(violated);
  }

  @Test
  void isFullOnlyUntilItsFindingsAreStored() {
    tick(List.of(), gaps(0, 20_000), 1);
    assertThat(findingsQueue.isFull()).isTrue();

    for (int round = 0; round < 40; round++) {
      answers.forEach(answer -> answer.complete(null));
      tick(List.of(), List.of(), 1);
    }

    assertThat(gapsWritten()).hasSize(20_000);
    assertThat(findingsQueue.isFull()).isFalse();
  }

  @Test
  void gapsThatNameManyKeysAreWrittenOnceASecond() {
    for (int turn = 0; turn < 100; turn++) {
      int first = 10 * turn;
      List<Map<String, Object>> keys =
          IntStream.range(first, first + 10)
              .mapToObj(key -> Map.<String, Object>of("s", key))
              .toList();
      if (turn == 40) {
        written.clear();
      }
      answers.forEach(answer -> answer.complete(null));
      findingsQueue.follow(now, now);
      tick(List.of(), List.of(Samples.gap("g", keys)), turn);
    }

    assertThat(written).hasSize(3);
  }

  private void tick(List<Report> reports, List<Gap> gaps, long checkedThrough) {
    now += 50_000;
    findingsQueue.add(
        new Findings(reports, gaps, List.of(), Map.of(0, checkedThrough), Map.of()), 0);
    findingsQueue.send(now, false, round);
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

package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.Codec;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Meter;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredRules.Definition;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.OldHead;
import io.causeline.ledger.layout.StoredTotals;
import io.causeline.report.Findings;
import io.causeline.report.OpenSince;
import io.causeline.report.RuleCounts;
import io.causeline.report.Totals;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class CountsTest {
  private TestCluster cluster;
  private Ledger ledger;
  private long installedAt;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new TestCluster(dir, 1).startAll();
    ledger = cluster.get(0);
    installedAt = install("1");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void twoOwnersOfOnePartitionAreCountedOnce() throws Exception {
    state(0, 10, 0, 3, 0);
    state(1, 10, 0, 1, 0);
    state(0, 12, 0, 5, 0);
    state(0, 11, 0, 4, 0);

    assertThat(ledger.view().counts().get("even")).isEqualTo(counts(6, 0));
  }

  @Test
  void aFormerOwnersLateWriteStillAddsItsMatchedPatterns() throws Exception {
    state(0, 10, 0, 2, 0);
    var matched = Map.of("even", new RuleCounts(0, 0, 0, 0, List.of("Ack"), List.of()));
    ledger
        .submit(
            new Findings(
                List.of(),
                List.of(),
                List.of(),
                Map.of(0, 9L),
                matched,
                OpenSince.UNKNOWN,
                totals(0, 9, 0, 1, 0)))
        .get();

    assertThat(ledger.view().counts().get("even"))
        .isEqualTo(new RuleCounts(2, 2, 0, 0, List.of("Ack"), List.of()));
  }

  @Test
  void aLateCheckThatIsRepeatedCorrectsTheCountsOnce() throws Exception {
    state(0, 10, 0, 0, 3);
    state(0, 11, 0, 3, 0);
    state(0, 12, 0, 3, 0);

    assertThat(ledger.view().counts().get("even")).isEqualTo(counts(3, 0));
  }

  @Test
  void aLateCheckThatATakeoverRepeatsIsMeteredOnce() throws Exception {
    state(0, 10, 0, 0, 3);
    state(0, 11, 0, 3, 0);
    state(0, 12, 0, 0, 3);
    state(0, 13, 0, 3, 0);

    assertThat(ledger.view().meters().values())
        .map(meter -> List.of(meter.counts().held(), meter.counts().unchecked()))
        .containsExactly(List.of(3L, 3L));
  }

  @Test
  void aPartitionThatLostItsStateAddsToWhatItHad() throws Exception {
    state(0, 10, 0, 3, 0);
    state(0, 12, 10, 1, 0);
    assertThat(ledger.view().counts().get("even")).isEqualTo(counts(4, 0));

    state(0, 13, 0, 5, 0);
    assertThat(ledger.view().counts().get("even")).as("its state is found").isEqualTo(counts(5, 0));
  }

  @Test
  void anEditBeginsTheCountsAnewAndLeavesTheMeter() throws Exception {
    state(0, 10, 0, 3, 0);
    ledger.submit(Samples.reports(0, 1)).get();
    long edited = install("2");
    state(0, 11, 0, 4, 0);
    installedAt = edited;
    state(0, 12, 0, 1, 0);
    ledger.submit(Samples.reports(0, 3)).get();

    assertThat(ledger.view().counts().get("even")).isEqualTo(counts(1, 0));
    Meter meter = ledger.view().meters().getOrDefault("even", Meter.NONE);
    assertThat(meter.counts()).isEqualTo(counts(4, 0));
    assertThat(meter.plainReports() + meter.assumingReports()).isEqualTo(2);
  }

  @Test
  void totalsThatFormatFiveStoredAreReadAndThenReplaced(@TempDir Path dir) throws Exception {
    try (Database database = new Database(dir, true)) {
      Database.Writing writing = database.write();
      String old = "{\"through\":9,\"shares\":[[\"even\",1,2,3,4,5,-6,7,8]]}";
      writing.putBytes("totals/7", old.getBytes(StandardCharsets.UTF_8));
      var totals = new Totals(9, List.of(new Totals.Share("even", 1, 2, 3, 4, 5, -6, 7, 8)));

      assertThat(StoredTotals.readToReplace(7, writing)).isEqualTo(totals);
      StoredTotals.write(7, totals, writing);

      assertThat(writing.has("totals/7")).isFalse();
      assertThat(StoredTotals.readToReplace(7, writing)).isEqualTo(totals);
    }
  }

  @Test
  void aRestartedVoterCountsOnlyWhatIsNew() throws Exception {
    state(0, 10, 0, 3, 0);
    cluster.stop(0);
    ledger = cluster.startAll().get(0);
    state(0, 12, 0, 5, 0);

    assertThat(ledger.view().counts().get("even")).isEqualTo(counts(5, 0));
  }

  @Test
  void aNegativeCountOfAnEarlierFormatIsMended() {
    Head head = new Head();
    head.counts = Map.of("even", counts(354, -54));

    ObjectNode stored = Codec.read(Codec.write(head), ObjectNode.class).without("meters");
    OldHead.complete(stored);
    head = Codec.read(Codec.write(stored), Head.class);

    assertThat(head.counts.get("even")).isEqualTo(counts(300, 0));
    assertThat(head.meters)
        .containsEntry(
            "even", Meter.NONE.plus(new RuleCounts(300, 354, 0, 0, List.of(), List.of())));
  }

  private long install(String text) throws Exception {
    var rule = new Definition("even", text, List.of(text));
    return ledger.applyRules(text, List.of(rule)).get().rules().get(0).installedAt();
  }

  private void state(int partition, long through, long since, long held, long unchecked)
      throws Exception {
    var totals = totals(partition, through, since, held, unchecked);
    ledger
        .submit(
            new Findings(
                List.of(), List.of(), List.of(), Map.of(), Map.of(), OpenSince.UNKNOWN, totals))
        .get();
  }

  private Map<Integer, Totals> totals(
      int partition, long through, long since, long held, long unchecked) {
    var share =
        new Totals.Share("even", installedAt, since, held + unchecked, held, 0, unchecked, 0, 0);
    return Map.of(partition, new Totals(through, List.of(share)));
  }

  private static RuleCounts counts(long held, long unchecked) {
    return new RuleCounts(held + unchecked, held, 0, unchecked, List.of(), List.of());
  }
}

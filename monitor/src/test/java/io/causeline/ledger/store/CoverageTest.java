package io.causeline.ledger.store;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Member;
import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.Judged;
import io.causeline.report.JudgedRule;
import io.causeline.report.Lack;
import io.causeline.report.OpenSince;
import io.causeline.report.Times;
import io.causeline.report.coverage.LateChecks;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the store derives for the gaps from the partitions' coverage. Times are seconds. */
class CoverageTest {
  private static final long SECOND = 1_000_000;
  private static final int RANGE = 3;
  private static final int SHOP = 1;
  private static final Gap SILENCE = gap("silence", Cause.NODE_SILENT, 1, 3, List.of("shop"), null);
  private static final Gap KEYED = keyed("keyed", 2, 4);

  private final SimStore store = new SimStore(List.of(new Member("a", "", "a", "", "")));
  private long now = 5;

  /** What the next statement says. */
  private long pass = 5;

  private long replacesFrom;
  private long roughThrough;
  private List<Lack> lacks = List.of();
  private Map<Long, Long> left = Map.of();

  @BeforeEach
  void found() {
    store.found(false, SECOND);
    store.registerNode("run", "shop", 0, SECOND, SECOND);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRunWithNoGapWantsNoCoverage() {
    assertThat(store.view().reviews().wants(RANGE, pass)).isFalse();
    state(SILENCE);
    assertThat(store.view().reviews().presses(RANGE, pass * SECOND)).isTrue();
    cover(judged());
    assertThat(store.view().reviews().wants(RANGE, pass * SECOND)).isFalse();
  }

  @Test
  void aNodesGapIsCheckedOnlyWithThatNodesRecords() {
    state(SILENCE, KEYED);
    lacks = List.of(Lack.ofNode(SHOP, 0, 2 * SECOND, /* hasOwnGap= */ true));
    left = Map.of(4L, 7L);
    cover(judged());
    assertThat(marks(SILENCE, KEYED)).containsExactly(null, 7L);

    lacks = List.of();
    left = Map.of();
    pass = now;
    cover(judged());
    assertThat(marks(SILENCE, KEYED)).containsExactly(0L, 0L);
  }

  @Test
  void aSilenceIsCheckedForOneRuleThoughAnotherHasGone() {
    Gap shared = SILENCE.withRules(List.of("r", "edited"));
    state(shared);
    lacks = List.of(Lack.ofNode(SHOP, 0, 2 * SECOND, /* hasOwnGap= */ true));
    cover(judged());
    assertThat(marksByRule(shared)).containsExactly(null, null);

    lacks = List.of();
    pass = now;
    cover(judged());
    assertThat(marks(shared)).containsOnlyNulls();
    assertThat(marksByRule(shared)).containsExactly(0L, null);
  }

  private Stream<@Nullable Long> marksByRule(Gap gap) {
    return LateChecks.ruleByRule(gap, store.archive()::coverage, name -> List.of(SHOP))
        .map(it -> it.checkedLate().get(RANGE));
  }

  @Test
  void aTakeoverFromAnOlderCheckpointTakesBackOnlyWhatWasSaidSince() {
    Gap older = keyed("older", 2, 4);
    state(older);
    cover(judged());
    replacesFrom = ++now;
    state(KEYED);
    pass = now;
    cover(judged());
    assertThat(marks(older, KEYED)).containsExactly(0L, 0L);

    lacks = List.of(Lack.ofNode(SHOP, 0, 2 * SECOND, /* hasOwnGap= */ false));
    pass = now;
    cover(judged());
    assertThat(marks(older, KEYED)).containsExactly(0L, null);
  }

  @Test
  void coverageSaysNothingOfATriggerThatWasFlaggedAfterItWasMade() {
    state(KEYED);
    Judged before = judged();
    state(KEYED);
    cover(before);
    assertThat(marks(KEYED)).containsOnlyNulls();
    assertThat(store.view().reviews().presses(RANGE, before.pass())).isTrue();

    cover(judged());
    assertThat(marks(KEYED)).containsExactly(0L);
    state(KEYED);
    assertThat(marks(KEYED)).containsOnlyNulls();
  }

  @Test
  void anOwnerThatIsBehindTheLedgerIsIgnored() {
    state(SILENCE);
    submit(List.of(), Map.of(RANGE, 100 * SECOND), Map.of());
    cover(judged());
    assertThat(marks(SILENCE)).containsOnlyNulls();
  }

  @Test
  void aGapThatStandsForLostReportsIsNeverChecked() {
    Gap lost = KEYED.causedBy(Cause.NOT_STORED);
    state(lost);
    cover(judged());
    assertThat(marks(lost)).containsOnlyNulls();
  }

  @Test
  void manyGapsTakeSeveralStatements() {
    Gap[] many = IntStream.range(0, 2_500).mapToObj(at -> keyed("" + at, 2, 4)).toArray(Gap[]::new);
    state(many);
    cover(judged());
    assertThat(marks(many)).containsNull();
    cover(judged());
    cover(judged());
    assertThat(marks(many)).containsOnly(0L);
  }

  @Test
  void anIncidentCountsEachTriggerOnce() {
    var incident = new Incident(SILENCE.id(), List.of(SILENCE, KEYED.partOf(SILENCE.id())));
    left = Map.of(2L, 1L, 4L, 2L, 5L, 100L);
    cover(judged());
    assertThat(store.archive().leftTriggers().in(incident, List.of(incident))).isEmpty();

    List<Integer> all = IntStream.range(0, Keys.PARTITIONS).boxed().toList();
    submit(
        List.of(),
        all.stream().collect(toMap(it -> it, it -> now * SECOND)),
        all.stream().collect(toMap(it -> it, it -> judged())));
    assertThat(store.archive().leftTriggers().in(incident, List.of(incident)))
        .hasValue(new LeftTriggers.Count(3L * Keys.PARTITIONS, false));
    var ahead =
        new Incident(
            incident.id(),
            List.of(SILENCE.endingAt(Instant.ofEpochSecond(now + 45)), incident.parts().get(1)));
    assertThat(store.archive().leftTriggers().in(ahead, List.of(ahead)))
        .as("while its end has yet to be counted")
        .hasValue(new LeftTriggers.Count(3L * Keys.PARTITIONS, false, false));

    var pause =
        new Incident("pause", List.of(gap("pause", Cause.NODE_SILENT, 1, 4, List.of("a"), null)));
    assertThat(store.archive().leftTriggers().in(pause, List.of(incident, pause)))
        .as("those are the other incident's")
        .hasValue(new LeftTriggers.Count(0, false));

    roughThrough = 2 * SECOND;
    cover(judged());
    assertThat(store.archive().leftTriggers().in(incident, List.of(incident))).isEmpty();
  }

  @Test
  void thousandsOfDeadNodesMakeAShortStatementThatSparesTheOthers() {
    state(SILENCE);
    lacks =
        Lack.bounded(
            IntStream.range(SHOP + 1, 4_000)
                .mapToObj(node -> Lack.ofNode(node, node, Long.MAX_VALUE, true))
                .toList());
    assertThat(Codec.write(judged()).length).isLessThan(2_000);
    cover(judged());
    assertThat(marks(SILENCE)).containsExactly(0L);
  }

  private Judged judged() {
    return new Judged(
        pass * SECOND,
        replacesFrom * SECOND,
        /* looksAgain= */ true,
        store.view().reviews().statements(),
        now * SECOND,
        Map.of("r", JudgedRule.of(0, roughThrough, 0, 0, new TreeMap<>(left), 100)),
        lacks);
  }

  private void cover(Judged judged) {
    submit(List.of(), Map.of(RANGE, now * SECOND), Map.of(RANGE, judged));
  }

  private void state(Gap... gaps) {
    submit(List.of(gaps), Map.of(), Map.of());
  }

  private void submit(List<Gap> gaps, Map<Integer, Long> through, Map<Integer, Judged> coverage) {
    store.submit(
        new Findings(
            List.of(),
            gaps,
            List.of(),
            through,
            Map.of(),
            OpenSince.UNKNOWN,
            Map.of(),
            List.of(),
            List.of(),
            coverage),
        now++ * SECOND);
  }

  private Stream<@Nullable Long> marks(Gap... gaps) {
    return Stream.of(gaps)
        .map(gap -> store.archive().gap(gap.id()).orElseThrow().checkedLate().get(RANGE));
  }

  private static Gap keyed(String id, long from, long to) {
    return gap(id, Cause.NEAR_LOSS, from, to, null, List.of(Map.of("s", 1L)));
  }

  private static Gap gap(
      String id,
      Cause cause,
      long from,
      long to,
      @Nullable List<String> nodes,
      @Nullable List<Map<String, Object>> keys) {
    return new Gap(
            id,
            List.of("r"),
            Times.instant(from * SECOND),
            Times.instant(to * SECOND),
            "lost",
            nodes,
            keys,
            null,
            List.of())
        .causedBy(cause);
  }
}

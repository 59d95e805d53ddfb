package io.causeline.ledger.store;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Member;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gap that the store derives from the partitions' progress. Times are seconds from birth. */
class OverdueTest {
  private static final long SECOND = 1_000_000;
  private static final long BORN = 1_000 * SECOND;

  private final SimStore store = new SimStore(List.of(new Member("a", "", "a", "", "")));

  @BeforeEach
  void checkForAWhile() {
    store.found(false, BORN);
    apply(0, "brief", "endless");
    store.noteReaches(Map.of(1, 2 * SECOND, 2, Clause.FOREVER), BORN);
    store.registerNode("run", "shop", 0, BORN, BORN);
    for (int second = 2; second <= 100; second += 2) {
      checked(second, second);
    }
    pulse(100);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void itReachesBackByEachRulesWindowOrToItsOldestOpenMatch() {
    pulse(108.4);
    assertThat(parts()).isEmpty();

    pulse(108.5);
    assertThat(parts()).containsExactlyInAnyOrder("brief 97.5 open", "endless 29.5 open");
    assertThat(store.view().gaps()).isOne();
    assertThat(second(store.view().toldThrough())).isEqualTo(100.5);
  }

  @Test
  void itKeepsNothingIfNoAnswerWasLate() {
    pulse(108.5);
    checked(109, 109.5);
    pulse(109.7);

    assertThat(parts()).containsExactlyInAnyOrder("brief 97.5 97.5", "endless 29.5 29.5");
  }

  @Test
  void itKeepsTheTimeWhoseAnswersWereLate() {
    pulse(108.5);
    checked(113, 114);
    pulse(114.2);

    assertThat(parts()).containsExactlyInAnyOrder("brief 97.5 104.2", "endless 29.5 104.2");
  }

  @Test
  void whatAMonitorShowsInAStallIsStoredAfterwardsThoughProgressWasOnItsWay() {
    View view = store.view();
    List<Gap> shown = view.overdue().partsToShow(view, time(109));
    checked(107, 108);
    pulse(109.5);

    assertThat(gaps().map(gap -> gap.endingAt(null))).hasSize(2).hasSameElementsAs(shown);
  }

  @Test
  void itNamesOnlyThePartitionsThatAreLateAndWidensForMore() {
    checked(IntStream.range(2, Keys.PARTITIONS), 108, 108);
    checked(IntStream.of(1), 105, 108);
    pulse(108.5);
    assertThat(gaps().map(Gap::keyRanges)).containsOnly(List.of(0));

    pulse(110);
    assertThat(gaps().map(Gap::keyRanges)).containsOnly(List.of(0, 1));
  }

  @Test
  void aPartitionThatIsLateOnlyMuchLaterGetsAPartOfItsOwn() {
    for (int second = 102; second <= 120; second += 2) {
      checked(IntStream.range(1, Keys.PARTITIONS), second, second);
    }
    checked(IntStream.range(2, Keys.PARTITIONS), 124, 124);
    View view = store.view();
    assertThat(view.overdue().partsToShow(view, time(128.8)))
        .noneMatch(it -> it.rules().contains("brief"));
    List<Gap> shown = view.overdue().partsToShow(view, time(128.9));
    pulse(125);

    assertThat(gaps()).containsAll(shown);
    assertThat(gaps().map(it -> it.rules() + " " + show(it.from()) + " " + it.keyRanges()))
        .containsExactlyInAnyOrder(
            "[brief] 97.5 [0]", "[brief] 117.5 [1]", "[endless] 29.5 [0, 1]");
    assertThat(gaps().map(Gap::incidentOrId).distinct()).hasSize(1);
  }

  @Test
  void itReachesFurtherBackOnceAnOlderMatchIsOpen() {
    pulse(108.5);
    var older = new OpenSince(Map.of("endless", Map.of(0, time(20))));
    store.submit(
        new Findings(List.of(), List.of(), List.of(), Map.of(0, time(100.1)), Map.of(), older),
        time(108.6));

    assertThat(parts()).containsExactlyInAnyOrder("brief 97.5 open", "endless 19.5 open");
  }

  @Test
  void itHasTheRulesThatCameAndWentThoughNobodyHasCompiledThem() {
    apply(101, "endless", "passing");
    apply(103, "endless", "added");
    pulse(109);
    apply(110, "endless", "added", "latest");
    pulse(110.2);

    assertThat(parts())
        .containsExactlyInAnyOrder(
            "endless 29.5 open",
            "brief 97.5 open",
            "passing 100.5 open",
            "added 102.5 open",
            "latest 109.5 open");
  }

  @Test
  void whatAnOutageMadeLateHasItsGapAtOnceAndTheUsualTimeFromItsEnd() {
    store.listeningSince = time(130);
    pulse(130.1);
    assertThat(parts()).containsExactlyInAnyOrder("brief 97.5 open", "endless 29.5 open");

    pulse(138);
    assertThat(second(store.view().toldThrough())).isEqualTo(100);
    checked(137, 138.2);
    pulse(138.4);
    assertThat(gaps()).allMatch(Gap::isWithdrawn);
  }

  @Test
  void aFurtherOutageGivesNoFurtherTime() {
    store.listeningSince = Long.MAX_VALUE;
    pulse(129);
    store.listeningSince = time(130);
    pulse(131);
    store.listeningSince = time(138);
    pulse(138.5);
    assertThat(second(store.view().toldThrough())).isEqualTo(130.5);

    checked(140, 141);
    pulse(141.2);
    assertThat(parts()).containsExactlyInAnyOrder("brief 97.5 131.2", "endless 29.5 131.2");
  }

  @Test
  void anEntryOfAnEarlierFormatOpensItOnlyLongAfterAnOutage() {
    store.format = 13;
    store.listeningSince = time(130);
    pulse(131);
    pulse(138);
    assertThat(parts()).isEmpty();

    pulse(138.5);
    assertThat(parts()).contains("brief 97.5 open");
  }

  @Test
  void itLeavesOutTheRulesThatReachBackToNoNode() {
    store.setNodeStatus(1, NodeState.Status.EXITED, time(97), time(100));
    pulse(109);

    assertThat(parts()).containsExactly("endless 29.5 open");
  }

  @Test
  void theOpenGapOfAnEarlierFormatClosesWhereReadersWereToldThatItReached() {
    store.format = 10;
    var old =
        new Gap(
            "old",
            List.of("brief", "endless"),
            Times.instant(time(90)),
            null,
            "overload",
            null,
            null,
            null,
            List.of());
    store.flag(List.of(old.causedBy(Cause.BEHIND)), OldOverloadGap.UNTIL_CAUGHT_UP, time(105));
    pulse(107);
    store.format = 11;
    pulse(107.2);

    assertThat(parts()).containsExactly("brief 90.0 102.5", "endless 90.0 102.5");
  }

  private void checked(double through, double at) {
    checked(IntStream.range(0, Keys.PARTITIONS), through, at);
  }

  private void checked(IntStream partitions, double through, double at) {
    Map<Integer, Long> times = partitions.boxed().collect(toMap(it -> it, it -> time(through)));
    Map<Integer, Long> open =
        times.keySet().stream().collect(toMap(it -> it, it -> time(Math.min(through, 30))));
    var openSince = new OpenSince(Map.of("endless", open));
    store.submit(
        new Findings(List.of(), List.of(), List.of(), times, Map.of(), openSince), time(at));
  }

  private void pulse(double at) {
    store.assign(List.of("a"), time(at));
  }

  private void apply(double at, String... names) {
    store.applyRules(
        String.join(" ", names),
        Stream.of(names).map(name -> new StoredRules.Definition(name, name)).toList(),
        time(at));
  }

  private Stream<Gap> gaps() {
    return store.archive().gapsAfter(0, 100).stream()
        .map(change -> change.value())
        .filter(gap -> gap.cause() == Cause.BEHIND);
  }

  private Stream<String> parts() {
    return gaps()
        .flatMap(
            gap ->
                gap.rules().stream().map(it -> it + " " + show(gap.from()) + " " + show(gap.to())));
  }

  private static String show(@Nullable Instant time) {
    return time == null ? "open" : String.valueOf(second(Times.micros(time)));
  }

  private static double second(long time) {
    return Math.round((time - BORN) / 1e5) / 10.0;
  }

  private static long time(double second) {
    return BORN + Math.round(second * SECOND);
  }
}

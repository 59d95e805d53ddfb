package io.causeline.monitor.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.store.SimStore;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.OpenSince;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchdogTest {
  private static final long SECOND = 1_000_000;
  private static final long BORN = 1_000 * SECOND;

  private final SimStore store = new SimStore(List.of(new Member("a", "", "a", "", "")));
  private final List<Gap> gaps = new ArrayList<>();
  private long flaggedThrough;

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void underOverloadItsGapOpensSoonerIfTheLedgerIsSlow() {
    store.found(false, BORN);
    apply(BORN, "kept");
    store.registerNode("run", "shop", 0, BORN, BORN);
    var rulebook = new Rulebook(Runnable::run, new Counters());
    rulebook.follow(store.view());
    store.flag(List.of(), BORN + 100 * SECOND, BORN + 100 * SECOND);
    var busy =
        new MonitorState(
            true, true, false, false, true, 100, List.of(), MonitorState.Judging.NONE, List.of());
    long now = BORN + 107 * SECOND;

    watchAt(now, now, rulebook.current().rules(), Map.of("a", busy));
    assertThat(gaps).isEmpty();

    store.flag(List.of(), BORN + 102 * SECOND, now);
    watchAt(now + 2 * SECOND, now, rulebook.current().rules(), Map.of("a", busy));
    assertThat(startsOfLateness()).isNotEmpty();
  }

  @Test
  void itPassesTimeInWhichNoNodeRanWithNoGap() {
    store.found(false, BORN);
    apply(BORN, "kept");
    var rulebook = new Rulebook(Runnable::run, new Counters());
    rulebook.follow(store.view());

    watchAt(BORN + 13 * SECOND, rulebook.current().rules());

    assertThat(flaggedThrough).isEqualTo(BORN + 5 * SECOND);
    assertThat(gaps).isEmpty();
  }

  @Test
  void itsOpenGapNarrowsAsOftenWhenCheckingIsSlow() {
    store.found(false, BORN);
    apply(BORN, "kept");
    store.registerNode("run", "shop", 0, BORN, BORN);
    var rulebook = new Rulebook(Runnable::run, new Counters());
    rulebook.follow(store.view());
    var busy =
        new MonitorState(
            true, true, false, false, true, 100, List.of(), MonitorState.Judging.NONE, List.of());
    var watchdog = new Watchdog(ledger());
    long now = BORN + 108 * SECOND;
    store.flag(List.of(), BORN + 100 * SECOND, now);
    watchAt(watchdog, now, now, rulebook.current().rules(), Map.of("a", busy));
    store.flag(gaps, Ledger.UNTIL_CAUGHT_UP, now);

    now += 3 * SECOND;
    store.flag(List.of(), BORN + 102 * SECOND, now);
    watchAt(watchdog, now, now, rulebook.current().rules(), Map.of("a", busy));

    gaps.removeIf(gap -> gap.to() != null);
    assertThat(startsOfLateness()).containsExactly(97.5, 99.5);
  }

  @Test
  void aBusyMomentAfterWaitingForANodeBringsNoEarlierGap() {
    store.found(false, BORN);
    var busy =
        new MonitorState(
            true, true, false, false, true, 100, List.of(), MonitorState.Judging.NONE, List.of());
    var overload = new Overload();
    List<Long> dueAt = new ArrayList<>();
    for (long now = BORN; now <= BORN + 3 * SECOND; now += SECOND) {
      store.assign(List.of("a"), now);
      overload.follow(store.view(), Map.of("a", busy), now, now, now);
      dueAt.add(overload.lagMax());
    }

    assertThat(dueAt).containsExactly(7_500_000L, 7_500_000L, 7_500_000L, 6_000_000L);
  }

  @Test
  void itsGapDoesNotWaitForTheLatestRulesToBeCompiled() {
    store.found(false, BORN);
    apply(BORN, "kept", "removed");
    store.registerNode("run", "shop", 0, BORN, BORN);
    var rulebook = new Rulebook(Runnable::run, new Counters());
    rulebook.follow(store.view());
    store.flag(List.of(), BORN + 100 * SECOND, BORN + 100 * SECOND);
    apply(BORN + 101 * SECOND, "kept", "brief");
    apply(BORN + 103 * SECOND, "kept", "added");

    watchAt(BORN + 120 * SECOND, rulebook.current().rules());

    assertThat(gaps)
        .filteredOn(gap -> gap.reason().contains("behind"))
        .flatMap(
            gap ->
                gap.rules().stream()
                    .map(
                        rule ->
                            rule
                                + " "
                                + second(gap.from())
                                + " "
                                + second(requireNonNull(gap.to())))
                    .toList())
        .containsExactlyInAnyOrder(
            "kept 97.5 112.0", "removed 97.5 101.0", "brief 100.5 103.0", "added 102.5 112.0");
  }

  @ParameterizedTest(name = "the others have passed the earlier gap: {0}")
  @CsvSource({"false, 59.5", "true, 29.5"})
  void aGapReachesBackOnlyToOpenMatchesThatNoEarlierOneCovers(boolean passed, double from) {
    store.found(false, BORN);
    apply(BORN, "1000 steps", List.of("endless"));
    store.registerNode("run", "shop", 0, BORN, BORN);
    var rulebook = new Rulebook(Runnable::run, new Counters());
    rulebook.follow(store.view());
    checked(0, 10, 10);
    IntStream.range(1, Keys.PARTITIONS).forEach(it -> checked(it, passed ? 61 : 59, 30));
    watchAt(BORN + 68 * SECOND, rulebook.current().rules());
    assertThat(startsOfLateness()).containsExactly(9.5);
    store.flag(gaps, BORN + 60 * SECOND, BORN + 68 * SECOND);
    gaps.clear();

    watchAt(BORN + 80 * SECOND, rulebook.current().rules());

    assertThat(startsOfLateness()).containsExactly(from);
  }

  private void checked(int partition, long throughSecond, long openSinceSecond) {
    long through = BORN + throughSecond * SECOND;
    var open = OpenSince.of("endless", partition, BORN + openSinceSecond * SECOND);
    store.submit(
        new Findings(List.of(), List.of(), List.of(), Map.of(partition, through), Map.of(), open),
        through);
  }

  private Stream<Double> startsOfLateness() {
    return gaps.stream().filter(it -> it.reason().contains("behind")).map(it -> second(it.from()));
  }

  private void apply(long time, String... names) {
    apply(time, "2s", List.of(names));
  }

  private void apply(long time, String window, List<String> names) {
    String text =
        "rule %s { when Dock(d) sends A must be followed by Dock(d) sends B within %s }\n";
    store.applyRules(
        String.join("", names.stream().map(name -> text.formatted(name, window)).toList()),
        names.stream().map(name -> new StoredRules.Definition(name, name)).toList(),
        time);
  }

  private void watchAt(long now, RuleEdition compiled) {
    watchAt(now, now, compiled, Map.of());
  }

  private void watchAt(
      long now, long ledgersTime, RuleEdition compiled, Map<String, MonitorState> live) {
    watchAt(new Watchdog(ledger()), now, ledgersTime, compiled, live);
  }

  private void watchAt(
      Watchdog watchdog,
      long now,
      long ledgersTime,
      RuleEdition compiled,
      Map<String, MonitorState> live) {
    store.assign(List.of("a"), ledgersTime);
    View view = SimStore.withHealth(store.view(), new View.Health("a", List.of("a"), null, null));
    var overload = new Overload();
    overload.follow(view, live, now, now, 0);
    watchdog.watch(view, compiled, overload, now, now);
  }

  private Ledger ledger() {
    return (Ledger)
        Proxy.newProxyInstance(
            Ledger.class.getClassLoader(),
            new Class<?>[] {Ledger.class},
            (self, flag, given) -> {
              ((List<?>) given[0]).forEach(gap -> gaps.add((Gap) gap));
              flaggedThrough = (Long) given[1];
              return CompletableFuture.completedFuture(null);
            });
  }

  private static double second(Instant time) {
    return (Times.micros(time) - BORN) / (double) SECOND;
  }
}

package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.migration.OldGaps;
import io.causeline.ledger.store.SimStore;
import io.causeline.monitor.peer.FiveMonitors;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leader makes of a silent node, over a real store. */
class SilenceTest {
  private static final long SECOND = 1_000_000;

  private final SimStore store = new SimStore(List.of(new Member("a", "", "a", "", "")));
  private long now = 1_000 * SECOND;

  private final Ledger ledger =
      proxy(
          Ledger.class,
          (self, method, given) -> {
            switch (method.getName()) {
              case "setNodeStatus" ->
                  store.setNodeStatus((int) given[0], (Status) given[1], (long) given[2], now);
              case "noteLate" -> store.noteLate((int) given[0], (long) given[1], now);
              case "submit" -> store.submit((Findings) given[0], now);
              default -> {
                return proxy(
                    StoredFindings.class, (it, any, page) -> store.changesAfter((long) page[0]));
              }
            }
            return CompletableFuture.completedFuture(null);
          });

  @BeforeEach
  void join() {
    store.found(false, now);
    store.registerNode("run", "shop", 0, 0, now);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {-10, 2})
  void aRemovedNodeIsSilentAndNotGone(int removedAfterSeconds) {
    FiveMonitors monitors = new FiveMonitors();
    NodeMarks marks = new NodeMarks();
    Silence silence =
        new Silence(
            ledger,
            marks,
            monitors.surroundings().peers(),
            node -> null,
            node -> true,
            neverHeard -> {});
    int node = store.view().roster().get(0).id();
    now += 20 * SECOND;
    long heard = now;
    marks.merge(new NodeMarks.Mark(node, 1, heard, false, heard + removedAfterSeconds * SECOND));
    for (; now < heard + 60 * SECOND; now += SECOND / 10) {
      monitors.pass(SECOND / 10);
      silence.judge(store.view(), now, now);
    }
    assertThat(store.view().roster())
        .singleElement()
        .matches(it -> it.status() == Status.SILENT && it.since() == heard);
  }

  @Test
  void afterAnOutageNoNodeIsBlamedUntilTheOthersHaveStoppedReturning() {
    FiveMonitors monitors = new FiveMonitors();
    NodeMarks marks = new NodeMarks();
    Peers peers = monitors.surroundings().peers();
    Silence silence = new Silence(ledger, marks, peers, node -> null, node -> true, none -> {});
    for (int node = 0; node < 8; node++) {
      store.registerNode("run-" + node, "dock-" + node, 0, 0, now);
    }
    List<Integer> nodes = store.view().roster().stream().map(NodeState::id).toList();
    now += 20 * SECOND;
    long outageEnd = now;
    silence.couldNotListen(now);

    // One more returns each second, but for the last.
    for (; now < outageEnd + 11 * SECOND; now += SECOND / 10) {
      nodes.stream()
          .limit(Math.min(8, (now - outageEnd) / SECOND))
          .forEach(node -> marks.merge(new NodeMarks.Mark(node, 1, now, false, 0)));
      monitors.pass(SECOND / 10);
      silence.judge(store.view(), now, now);
      assertThat(store.view().roster().subList(0, 8)).allMatch(it -> it.status() == Status.LIVE);
    }
    assertThat(store.view().roster().get(8).status()).isEqualTo(Status.SILENT);
  }

  @Test
  void aGapThatTheFirstReleaseLeftOpenIsClosed() {
    String own = Gap.DECLARED_LOSS + "silence-1-5";
    store.submit(
        new Findings(List.of(), List.of(open("old"), open(own)), List.of(), Map.of(), Map.of()),
        now);
    new OldGaps(ledger, Runnable::run).close(store.view(), now + SECOND);
    assertThat(store.view().openGaps()).isEqualTo(1);
    assertThat(store.view().openLosses()).containsExactly(own);
  }

  @Test
  void anyOtherOpenGapIsLeftAlone() {
    store.submit(
        new Findings(
            List.of(),
            List.of(open("rule-off-1", "the rule is off")),
            List.of(),
            Map.of(),
            Map.of()),
        now);
    new OldGaps(ledger, Runnable::run).close(store.view(), now + SECOND);
    assertThat(store.view().openGaps()).isEqualTo(1);
  }

  @Test
  void theGapsAreReadOnceAndOnAnotherThread() {
    List<Gap> off = List.of(open("rule-off-1", "the rule is off"));
    store.submit(new Findings(List.of(), off, List.of(), Map.of(), Map.of()), now);
    List<Runnable> reads = new ArrayList<>();
    var oldGaps = new OldGaps(ledger, reads::add);

    oldGaps.close(store.view(), now);
    oldGaps.close(store.view(), now);
    assertThat(reads).hasSize(1);
    for (int read = 0; read < Math.min(10, reads.size()); read++) {
      reads.get(read).run();
      oldGaps.close(store.view(), now);
    }
    assertThat(reads).as("one page, and the empty one after it").hasSize(2);
  }

  private Gap open(String id) {
    return open(id, "shop fell silent");
  }

  private Gap open(String id, String reason) {
    return new Gap(
        id, List.of("r"), Times.instant(now), null, reason, List.of("shop"), null, null, List.of());
  }

  private static <T> T proxy(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}

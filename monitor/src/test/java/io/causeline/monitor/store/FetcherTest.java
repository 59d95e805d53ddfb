package io.causeline.monitor.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.FiveMonitors;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetcherTest {
  private static final long SLICE = 100;
  private static final int NODE = 7;

  private final FiveMonitors cluster = new FiveMonitors();
  private final List<Fetch> fetches = new ArrayList<>();
  private final NodeMarks marks = new NodeMarks();
  private final Fetcher fetcher = fetcher();

  @Test
  void theHoldersAreAskedOneAtATimeThenAllOthersAndThenTheSpools() {
    assertThat(round(NodeState.Status.LIVE, List.of())).containsExactly("b");
    assertThat(round(NodeState.Status.LIVE, List.of())).containsExactly("e");
    assertThat(round(NodeState.Status.LIVE, List.of())).containsExactlyInAnyOrder("c", "d");
    assertThat(fetches).noneMatch(Fetch::fromSpools);

    assertThat(round(NodeState.Status.LIVE, List.of())).hasSameElementsAs(FiveMonitors.MEMBERS);
    assertThat(fetches.get(fetches.size() - 1).fromSpools()).isTrue();
    assertThat(givesUp(NodeState.Status.LIVE)).as("while the agent may have it").isFalse();
    assertThat(givesUp(NodeState.Status.SILENT)).isTrue();
  }

  @Test
  void aPieceThatIsStillOnItsWayIsNotFetched() {
    var node = new NodeState(NODE, "app", 0, NodeState.Status.LIVE, 0);

    assertThat(fetcher.fetchMissing(SLICE + 1, List.of(node))).isFalse();
    assertThat(cluster.sent).isEmpty();
  }

  @Test
  void answersFromBeforeANodesExitDoNotShowThatItsPieceIsLost() {
    IntStream.range(0, 4).forEach(unused -> round(NodeState.Status.LIVE, List.of()));

    assertThat(givesUp(NodeState.Status.EXITED)).isFalse();
    IntStream.range(0, 3).forEach(unused -> round(NodeState.Status.EXITED, List.of()));
    assertThat(givesUp(NodeState.Status.EXITED)).isTrue();
  }

  @Test
  void aPieceIsNotLostWhileAWorkerThatMayHaveItIsUnheard() {
    cluster.unheard.add("b");
    IntStream.range(0, 15).forEach(unused -> cluster.pass(100_000));
    IntStream.range(0, 8).forEach(unused -> round(NodeState.Status.EXITED, List.of()));

    assertThat(givesUp(NodeState.Status.EXITED)).isFalse();
  }

  @Test
  void aPieceThatAHolderHasShelvedIsWaitedFor() {
    byte[] later = new Fetch.Answer(SLICE, false, List.of(), true).encode();
    for (int turn = 0; turn < 200; turn++) {
      assertThat(givesUp(NodeState.Status.EXITED)).isFalse();
      cluster.takeReceivers().forEach(peer -> fetcher.answered(peer, later));
      cluster.pass(100_000);
    }
  }

  @Test
  void aLiveNodesPieceIsLostOnceItsSpoolLacksIt() {
    IntStream.range(0, 8).forEach(unused -> round(NodeState.Status.LIVE, List.of(NODE)));

    assertThat(givesUp(NodeState.Status.LIVE)).isTrue();
  }

  /** Lets the fetcher ask, and has each monitor that it asks say that it has nothing. */
  private List<String> round(NodeState.Status status, List<Integer> beyondSpools) {
    givesUp(status);
    cluster.sent.forEach(sent -> fetches.add(Fetch.decode(sent.body())));
    List<String> asked = cluster.takeReceivers();
    byte[] answer = new Fetch.Answer(SLICE, true, beyondSpools, false).encode();
    asked.forEach(peer -> fetcher.answered(peer, answer));
    return asked;
  }

  private boolean givesUp(NodeState.Status status) {
    cluster.pass(10_000);
    return fetcher.fetchMissing(SLICE, List.of(new NodeState(NODE, "app", 0, status, 0)));
  }

  private Fetcher fetcher() {
    var store =
        new PieceStore(new SimDisk(), new PieceStore.Limits(256, 512, 512, 9, 0), new Counters());
    store.upkeep(1, 0, 0, 0);
    marks.merge(new NodeMarks.Mark(NODE, SLICE + 1, Slices.lastMicro(SLICE), false, 0));
    return new Fetcher(cluster.surroundings(), store, marks, cluster::assignment);
  }
}

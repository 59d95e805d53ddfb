package io.causeline.monitor.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Heartbeat;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Standing;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.report.NodeState;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetcherTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e");
  private static final long SLICE = 100;
  private static final int NODE = 7;

  private final List<String> asked = new ArrayList<>();
  private final List<Fetch> fetches = new ArrayList<>();
  private long now = 1_000_000;
  private final Peers peers = new Peers("a", MEMBERS, () -> now);
  private final Fetcher fetcher = fetcher();

  @Test
  void theHoldersAreAskedOneAtATimeThenAllOthersAndThenTheSpools() {
    assertThat(round(NodeState.Status.LIVE, List.of())).containsExactly("b");
    assertThat(round(NodeState.Status.LIVE, List.of())).containsExactly("e");
    assertThat(round(NodeState.Status.LIVE, List.of())).containsExactlyInAnyOrder("c", "d");
    assertThat(fetches).noneMatch(Fetch::fromSpools);

    assertThat(round(NodeState.Status.LIVE, List.of())).hasSameElementsAs(MEMBERS);
    assertThat(fetches.get(fetches.size() - 1).fromSpools()).isTrue();
    assertThat(givesUp(NodeState.Status.LIVE)).as("while the agent may have it").isFalse();
    assertThat(givesUp(NodeState.Status.SILENT)).isTrue();
  }

  @Test
  void answersFromBeforeANodesExitDoNotShowThatItsPieceIsLost() {
    IntStream.range(0, 4).forEach(unused -> round(NodeState.Status.LIVE, List.of()));

    assertThat(givesUp(NodeState.Status.EXITED)).isFalse();
    IntStream.range(0, 3).forEach(unused -> round(NodeState.Status.EXITED, List.of()));
    assertThat(givesUp(NodeState.Status.EXITED)).isTrue();
  }

  @Test
  void aLiveNodesPieceIsLostOnceItsSpoolLacksIt() {
    IntStream.range(0, 8).forEach(unused -> round(NodeState.Status.LIVE, List.of(NODE)));

    assertThat(givesUp(NodeState.Status.LIVE)).isTrue();
  }

  /** Lets the fetcher ask, and has each monitor that it asks say that it has nothing. */
  private List<String> round(NodeState.Status status, List<Integer> beyondSpools) {
    asked.clear();
    givesUp(status);
    byte[] answer = new Fetch.Answer(SLICE, true, beyondSpools).encode();
    asked.forEach(peer -> fetcher.answered(peer, answer));
    return List.copyOf(asked);
  }

  private boolean givesUp(NodeState.Status status) {
    now += 10_000;
    return fetcher.fetchMissing(SLICE, List.of(new NodeState(NODE, "app", 0, status, 0)));
  }

  private Fetcher fetcher() {
    var standing =
        new Standing(true, true, false, 0, List.of(), Standing.Judging.NONE, ChainTip.NONE_OF_ANY);
    Map<String, Standing> live = new HashMap<>();
    for (String name : MEMBERS) {
      live.put(name, standing);
      var times = new Heartbeat.Times(0, now, 0, 0, 0, 0);
      if (!name.equals(peers.self())) {
        peers.heard(name, new Heartbeat(times, standing, List.of(), null));
      }
    }
    peers.tick();
    PeerLinks links =
        (peer, topic, body) -> {
          asked.add(peer);
          fetches.add(Fetch.decode(body));
        };
    var unusedLedger =
        (Ledger)
            Proxy.newProxyInstance(
                Ledger.class.getClassLoader(),
                new Class<?>[] {Ledger.class},
                (proxy, method, arguments) -> {
                  throw new AssertionError(method);
                });
    Counters counters = new Counters();
    var store = new PieceStore(new SimDisk(), new PieceStore.Limits(256, 512, 512, 9, 0), counters);
    store.upkeep(1, 0, 0);
    Assignment assignment = Assignment.initial("a", MEMBERS).next(MEMBERS, MEMBERS, live);
    return new Fetcher(
        new Surroundings(
            () -> now, new ClusterClock(() -> now), unusedLedger, peers, links, counters),
        store,
        () -> assignment);
  }
}

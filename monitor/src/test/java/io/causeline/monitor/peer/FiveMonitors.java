package io.causeline.monitor.peer;

import io.causeline.ledger.Ledger;
import io.causeline.monitor.placement.Assignment;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Monitor "a" among four peers that are always live, with no ledger. */
public final class FiveMonitors implements PeerLinks {
  public static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e");

  private static final MonitorState STORING =
      new MonitorState(
          true,
          true,
          false,
          true,
          Load.NONE,
          Share.FULL,
          List.of(),
          MonitorState.Judging.NONE,
          ChainTip.NONE_OF_ANY);

  public final List<Sent> sent = new ArrayList<>();
  public final Set<String> backedUp = new HashSet<>();
  public final Set<String> unheard = new HashSet<>();
  private long now = 1_000_000;
  private final Peers peers = new Peers("a", MEMBERS, () -> now);

  /** A message that "a" has sent. */
  public record Sent(String peer, byte[] body) {}

  public FiveMonitors() {
    pass(0);
  }

  public void pass(long micros) {
    now += micros;
    var times = new Heartbeat.Times(0, now, 0, 0, 0, 0);
    for (String name : MEMBERS.subList(1, MEMBERS.size())) {
      if (!unheard.contains(name)) {
        peers.heard(
            name,
            new Heartbeat(
                times, 0, 0, 0, LogState.NONE, Listening.NEVER, STORING, List.of(), null));
      }
    }
    peers.tick();
  }

  /** The receivers of the messages since the last call. */
  public List<String> takeReceivers() {
    List<String> receivers = sent.stream().map(Sent::peer).toList();
    sent.clear();
    return receivers;
  }

  public Assignment assignment() {
    Map<String, MonitorState> live = new HashMap<>();
    MEMBERS.forEach(name -> live.put(name, STORING));
    live.keySet().removeAll(unheard);
    return Assignment.initial("a", MEMBERS).next(MEMBERS, MEMBERS, live);
  }

  public Surroundings surroundings() {
    var unusedLedger =
        (Ledger)
            Proxy.newProxyInstance(
                Ledger.class.getClassLoader(),
                new Class<?>[] {Ledger.class},
                (proxy, method, arguments) -> {
                  throw new AssertionError(method);
                });
    return new Surroundings(
        () -> now, new ClusterClock(() -> now), unusedLedger, peers, this, new Counters());
  }

  @Override
  public void send(String peer, Topic topic, byte[] body) {
    sent.add(new Sent(peer, body));
  }

  @Override
  public boolean isBackedUp(String peer) {
    return backedUp.contains(peer);
  }
}

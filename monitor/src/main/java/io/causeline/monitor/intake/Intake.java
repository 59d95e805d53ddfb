package io.causeline.monitor.intake;

import io.causeline.ledger.Member;
import io.causeline.ledger.RuleSet;
import io.causeline.ledger.View;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.check.Surroundings;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Peers.Peer;
import io.causeline.monitor.peer.Standing;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.WireException;
import io.causeline.wire.protocol.Frame;
import io.causeline.wire.protocol.Frame.Reason;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the agents that are connected to this monitor. One thread runs it. */
public final class Intake implements Repair.Spools {

  private static final long ACK_MICROS = 350_000;
  private static final int NAME_LENGTH_MAX = 256;

  /** A watermark this far in the future would make the monitors vouch for time yet to come. */
  private static final long AHEAD_MICROS_MAX = 5_000_000;

  private final Surroundings around;
  private final Executor thread;
  private final BiConsumer<BatchHeader, byte[]> accepted;
  private final Map<AgentLink, Session> sessions = new LinkedHashMap<>();
  private final Map<Integer, Session> byNode = new LinkedHashMap<>();

  private boolean started;

  private static final class Session {
    final AgentLink link;
    final String name;
    int node;
    long expected;
    long oldest;
    long resendFrom = -1;
    long acked = -1;
    long ackAt = Long.MIN_VALUE;
    int planVersion = -1;

    /** The welcome of a new node, while it waits for the latest rules to be compiled. */
    @Nullable Runnable postponed;

    boolean off;
    Frame.@Nullable Goodbye goodbye;
    boolean ending;

    Session(AgentLink link, String name) {
      this.link = link;
      this.name = name;
    }
  }

  Intake(Surroundings around, Executor thread, BiConsumer<BatchHeader, byte[]> accepted) {
    this.around = around;
    this.thread = thread;
    this.accepted = accepted;
  }

  public void received(AgentLink link, Frame frame) {
    Session session = sessions.get(link);
    if (frame instanceof Frame.Hello hello && session == null) {
      greet(link, hello);
    } else if (frame instanceof Frame.Ping ping && session != null) {
      ClusterClock clock = around.clock();
      link.send(new Frame.Pong(ping.nonce(), clock.now(), clock.error()));
    } else if (frame instanceof Frame.Batch batch && session != null && session.node != 0) {
      take(session, batch.bytes());
    } else if (frame instanceof Frame.Goodbye goodbye && session != null && session.node != 0) {
      session.goodbye = goodbye;
      acknowledge(session, around.peers().live());
    } else {
      reject(link, "did not expect " + frame.getClass().getSimpleName());
    }
  }

  public void closed(AgentLink link) {
    Session session = sessions.remove(link);
    if (session != null) {
      byNode.remove(session.node, session);
    }
  }

  /** Turns away an agent that breaks the protocol. */
  public void reject(AgentLink link, String cause) {
    around.counters().warn(Count.BAD_CONNECTIONS, "rejected the agent at " + link + ": " + cause);
    refuse(link, Reason.REJECTED, cause);
  }

  /** Whether this monitor knows enough to take agents. */
  boolean hasStarted(View view) {
    started |= view.clusterId() != 0 && around.clock().known() && hasCompiled(view);
    return started;
  }

  private boolean hasCompiled(View view) {
    return around.rulebook().current().version() >= view.rules().version();
  }

  List<Integer> nodes() {
    return List.copyOf(byNode.keySet());
  }

  /** Sends the acknowledgements and plans that have become due. */
  void tick(View view) {
    for (Session session : List.copyOf(sessions.values())) {
      Runnable welcome = session.postponed;
      session.postponed = null;
      if (welcome != null) {
        welcome.run();
      }
    }
    List<Peer> live = around.peers().live();
    boolean inTouch = around.peers().inTouchFor(0);
    for (Session session : List.copyOf(byNode.values())) {
      if (!inTouch) {
        refuse(session.link, Reason.UNAVAILABLE, "this monitor has lost touch with the others");
        continue;
      }
      sendPlan(session, view);
      acknowledge(session, live);
      NodeState state = view.node(session.node);
      if (session.goodbye == null && state != null && state.status() == Status.GONE) {
        refuse(session.link, Reason.UNKNOWN_NODE, "this node was declared gone");
      }
    }
  }

  @Override
  public void resend(int node, long from) {
    Session session = byNode.get(node);
    if (session != null) {
      session.resendFrom = from;
      session.link.send(new Frame.Resend(from));
    }
  }

  @Override
  public long oldest(int node) {
    Session session = byNode.get(node);
    return session == null ? 0 : session.oldest;
  }

  private void greet(AgentLink link, Frame.Hello hello) {
    View view = around.ledger().view();
    if (hello.name().isBlank() || hello.name().length() > NAME_LENGTH_MAX) {
      reject(link, "a node's name must have 1 to " + NAME_LENGTH_MAX + " characters");
      return;
    }
    if (!hasStarted(view) || !around.peers().inTouchFor(0)) {
      refuse(link, Reason.UNAVAILABLE, "this monitor is starting, or hears too few others");
      return;
    }
    Session session = new Session(link, hello.name());
    sessions.put(link, session);
    String run = Long.toHexString(hello.token());
    if (hello.node() == 0) {
      register(session, hello, run);
      return;
    }
    NodeState node = view.node(hello.node());
    if (hello.cluster() == view.clusterId() && node == null) {
      refuse(link, Reason.UNAVAILABLE, "this monitor has not yet heard of the node");
    } else if (hello.cluster() != view.clusterId()
        || node == null
        || !Integer.valueOf(node.id()).equals(view.nodeByRun().get(run))) {
      refuse(link, Reason.UNKNOWN_NODE, "the node belongs to another cluster of monitors");
    } else {
      welcome(session, hello, node);
    }
  }

  private void register(Session session, Frame.Hello hello, String run) {
    var unused =
        around
            .ledger()
            .registerNode(run, hello.name(), hello.keyPrint())
            .whenCompleteAsync(
                (node, failure) -> {
                  if (!sessions.containsKey(session.link)) {
                    return;
                  }
                  if (failure != null) {
                    refuse(session.link, Reason.UNAVAILABLE, String.valueOf(failure.getMessage()));
                  } else {
                    welcome(session, hello, node);
                  }
                },
                thread);
  }

  private void welcome(Session session, Frame.Hello hello, NodeState node) {
    if (node.status() == Status.EXITED || node.status() == Status.GONE) {
      refuse(session.link, Reason.UNKNOWN_NODE, "this node has ended");
      return;
    }
    // With an older plan, a node that started after the rules were applied would begin in a gap.
    View view = around.ledger().view();
    if (hello.node() == 0 && !hasCompiled(view)) {
      session.postponed = () -> welcome(session, hello, node);
      return;
    }
    session.node = node.id();
    session.oldest = hello.oldestBatch();
    Session earlier = byNode.put(node.id(), session);
    if (earlier != null) {
      refuse(earlier.link, Reason.UNAVAILABLE, "the node has connected again");
    }
    // What a peer has is fetched from the peer, so that fresh batches do not queue behind it.
    session.expected =
        Math.max(
            around.log().node(node.id()).next(), Peers.furthest(around.peers().live(), node.id()));
    List<String> monitors = view.members().stream().map(Member::agentAddress).toList();
    session.link.send(
        new Frame.Welcome(
            view.clusterId(), node.id(), node.joinedAt(), session.expected, monitors));
    sendPlan(session, view);
  }

  private void take(Session session, byte[] batch) {
    BatchHeader header;
    try {
      header = BatchHeader.read(batch);
    } catch (WireException e) {
      reject(session.link, "a malformed batch: " + e.getMessage());
      return;
    }
    if (header.node() != session.node) {
      reject(session.link, "node " + session.node + " sent a batch of node " + header.node());
      return;
    }
    if (header.watermark() > around.clock().now() + AHEAD_MICROS_MAX) {
      reject(session.link, "a batch is dated after the cluster's time");
      return;
    }
    if (header.number() != session.expected) {
      // An agent that starts later than it was asked to has nothing earlier.
      boolean rewound = header.number() < session.expected;
      if (!rewound || (session.resendFrom >= 0 && header.number() > session.resendFrom)) {
        session.oldest = Math.max(session.oldest, header.number());
      }
      session.resendFrom = -1;
    }
    session.expected = header.number() + 1;
    accepted.accept(header, batch);
  }

  private void sendPlan(Session session, View view) {
    Rulebook.Edition rules = around.rulebook().current();
    boolean off = view.fleetOff() || view.nodesOff().contains(session.name);
    if (rules.version() != session.planVersion || off != session.off) {
      session.planVersion = rules.version();
      session.off = off;
      session.link.send(new Frame.Plan(rules.plan(), off, keyPrint(rules.version())));
    }
  }

  /** A plan must go out with the hash key of its own version, which may not be the latest. */
  private long keyPrint(int version) {
    View view = around.ledger().view();
    return Stream.concat(Stream.of(view.rules()), view.earlierRules().stream())
        .filter(rules -> rules.version() == version)
        .mapToLong(RuleSet::keyPrint)
        .findFirst()
        .orElse(0);
  }

  private void acknowledge(Session session, List<Peer> live) {
    long stored = stored(session.node, live);
    long now = around.monotonic().getAsLong();
    // An agent that is exiting waits for its last acknowledgement. Others only need signs of life.
    boolean due = now >= session.ackAt || around.log().node(session.node).finished();
    if (stored > session.acked && due) {
      session.ackAt = now + ACK_MICROS;
      session.acked = stored;
      session.link.send(new Frame.Ack(stored));
    }
    if (session.goodbye != null && stored >= session.expected - 1) {
      end(session, session.goodbye);
    }
  }

  /** The last batch that enough monitors have settled, or -1. */
  private long stored(int node, List<Peer> live) {
    NodeLog own = around.log().node(node);
    long[] nexts = new long[live.size() + 1];
    for (int i = 0; i < live.size(); i++) {
      nexts[i] = live.get(i).nextBatch(node);
    }
    nexts[live.size()] = own.next();
    Arrays.sort(nexts);
    int copies = Math.min(Standing.COPIES, around.peers().majority());
    return nexts.length < copies ? -1 : nexts[nexts.length - copies] - 1;
  }

  private void end(Session session, Frame.Goodbye goodbye) {
    if (session.ending) {
      return;
    }
    session.ending = true;
    var unused =
        around
            .ledger()
            .setNodeStatus(
                session.node, goodbye.clean() ? Status.EXITED : Status.GONE, goodbye.time())
            .whenCompleteAsync(
                (done, failure) -> {
                  if (failure != null) {
                    refuse(session.link, Reason.UNAVAILABLE, String.valueOf(failure.getMessage()));
                  } else {
                    closed(session.link);
                    session.link.close();
                  }
                },
                thread);
  }

  private void refuse(AgentLink link, Reason reason, String detail) {
    closed(link);
    link.send(new Frame.Refused(reason, detail));
    link.close();
  }
}

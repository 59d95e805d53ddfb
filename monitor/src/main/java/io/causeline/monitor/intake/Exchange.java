package io.causeline.monitor.intake;

import io.causeline.ledger.Member;
import io.causeline.ledger.View;
import io.causeline.monitor.check.Checker;
import io.causeline.monitor.check.Surroundings;
import io.causeline.monitor.log.NodeLog;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.monitor.peer.PeerMessage;
import io.causeline.monitor.peer.PeerMessage.Heartbeat;
import io.causeline.monitor.peer.Peers;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The half of a monitor that moves batches: from agents, to and from peers, into the log. It also
 * keeps the time and the heartbeats. One thread runs it, which never waits for the disk or the
 * engine, so a monitor that lags in checking is still a good intake.
 */
public final class Exchange {
  /** How often to call {@link #tick}. */
  public static final long TICK_MICROS = 100_000;

  private static final int SERVE_BYTES = 256 << 10;

  private static final long LOSS_SHOWN_MICROS = 10_000_000;

  private final Surroundings around;
  private final Peers peers;
  private final ClusterClock clock;
  private final Checker checker;
  private final Host host;
  private final Intake intake;
  private final Repair repair;
  private final Silence silence;
  private final Watchdog watchdog;
  private final Map<Integer, Notice.Loss> latestLosses = new ConcurrentHashMap<>();
  private volatile List<Integer> agents = List.of();

  /**
   * What the exchange needs of its machine.
   *
   * @param thread runs a task on the exchange's thread
   * @param reader runs a task that may wait for the disk
   * @param wallClock microseconds since 1970
   * @param counters this monitor's figures for the others' status pages
   */
  public record Host(
      Executor thread,
      Executor reader,
      LongSupplier wallClock,
      Supplier<Map<String, Long>> counters) {}

  public Exchange(Surroundings around, Checker checker, Host host) {
    this.around = around;
    this.peers = around.peers();
    this.clock = around.clock();
    this.checker = checker;
    this.host = host;
    intake = new Intake(around, host.thread(), this::relay);
    repair = new Repair(around.log(), peers, around.links(), intake, around.counters());
    watchdog = new Watchdog(around.ledger());
    silence = new Silence(around.ledger(), around.log(), peers);
  }

  public Intake intake() {
    return intake;
  }

  /** The nodes that are connected here. Any thread may ask. */
  public List<Integer> agents() {
    return agents;
  }

  /** What a node has lately failed to record, if anything. Any thread may ask. */
  public @Nullable String problem(int node) {
    Notice.Loss loss = latestLosses.get(node);
    return loss == null ? null : loss.reason();
  }

  public void tick() {
    View view = around.ledger().view();
    if (!view.members().isEmpty()) {
      List<String> members = view.members().stream().map(Member::name).toList();
      List<String> voters = view.health().voters();
      peers.setMembers(members, voters.isEmpty() ? members.size() : voters.size());
    }
    peers.tick();
    boolean leads = peers.self().equals(view.health().leader());
    keepTime(view, leads);
    around.rulebook().follow(view);
    intake.tick(view);
    agents = intake.nodes();
    if (peers.inTouchFor(0) && checker.needsFrom() > 0) {
      repair.tick(around.monotonic().getAsLong(), checker.needsFrom());
    }
    if (!intake.hasStarted(view) || !peers.inTouchFor(0)) {
      silence.couldNotListen(around.monotonic().getAsLong());
    }
    long sinceOutage = around.outages().microsSinceLast();
    if (leads && view.health().ready() && clock.known()) {
      silence.judge(view, clock.now(), around.monotonic().getAsLong());
      watchdog.watch(view, around.rulebook().current(), clock.now(), sinceOutage);
    }
    latestLosses.values().removeIf(loss -> loss.to() < clock.now() - LOSS_SHOWN_MICROS);
    sendHeartbeats();
  }

  /** Throws {@link io.causeline.wire.WireException} if the message is malformed. */
  public void received(String peer, PeerMessage message) {
    if (message instanceof PeerMessage.Batch batch) {
      store(BatchHeader.read(batch.bytes()), batch.bytes());
    } else if (message instanceof Heartbeat heartbeat) {
      heard(peer, heartbeat);
    } else if (message instanceof PeerMessage.Fetch fetch) {
      host.reader().execute(() -> serve(peer, fetch));
    } else if (message instanceof PeerMessage.Served served) {
      repair.served(peer, served, around.monotonic().getAsLong());
    } else {
      checker.post(peer, message);
    }
  }

  private void relay(BatchHeader header, byte[] batch) {
    if (store(header, batch)) {
      PeerMessage message = new PeerMessage.Batch(batch);
      for (String member : peers.members()) {
        if (!member.equals(peers.self())) {
          around.links().send(member, message);
        }
      }
    }
  }

  private boolean store(BatchHeader header, byte[] batch) {
    for (Notice notice : header.notices()) {
      if (notice instanceof Notice.Gone gone) {
        silence.noticed(gone);
      } else if (notice instanceof Notice.Loss loss) {
        latestLosses.put(header.node(), loss);
      }
    }
    return around.log().append(header, batch);
  }

  private void serve(String peer, PeerMessage.Fetch fetch) {
    NodeLog node = around.log().find(fetch.node());
    long checked = around.ledger().view().overallCheckedThrough();
    long firstSent = fetch.to();
    long at = fetch.from();
    for (int sent = 0; node != null && sent < SERVE_BYTES; ) {
      NodeLog.Entry entry = node.from(at);
      if (entry == null || entry.number() >= fetch.to()) {
        break;
      }
      at = entry.number() + 1;
      byte[] batch = entry.watermark() < fetch.notBefore() ? null : around.log().read(entry);
      if (batch != null) {
        around.links().send(peer, new PeerMessage.Batch(batch));
        around.counters().add(Count.BATCHES_SERVED);
        sent += batch.length;
        firstSent = Math.min(firstSent, entry.number());
      } else if (entry.watermark() >= Math.max(fetch.notBefore(), checked)) {
        // It left memory unwritten, and its agent may still have it.
        around.log().forget(node, entry);
        break;
      }
    }
    // The peer gives up what comes before, so that must not include what is still awaited here.
    firstSent = node == null ? firstSent : Math.min(firstSent, node.next());
    around.links().send(peer, new PeerMessage.Served(fetch.node(), fetch.from(), firstSent));
  }

  private void heard(String peer, Heartbeat heartbeat) {
    long roundTrip = peers.heard(peer, heartbeat);
    PeerMessage.Timing timing = heartbeat.timing();
    boolean toFollow = !clock.known() || peer.equals(around.ledger().view().health().leader());
    if (roundTrip >= 0 && timing.time() != 0 && toFollow) {
      clock.measure(timing.time(), timing.error(), roundTrip);
    }
    // Repair looks only at nodes that are in the log.
    heartbeat.nextBatches().keySet().forEach(around.log()::node);
  }

  private void keepTime(View view, boolean leads) {
    clock.lead(leads);
    if (!leads || !peers.inTouchFor(0)) {
      return;
    }
    if (!clock.known()) {
      // No live peer knows the time, or its heartbeat would have set it here.
      long newest = around.log().nodes().stream().mapToLong(NodeLog::watermark).max().orElse(0);
      long wallClock = peers.medianWallClock(host.wallClock().getAsLong());
      clock.startAt(Math.max(wallClock, Math.max(view.rosterTime(), newest)));
    } else if (clock.now() + clock.error() + TICK_MICROS < view.rosterTime()) {
      clock.startAt(view.rosterTime());
    }
  }

  private void sendHeartbeats() {
    Map<Integer, Long> nextBatches = new HashMap<>();
    for (NodeLog node : around.log().nodes()) {
      // A node of which nothing is held is left out, so that all monitors can forget it.
      if (node.next() > 0 && node.from(0) != null) {
        nextBatches.put(node.node(), node.next());
      }
    }
    Map<String, Long> counters = host.counters().get();
    for (String member : peers.members()) {
      if (!member.equals(peers.self())) {
        PeerMessage.Timing timing = peers.timingFor(member, clock, host.wallClock().getAsLong());
        around
            .links()
            .send(member, new Heartbeat(timing, nextBatches, checker.standing(), agents, counters));
      }
    }
  }
}

package io.causeline.monitor.sim;

import static io.causeline.monitor.sim.Timeline.MILLI;
import static io.causeline.monitor.sim.Timeline.SECOND;

import io.causeline.ledger.Member;
import io.causeline.ledger.RuleSet;
import io.causeline.ledger.View;
import io.causeline.monitor.intake.Watchdog;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.wire.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft: one copy of the state, which only monitors that reach a leader with a
 * majority can write or see. Elections take time, and each monitor's view lags.
 */
final class SimLedger {
  private static final long SYNC_MICROS = 5 * SECOND;

  final Map<String, Report> reports = new LinkedHashMap<>();
  final Map<String, Gap> gaps = new LinkedHashMap<>();

  private final World world;
  private final Timeline timeline;
  private final List<Member> members;
  private final List<Long> checkedThrough =
      new ArrayList<>(Collections.nCopies(Keys.PARTITIONS, 0L));
  private List<NodeState> roster = List.of();
  private final Map<String, Integer> nodeByRun = new HashMap<>();
  private Map<String, Long> cursors = Map.of();
  private OpenSince openSince = OpenSince.UNKNOWN;
  private RuleSet rules = RuleSet.NONE;
  private long time;
  private @Nullable SimMonitor leader;
  private long electionAt;

  SimLedger(World world) {
    this.world = world;
    timeline = world.timeline;
    members = world.names().stream().map(name -> new Member(name, "", name, "", "")).toList();
    timeline.every(20 * MILLI, this::work);
  }

  @Nullable SimMonitor leader() {
    return leader;
  }

  long checkedThrough() {
    return Math.max(Collections.min(checkedThrough), cursors.getOrDefault(Watchdog.CURSOR, 0L));
  }

  List<NodeState> roster() {
    return roster;
  }

  Replica replica(SimMonitor monitor, Executor process) {
    return new Replica(monitor, process);
  }

  private boolean work() {
    if (leader != null && !hasMajority(leader)) {
      leader = null;
      electionAt = timeline.now() + world.dice.between(500 * MILLI, 2 * SECOND);
    }
    if (leader == null && timeline.now() >= electionAt) {
      SimMonitor candidate = world.monitors.get(world.dice.below(world.monitors.size()));
      leader = hasMajority(candidate) ? candidate : null;
    }
    for (SimMonitor monitor : world.monitors) {
      if (monitor.running() && monitor.process != null && world.dice.chance(0.7)) {
        monitor.process.ledger.work();
      }
    }
    return true;
  }

  private boolean hasMajority(SimMonitor monitor) {
    return world.monitors.stream().filter(other -> linked(monitor, other)).count()
        > world.monitors.size() / 2;
  }

  private boolean linked(SimMonitor one, SimMonitor other) {
    return one.running()
        && other.running()
        && !one.cannotVote
        && !other.cannotVote
        && world.reaches(one.name, other.name)
        && world.reaches(other.name, one.name);
  }

  private void stamp(SimMonitor.Jvm leading) {
    boolean birth = time == 0;
    long clock = leading.clock.known() ? leading.clock.now() : birth ? leading.wallClock() : 0;
    time = Math.max(time + 1, clock);
    if (birth) {
      Collections.fill(checkedThrough, time);
      rules = Workload.installedAt(time);
    }
  }

  private void store(Findings findings) {
    findings.reports().forEach(report -> reports.merge(report.id(), report, Report::grownBy));
    findings.gaps().forEach(gap -> gaps.merge(gap.id(), gap, Gap::mergedWith));
    findings
        .checkedThrough()
        .forEach(
            (at, through) -> checkedThrough.set(at, Math.max(checkedThrough.get(at), through)));
    openSince = openSince.mergedWith(findings.openSince());
    world.oracle.stored(findings.reports());
  }

  private void storeCursor(String consumer, long value) {
    cursors = new HashMap<>(cursors);
    cursors.merge(consumer, value, Math::max);
    world.oracle.stored(List.of());
  }

  private NodeState register(String run, String name) {
    if (nodeByRun.putIfAbsent(run, roster.size() + 1) == null) {
      roster = new ArrayList<>(roster);
      roster.add(new NodeState(roster.size() + 1, name, time, Status.LIVE, time));
    }
    return roster.get(nodeByRun.getOrDefault(run, 0) - 1);
  }

  private void setStatus(int id, Status status, long since) {
    NodeState node = roster.get(id - 1);
    if (node.status() == Status.LIVE || node.status() == Status.SILENT) {
      roster = new ArrayList<>(roster);
      roster.set(
          id - 1,
          new NodeState(
              id, node.name(), node.joinedAt(), status, status == Status.LIVE ? time : since));
    }
  }

  /** One process's door to the ledger. */
  final class Replica extends UnusedLedgerParts {
    private final SimMonitor monitor;
    private final Executor process;
    private final ArrayDeque<Supplier<Runnable>> writes = new ArrayDeque<>();
    private final long caughtUpAt = timeline.now() + world.dice.between(200 * MILLI, 2 * SECOND);
    private long contactAt;
    private View view =
        viewOf(0, 0, RuleSet.NONE, List.of(), Collections.nCopies(Keys.PARTITIONS, 0L), null);

    Replica(SimMonitor monitor, Executor process) {
      this.monitor = monitor;
      this.process = process;
    }

    @Override
    public View view() {
      return view;
    }

    @Override
    public View unconfirmed() {
      return monitor.disk.ledger == null ? view : monitor.disk.ledger;
    }

    @Override
    public CompletableFuture<Void> submit(Findings findings) {
      return write(() -> store(findings));
    }

    @Override
    public CompletableFuture<NodeState> registerNode(String run, String name, long keyPrint) {
      return write(() -> register(run, name)).thenApply(done -> register(run, name));
    }

    @Override
    public CompletableFuture<Void> setNodeStatus(int node, Status status, long since) {
      return write(() -> setStatus(node, status, since));
    }

    @Override
    public CompletableFuture<Void> advanceCursor(String consumer, long sequence) {
      return write(() -> storeCursor(consumer, sequence));
    }

    private CompletableFuture<Void> write(Runnable change) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      writes.add(
          () -> {
            change.run();
            return () -> done.complete(null);
          });
      return done;
    }

    private void work() {
      SimMonitor leading = leader;
      if (leading == null
          || leading.process == null
          || !linked(monitor, leading)
          || timeline.now() < caughtUpAt) {
        if (view.health().ready() && timeline.now() - contactAt > SECOND) {
          view =
              viewOf(
                  1, view.rosterTime(), view.rules(), view.roster(), view.checkedThrough(), null);
        }
        return;
      }
      contactAt = timeline.now();
      List<Runnable> completions = new ArrayList<>();
      while (time == 0 || !writes.isEmpty()) {
        stamp(leading.process);
        if (!writes.isEmpty()) {
          completions.add(writes.remove().get());
        }
      }
      if (view.rosterTime() != time || !leading.name.equals(view.health().leader())) {
        view = viewOf(1, time, rules, roster, List.copyOf(checkedThrough), leading.name);
      }
      if (monitor.disk.ledger == null || time - monitor.disk.ledger.rosterTime() > SYNC_MICROS) {
        monitor.disk.ledger = view;
      }
      completions.forEach(process::execute);
    }

    private View viewOf(
        long cluster,
        long rosterTime,
        RuleSet installed,
        List<NodeState> nodes,
        List<Long> checked,
        @Nullable String leading) {
      var health = new View.Health(leading, List.of(), leading == null ? "no leader" : null, null);
      return new View(
          cluster,
          rosterTime,
          installed,
          List.of(),
          nodes,
          nodeByRun,
          checked,
          openSince,
          Map.of(),
          false,
          Set.of(),
          0,
          0,
          0,
          0,
          cursors,
          members,
          health);
    }
  }
}

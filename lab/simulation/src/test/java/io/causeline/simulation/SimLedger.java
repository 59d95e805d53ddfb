package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Series;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.View;
import io.causeline.ledger.store.SimStore;
import io.causeline.monitor.ShownOverdue;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.PeerNews;
import io.causeline.report.Report;
import io.causeline.wire.Deploy;
import io.causeline.wire.Sighting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft: one real store, which only monitors that reach a leader with a majority can
 * write or see. Elections take time, and each monitor's view lags.
 */
final class SimLedger implements AutoCloseable {
  /** As read back from the store. */
  final Map<String, Report> reports = new LinkedHashMap<>();

  final Map<String, Gap> gaps = new LinkedHashMap<>();

  /** Names a field that findings lose on their way, if they have it; null while none do. */
  @Nullable String spoiltField;

  /** While it is set, the engines' findings wait, and other writes pass them. */
  boolean holdsFindings;

  /** Until this time no monitor can read reports or suspects. */
  long unreadableUntil;

  /** Until this time nothing is stored, though the leader stays. */
  long stalledUntil;

  int refusals;

  /** How many writes have waited for the end of a long round. */
  int writesInLongRounds;

  private final World world;
  private final Timeline timeline;
  private final List<Member> members;
  private final SimStore store;
  private View stored;
  private long sequenceRead;
  private long changes;
  private @Nullable SimMonitor leader;
  private long electionAt;

  SimLedger(World world) {
    this.world = world;
    timeline = world.timeline;
    members = world.names().stream().map(name -> new Member(name, "", name, "", "")).toList();
    store = new SimStore(members);
    stored = SimStore.beforeCatchingUp(members);
    timeline.every(20 * MILLI, this::work);
  }

  @Nullable SimMonitor leader() {
    return leader;
  }

  long checkedThrough() {
    return stored.toldThrough();
  }

  boolean hasExited(int id) {
    NodeState node = stored.node(id);
    return node != null && node.status() == Status.EXITED;
  }

  View view() {
    return stored;
  }

  void electNoSoonerThan(long micros) {
    leader = null;
    electionAt = timeline.now() + micros;
  }

  /** As retention does, once they have ended. */
  void forgetAllNodes() {
    store.forgetNodes(roster().stream().map(NodeState::id).toList(), timeline.now());
    readBack();
  }

  /** As {@code nodes gone} does, if the node is silent. */
  void declareGone(String name) {
    for (NodeState node : roster()) {
      if (node.name().equals(name) && (node.status() == Status.SILENT || node.isLate())) {
        store.setNodeStatus(node.id(), Status.GONE, timeline.now(), timeline.now());
        readBack();
      }
    }
  }

  void clearRules() {
    world.oracle.rulesEndAt = timeline.now();
    store.applyRules("", List.of(), timeline.now());
    readBack();
  }

  /** Installs the workload's rules, and one of the forms of its spare rule. */
  void applyRules(int form) {
    if (leader != null && leader.process != null && leader.process.clock.known()) {
      long time = leader.process.clock.now();
      store.applyRules(world.workload.rules(form), world.workload.definitions(form), time);
      world.oracle.spareFormSince.put(time, form);
      readBack();
    }
  }

  void dismiss(String monitor) {
    store.dismiss(monitor, timeline.now());
    readBack();
  }

  List<NodeState> roster() {
    return stored.roster();
  }

  /**
   * Does to the store what {@code monitors recover} does, so that later node ids skip far ahead.
   */
  void recover() {
    if (stored.clusterId() != 0) {
      store.found(true, stored.rosterTime());
    }
  }

  @Override
  public void close() {
    store.close();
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
    for (SimMonitor monitor : world.monitors) {
      if (monitor.running() && monitor.process != null) {
        world.oracle.shown(monitor.process.ledger.show());
      }
    }
    return true;
  }

  private boolean hasMajority(SimMonitor monitor) {
    return world.monitors.stream().filter(other -> linked(monitor, other)).count()
        > world.monitors.size() / 2;
  }

  private boolean linked(SimMonitor one, SimMonitor other) {
    return one.staysInRaft()
        && other.staysInRaft()
        && !one.cannotVote
        && !other.cannotVote
        && world.reaches(one.name, other.name)
        && world.reaches(other.name, one.name);
  }

  private void found(SimMonitor.Jvm leading) {
    long time = leading.clock.known() ? leading.clock.now() : leading.wallClock();
    store.found(world.storeDice.chance(0.25), time);
    store.applyRules(world.workload.rules(0), world.workload.definitions(), time);
    stored = store.view();
  }

  private void submit(Findings findings, long time) {
    if (spoiltField == null) {
      store.submit(findings, time);
    } else {
      store.submitWithout(spoiltField, findings, time);
    }
  }

  /** Shows the oracle what the latest write has changed. */
  private void readBack() {
    stored = store.view();
    changes++;
    List<Report> changed = new ArrayList<>();
    while (sequenceRead < stored.sequence()) {
      List<StoredFindings.Change<Record>> page = store.changesAfter(sequenceRead);
      sequenceRead = page.isEmpty() ? stored.sequence() : page.get(page.size() - 1).sequence();
      for (StoredFindings.Change<Record> change : page) {
        if (change.value() instanceof Report report) {
          reports.put(report.id(), report);
          changed.add(report);
        } else if (change.value() instanceof Gap gap) {
          world.oracle.checkSparesHealthyTime(gap);
          gaps.put(gap.id(), gap);
        }
      }
    }
    world.oracle.stored(changed);
  }

  private record Write(
      LongConsumer changeAt, CompletableFuture<Void> done, boolean ofEngine, long dueAt) {}

  /** One process's door to the ledger. */
  final class Replica extends UnusedLedgerParts {
    private final SimMonitor monitor;
    private final Executor process;
    private final ArrayDeque<Write> writes = new ArrayDeque<>();
    private final long caughtUpAt = timeline.now() + world.dice.between(200 * MILLI, 2 * SECOND);
    boolean hasLongRounds;
    private long contactAt;
    private long engineDueAt;
    private long told;
    private long changesSeen;
    private View view = SimStore.beforeCatchingUp(members);

    Replica(SimMonitor monitor, Executor process) {
      this.monitor = monitor;
      this.process = process;
    }

    @Override
    public View view() {
      return view;
    }

    @Override
    public StoredFindings archive() {
      if (timeline.now() < unreadableUntil) {
        throw new UnavailableException("this monitor is behind");
      }
      return store.archive();
    }

    @Override
    public View unconfirmed() {
      return view;
    }

    @Override
    public CompletableFuture<Void> submit(Findings findings) {
      return write(time -> SimLedger.this.submit(findings, time));
    }

    @Override
    public CompletableFuture<Void> submit(Findings findings, Series series, long goodThrough) {
      var refused = new AtomicBoolean();
      return write(
              true,
              time -> {
                refused.set(store.refuses(findings, series, goodThrough, time));
                if (!refused.get()) {
                  SimLedger.this.submit(findings, time);
                }
              })
          .thenRun(
              () -> {
                if (refused.get()) {
                  refusals++;
                  throw new RefusedException("too late");
                }
              });
    }

    @Override
    public CompletableFuture<NodeState> registerNode(
        String run,
        String name,
        long keyPrint,
        long begunAt,
        @Nullable String origin,
        Deploy deploy) {
      return write(time -> store.registerNode(run, name, keyPrint, begunAt, time))
          .thenApply(done -> stored.node(stored.nodeByRun().getOrDefault(run, 0)));
    }

    @Override
    public CompletableFuture<Void> notePeers(PeerNews news) {
      return write(time -> store.notePeers(news, time));
    }

    @Override
    public CompletableFuture<Void> setNodeStatus(int node, Status status, long since) {
      return write(time -> store.setNodeStatus(node, status, since, time));
    }

    @Override
    public CompletableFuture<Void> addToCatalog(List<Sighting> sightings) {
      return write(time -> store.addToCatalog(sightings, time));
    }

    @Override
    public CompletableFuture<Void> advanceCursor(String consumer, long sequence) {
      return write(time -> store.advanceCursor(consumer, sequence, time));
    }

    @Override
    public void useLongRounds(boolean longRounds) {
      hasLongRounds = longRounds;
    }

    /** Elections here take their time. */
    @Override
    public void missLeader(String name) {}

    @Override
    public void resign() {
      if (monitor.equals(leader)) {
        world.monitors.stream()
            .filter(other -> !other.equals(monitor) && linked(monitor, other) && hasMajority(other))
            .findFirst()
            .ifPresent(successor -> leader = successor);
      }
    }

    @Override
    public CompletableFuture<Void> flag(List<Gap> gaps) {
      return write(time -> store.flag(gaps, 0, time));
    }

    @Override
    public CompletableFuture<Void> keepShown(List<Gap> parts, View shownIn) {
      return write(time -> store.keepShown(parts, shownIn, time));
    }

    @Override
    public CompletableFuture<Void> noteReaches(Map<Integer, Long> bySerial) {
      return write(time -> store.noteReaches(bySerial, time));
    }

    @Override
    public CompletableFuture<Void> noteLate(int node, long since) {
      return write(time -> store.noteLate(node, since, time));
    }

    @Override
    public CompletableFuture<Void> assign(List<String> workers) {
      return write(time -> store.assign(workers, time));
    }

    private CompletableFuture<Void> write(LongConsumer changeAt) {
      return write(false, changeAt);
    }

    private CompletableFuture<Void> write(boolean ofEngine, LongConsumer changeAt) {
      long held = ofEngine && hasLongRounds ? microsUntilLongRoundIsSent() : 0;
      writesInLongRounds += held > 0 ? 1 : 0;
      // No write of the engine passes another.
      long due = timeline.now() + held;
      engineDueAt = ofEngine ? Math.max(engineDueAt, due) : engineDueAt;
      writes.add(
          new Write(changeAt, new CompletableFuture<>(), ofEngine, ofEngine ? engineDueAt : due));
      return writes.getLast().done();
    }

    /** What a reader of this monitor would get now. */
    private ShownOverdue show() {
      ShownOverdue shown = Objects.requireNonNull(monitor.process).stages.overdue(view);
      if (shown.checkedThrough() < told) {
        throw new AssertionError("checkedThrough went back on " + monitor.name);
      }
      told = shown.checkedThrough();
      return shown;
    }

    private long microsUntilLongRoundIsSent() {
      return Ledger.microsUntilLongRoundIsSent(Objects.requireNonNull(monitor.process).clock.now());
    }

    private void work() {
      SimMonitor leading = leader;
      if (leading == null
          || leading.process == null
          || !linked(monitor, leading)
          || timeline.now() < caughtUpAt) {
        if (view.health().ready() && timeline.now() - contactAt > SECOND) {
          view = SimStore.withHealth(view, new View.Health(null, List.of(), "no leader", null));
        }
        return;
      }
      contactAt = timeline.now();
      store.listeningSince = leading.process.stages.listeningSince();
      if (stored.clusterId() == 0) {
        found(leading.process);
      }
      List<Write> done =
          monitor.writesHang || timeline.now() < stalledUntil
              ? List.of()
              : writes.stream()
                  .filter(write -> !(holdsFindings && write.ofEngine()))
                  .filter(write -> write.dueAt() <= timeline.now())
                  .toList();
      writes.removeAll(done);
      for (Write write : done) {
        write.changeAt().accept(leading.process.clock.known() ? leading.process.clock.now() : 0);
        readBack();
      }
      if (changes != changesSeen || !leading.name.equals(view.health().leader())) {
        changesSeen = changes;
        Objects.requireNonNull(monitor.process).stages.ledgerChanged();
        view = SimStore.withHealth(stored, new View.Health(leading.name, List.of(), null, null));
      }
      done.forEach(write -> process.execute(() -> write.done().complete(null)));
    }
  }
}

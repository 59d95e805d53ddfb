package io.causeline.monitor;

import io.causeline.api.Backend;
import io.causeline.api.Refusal;
import io.causeline.api.SetFile;
import io.causeline.api.Status;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.PeerGaps;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.study.Study;
import io.causeline.wire.Digest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the HTTP API asks of its monitor. */
final class MonitorBackend implements Backend {
  private final Ledger ledger;
  private final SetEditor sets;
  private final ClusterClock clock;
  private final Supplier<Status> status;
  private final Function<View, ShownOverdue> overdue;
  private final BiFunction<StoryQuery, @Nullable String, Story> stories;
  private final BiFunction<Study, @Nullable String, Record> studies;
  private final LongFunction<String> phases;

  MonitorBackend(
      Ledger ledger,
      ClusterClock clock,
      Supplier<Status> status,
      Function<View, ShownOverdue> overdue,
      BiFunction<StoryQuery, @Nullable String, Story> stories,
      BiFunction<Study, @Nullable String, Record> studies,
      LongFunction<String> phases) {
    this.phases = phases;
    this.stories = stories;
    this.studies = studies;
    this.ledger = ledger;
    sets = new SetEditor(ledger);
    this.clock = clock;
    this.status = status;
    this.overdue = overdue;
  }

  @Override
  public Ledger ledger() {
    return ledger;
  }

  @Override
  public Status status() {
    return status.get();
  }

  @Override
  public String phases(long from) {
    return phases.apply(from);
  }

  @Override
  public List<Gap> overdueGaps(long position) {
    return overdue.apply(ledger.view()).after(position);
  }

  @Override
  public Story story(StoryQuery query, @Nullable String job) {
    return stories.apply(query, job);
  }

  @Override
  public Record study(Study study, @Nullable String job) {
    return studies.apply(study, job);
  }

  @Override
  public StoredRules applyRules(SetFile file, Changes changes) {
    return sets.apply(file, changes);
  }

  @Override
  public CompletableFuture<Void> applyGivenUp(
      List<String> ids, boolean restartOthers, Changes changes) {
    return sets.applyGivenUp(ids, restartOthers, changes);
  }

  @Override
  public CompletableFuture<StoredRules> switchRule(String name, boolean on, Changes changes) {
    return on
        ? sets.nameClauses().thenCompose(unused -> changes.switchRule(name, true))
        : changes.switchRule(name, false);
  }

  @Override
  public CompletableFuture<Void> nodeGone(String name, Changes changes) {
    View view = currentView();
    List<Gap> ofPeer = PeerGaps.closed(Digest.of(name), view.openLosses(), clock.now());
    if (!ofPeer.isEmpty()) {
      return changes.peerGone(name, ofPeer);
    }
    List<NodeState> runs = view.roster().stream().filter(run -> run.name().equals(name)).toList();
    if (runs.isEmpty()) {
      throw Refusal.notFound("no node is named \"" + name + "\"");
    }
    return declareGone(name, runs, changes);
  }

  @Override
  public CompletableFuture<Void> runGone(int id, Changes changes) {
    NodeState run = currentView().node(id);
    if (run == null) {
      throw Refusal.notFound("no node has the id " + id);
    }
    return declareGone(run.name(), List.of(run), changes);
  }

  private View currentView() {
    View view = ledger().view();
    if (!view.health().ready() || !clock.known()) {
      throw Refusal.unavailable("this monitor is not in touch with a majority");
    }
    return view;
  }

  private CompletableFuture<Void> declareGone(String name, List<NodeState> runs, Changes changes) {
    List<NodeState> silent =
        runs.stream()
            .filter(run -> run.status() == NodeState.Status.SILENT || run.isLate())
            .toList();
    if (silent.isEmpty() && runs.stream().anyMatch(run -> run.status() == NodeState.Status.LIVE)) {
      throw Refusal.badInput("the node \"" + name + "\" is not silent: it was heard just now");
    }
    return changes.declareGone(name, silent, clock.now());
  }

  @Override
  public Member member(String address) {
    try {
      return MonitorAddress.parse(address).member();
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }
}

package io.causeline.ledger.service;

import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.LedgerSizes;
import io.causeline.ledger.LedgerThread;
import io.causeline.ledger.OvertakenException;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.Series;
import io.causeline.ledger.SetCompiler;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.View;
import io.causeline.ledger.Views;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.SubstituteGaps;
import io.causeline.ledger.membership.Observer;
import io.causeline.ledger.membership.Removals;
import io.causeline.ledger.membership.Supervisor;
import io.causeline.ledger.membership.Warnings;
import io.causeline.ledger.raft.FindingsSplitter;
import io.causeline.ledger.raft.Outbox;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.raft.RaftInstance;
import io.causeline.ledger.raft.Renewal;
import io.causeline.ledger.raft.Replica;
import io.causeline.ledger.raft.Urgency;
import io.causeline.ledger.security.Loopback;
import io.causeline.ledger.security.MonitorTrust;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.ledger.store.RecentChanges;
import io.causeline.ledger.store.Store;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.PeerNews;
import io.causeline.wire.Deploy;
import io.causeline.wire.Sighting;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger on Apache Ratis. One thread supervises membership and may block. Another owns the
 * outbox and the view, and never does. A third only gives up the lead when that is due.
 */
public final class RaftLedger extends ChangeCommands implements Ledger {
  static {
    // Ratis logs a stack trace for each message that a dead or stopping monitor misses.
    String ratis = "org.slf4j.simpleLogger.log.org.apache.ratis";
    System.getProperties().putIfAbsent(ratis, "error");
    System.getProperties().putIfAbsent(ratis + ".server.RaftServer$Division", "off");
    // With one thread for calls that go out, the four followers' messages share its wake-ups.
    System.getProperties()
        .putIfAbsent("org.apache.ratis.thirdparty.io.netty.eventLoopThreads", "1");
  }

  private static final Logger LOG = LoggerFactory.getLogger(RaftLedger.class);

  /** Lets a read ride out an election. */
  private static final long READ_MILLIS = 3_000;

  private static final long LOOK_UP_MILLIS = 100;

  private static final long CHECKING_LATE_MICROS = 2_000_000;

  private final LedgerThread supervision = new LedgerThread("ledger-supervisor");
  private final LedgerThread leading = new LedgerThread("ledger-lead");
  private final LedgerThread events = new LedgerThread("ledger");
  private final LedgerConfig config;
  private final DataFolder folder;
  private final Views views;
  private final Replica replica;
  private final PeerCalls peers;
  private final @Nullable Renewal renewal;
  private final Observer observer;
  private final Supervisor supervisor;
  private final Merger merger;
  private final Outbox outbox =
      new Outbox(new ToLeader(), events, System::nanoTime, this::clusterTime);

  /** The instance that has seen a write of its own come back, and so has caught up. */
  private @Nullable RaftInstance provenInstance;

  private CompletableFuture<?> proof = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> roomTold = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> expiry = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> removals = CompletableFuture.completedFuture(null);

  /** The latest state from the replica or the observer. It has every write that was answered. */
  private final AtomicReference<Store.Summary> latest = new AtomicReference<>();

  private final OwedNotes notes;

  private volatile long readyAtNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  /** Opens the data and the port, and joins the cluster in the background. */
  public static Ledger open(LedgerConfig config) throws IOException {
    return open(config, LedgerSizes.DEFAULT);
  }

  /** Says that a ledger's folder, if there is one, was not written where it now is. */
  public static void noteCopied(Path dir) throws IOException {
    DataFolder.expectMarkOutside(dir);
  }

  public static Ledger open(LedgerConfig config, LedgerSizes limits) throws IOException {
    if (config.credentials() == null && !Loopback.holds(config.listenAddress())) {
      throw new IOException(Loopback.refusal(config.listenAddress().getHostString()));
    }
    // The others would send Raft's entries to this address.
    if (config.credentials() == null && !Loopback.holds(config.self())) {
      throw new IOException(Loopback.refusal(config.self().ledgerAddress()));
    }
    if (config.founders().size() > Membership.MEMBERS_MAX) {
      throw new IOException("a cluster can have at most " + Membership.MEMBERS_MAX + " monitors");
    }
    RaftLedger ledger = new RaftLedger(config, limits);
    try {
      ledger.supervisor.open();
    } catch (IOException | RuntimeException e) {
      ledger.close();
      throw e;
    }
    ledger.supervision.repeat(ledger::supervise);
    ledger.leading.repeat(ledger::watchLead);
    ledger.events.repeat(ledger::tick);
    return ledger;
  }

  private RaftLedger(LedgerConfig config, LedgerSizes limits) throws IOException {
    RenewedCredentials credentials =
        config.credentials() == null ? null : new RenewedCredentials(config.credentials());
    GrpcTlsConfig tls = credentials == null ? null : MonitorTrust.mutualTls(credentials);
    renewal = credentials == null ? null : new Renewal(credentials, config.self().ledgerAddress());
    this.config = config;
    folder = new DataFolder(config.dir(), limits);
    notes = new OwedNotes(folder, config.dir());
    views = new Views(config.founders());
    replica = new Replica(folder, this::onStored);
    peers = new PeerCalls(tls, Format.CURRENT);
    observer = new Observer(config.self().name(), peers, outbox.session, this::onStored, events);
    supervisor =
        new Supervisor(
            config, folder, replica, peers, tls, limits, observer, outbox::stalledMillis, events);
    merger = new Merger(this, new ForMerging(), folder, config, supervisor::hasYetToKeep);
  }

  @Override
  public View view() {
    return views.current();
  }

  @Override
  public View unconfirmed() {
    Store.Summary summary = latest.get();
    return summary == null ? view() : summary.view();
  }

  @Override
  public Runnable onChange(Consumer<View> listener) {
    return views.listen(listener);
  }

  @Override
  public StoredFindings archive() {
    return new CurrentArchive(
        this::query, meanwhile -> await(barrier(urgencyOfReads()), meanwhile));
  }

  /** Every entry costs all voters time. While checking is short of that, readers add none. */
  private Urgency urgencyOfReads() {
    View view = view();
    return view.rosterTime() - view.overallCheckedThrough() > CHECKING_LATE_MICROS
            && view.roster().stream().anyMatch(node -> node.status() == NodeState.Status.LIVE)
        ? Urgency.SOON
        : Urgency.NOW;
  }

  @Override
  public StoredFindings archiveFromNow() {
    CompletableFuture<?> barrier = barrier(Urgency.ROUTINE);
    return new CurrentArchive(this::query, meanwhile -> await(barrier, meanwhile));
  }

  @Override
  public StoredFindings archiveAsHeld() {
    return new CurrentArchive(this::query, meanwhile -> {});
  }

  @Override
  public CompletableFuture<Void> submit(Findings findings, Series series, long goodThrough) {
    long fullSince = view().storage().fullSince();
    Findings fitting = fullSince == 0 ? findings : SubstituteGaps.forFullDisks(findings, fullSince);
    return store(fitting, Urgency.of(findings), series, goodThrough);
  }

  private CompletableFuture<Void> store(
      Findings findings, Urgency urgency, Series series, long goodThrough) {
    FindingsSplitter.Commands commands = FindingsSplitter.split(findings);
    List<CompletableFuture<Long>> results = new ArrayList<>();
    commands.reports().forEach(json -> results.add(enqueue(json, urgency)));
    for (byte[] json : commands.rest()) {
      results.add(
          enqueue(new Outbox.Write(json, urgency, new CompletableFuture<>(), series, goodThrough)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }

  private long clusterTime() {
    return config.clock().getAsLong();
  }

  @Override
  public void useLongRounds(boolean longRounds) {
    outbox.useLongRounds(longRounds);
  }

  @Override
  public CompletableFuture<Void> notePeers(PeerNews news) {
    return write(new Command.NotePeers(news));
  }

  @Override
  public CompletableFuture<NodeState> registerNode(
      String run,
      String name,
      long keyPrint,
      long begunAt,
      @Nullable String origin,
      Deploy deploy) {
    return write(
            new Command.RegisterNode(
                run, name, keyPrint, begunAt, origin, deploy.service(), deploy.version()),
            WRITE_MILLIS)
        .thenApply(
            id ->
                unconfirmed().roster().stream().filter(n -> n.id() == id).findAny().orElseThrow());
  }

  @Override
  public CompletableFuture<Void> setNodeStatus(int node, NodeState.Status status, long since) {
    return write(new Command.SetNodeStatus(node, status, since));
  }

  @Override
  public void note(Author author, String action, String detail) {
    notes.add(new Command.Noted(author, action, detail));
  }

  @Override
  public void revokeOnceReady(Author author, List<Revocation> certificates) {
    List<Revocation> news = certificates.stream().filter(it -> !isRevoked(it.serial())).toList();
    if (!certificates.isEmpty()) {
      notes.add(new Command.Revoke(certificates));
    }
    if (!news.isEmpty()) {
      note(author.noting("handed in with a recovery"), "revoke", Store.namesOf(news));
    }
  }

  @Override
  public boolean isRevoked(String serial) {
    return notes.revokes(serial) || unconfirmed().storage().revoked().contains(serial);
  }

  @Override
  public Changes changes(Basis basis, Author author) {
    return new ChangeCommands() {
      @Override
      CompletableFuture<Done> change(String subject, Command command) {
        return vet(command)
            .thenCompose(
                sound -> write(new Command.Change(basis, subject, command, author), WRITE_MILLIS))
            .thenCompose(outcome -> removeIfReplacedDead(command, outcome))
            .thenCompose(RaftLedger.this::acknowledge);
      }
    };
  }

  @Override
  CompletableFuture<Done> change(String subject, Command command) {
    return vet(command)
        .thenCompose(sound -> write(command, WRITE_MILLIS))
        .thenCompose(outcome -> removeIfReplacedDead(command, outcome))
        .thenApply(value -> new Done(value, unconfirmed()));
  }

  @Override
  public long latestChange() {
    await(barrier(Urgency.NOW));
    return Objects.requireNonNull(latest.get()).lastChange();
  }

  @Override
  public CompletableFuture<Void> nameClauses(String text, List<StoredRules.Definition> rules) {
    return write(new Command.NameClauses(text, rules));
  }

  @Override
  public CompletableFuture<Void> advanceCursor(String consumer, long sequence) {
    return write(new Command.AdvanceCursor(consumer, sequence));
  }

  @Override
  public CompletableFuture<Void> flag(List<Gap> gaps) {
    return enqueue(Codec.write(new Command.Flag(gaps, 0)), Urgency.FIRST).thenApply(done -> null);
  }

  @Override
  public CompletableFuture<Void> keepShown(List<Gap> parts, View shownIn) {
    return enqueue(Codec.write(Command.KeepShown.of(parts, shownIn)), Urgency.FIRST)
        .thenApply(done -> null);
  }

  @Override
  public CompletableFuture<Void> noteReaches(Map<Integer, Long> bySerial) {
    return write(new Command.NoteReaches(bySerial));
  }

  @Override
  public CompletableFuture<Void> noteLate(int node, long since) {
    return write(new Command.NoteLate(node, since));
  }

  @Override
  public CompletableFuture<Void> takeBackNode(int id, String run, String name) {
    return write(new Command.TakeBackNode(id, run, name));
  }

  @Override
  public CompletableFuture<Void> noteRefusedAgent(String reason) {
    return write(new Command.NoteRefusedAgent(reason));
  }

  @Override
  public CompletableFuture<Void> standInFor(List<Integer> ids, long from) {
    return write(new Command.StandInFor(ids, from));
  }

  @Override
  public CompletableFuture<Void> setRefused(String consumer, long change, @Nullable String id) {
    return write(new Command.SetRefused(consumer, change, id != null, id));
  }

  @Override
  public CompletableFuture<Void> noteWallClocks(long aheadMillis) {
    return write(new Command.NoteWallClocks(aheadMillis));
  }

  @Override
  public CompletableFuture<Void> assign(List<String> workers) {
    return write(new Command.Assign(workers));
  }

  @Override
  public CompletableFuture<Void> addToCatalog(List<Sighting> sightings) {
    return write(new Command.AddToCatalog(sightings));
  }

  @Override
  public Map<String, String> successors() {
    Store.Summary known = latest.get();
    return known == null ? Map.of() : known.membership().predecessors();
  }

  @Override
  public void copiesAreWholeOn(Set<String> monitors) {
    supervisor.succession().copiesAreWholeOn(monitors);
  }

  @Override
  public long roomWanted() {
    return supervisor.roomWanted();
  }

  @Override
  public void askBeforeOneLeaves(Predicate<String> canSpare) {
    supervisor.succession().askBeforeOneLeaves(canSpare);
  }

  @Override
  public void askWhoRuns(Predicate<String> runs) {
    supervisor.askWhoRuns(runs);
  }

  @Override
  public void resign() {
    leading.after(0, supervisor.leadWatch()::resign);
  }

  @Override
  public void missLeader(String name) {
    leading.after(0, () -> supervisor.missLeader(name));
  }

  @Override
  public boolean allowFounding() {
    return supervisor.allowFounding();
  }

  @Override
  public long outage() {
    return supervisor.outage();
  }

  @Override
  public CompletableFuture<Void> recoverWithout(List<String> lostMonitors, long outage) {
    return CompletableFuture.runAsync(
        () -> supervisor.consentTo(lostMonitors, outage), supervision);
  }

  @Override
  public void mergeGivenUp(SetCompiler compiler) {
    merger.mergeIfDue(compiler);
  }

  @Override
  public synchronized void close() {
    if (supervision.isStopped()) {
      return;
    }
    peers.close();
    supervision.stop();
    leading.stop();
    if (renewal != null) {
      renewal.close();
    }
    supervisor.close();
    events.execute(() -> outbox.failAll(new UnavailableException("this monitor is stopping")));
    events.stop();
    replica.close();
    try {
      folder.close();
    } catch (IOException e) {
      LOG.warn("cannot unlock the ledger's folder", e);
    }
  }

  /**
   * Sends a barrier through the log. Ratis's own linearizable read trusts a leader that has already
   * confirmed its commit index once, though it may have been deposed since.
   */
  private CompletableFuture<?> barrier(Urgency urgency) {
    if (!view().health().ready()
        && System.nanoTime() - readyAtNanos > TimeUnit.MILLISECONDS.toNanos(READ_MILLIS)) {
      throw unavailable();
    }
    return enqueue(Outbox.BARRIER, urgency).orTimeout(READ_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void await(CompletableFuture<?> barrier) {
    try {
      barrier.join();
    } catch (CompletionException e) {
      throw unavailable();
    }
  }

  private void await(CompletableFuture<?> barrier, Runnable meanwhile) {
    CompletableFuture<Boolean> done = barrier.handle((result, failure) -> true);
    while (!done.copy().completeOnTimeout(false, LOOK_UP_MILLIS, TimeUnit.MILLISECONDS).join()) {
      meanwhile.run();
    }
    await(barrier);
  }

  /** Refuses what only a running monitor can tell to be wrong. */
  private CompletableFuture<?> vet(Command command) {
    if (command instanceof Command.Admit admit
        && config.credentials() == null
        && !Loopback.holds(admit.monitor())) {
      return CompletableFuture.failedFuture(
          new RefusedException(Loopback.refusal(admit.monitor().name())));
    }
    Store.Summary known = latest.get();
    return command instanceof Command.Dismiss dismiss && known != null
        ? new Removals(peers, supervisor::leader).vet(dismiss.name(), known)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Done> acknowledge(long outcome) {
    if (outcome == RecentChanges.OVERTAKEN) {
      throw new OvertakenException();
    }
    if (outcome == RecentChanges.OUTDATED) {
      throw new UnavailableException(Basis.OUTDATED);
    }
    Store.Summary stored = Objects.requireNonNull(latest.get());
    return new CompletableFuture<Done>()
        .completeOnTimeout(
            new Done(outcome, stored.view()),
            RecentChanges.UNACKNOWLEDGED_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<Void> write(Command command) {
    return write(command, WRITE_MILLIS).thenApply(nothing -> null);
  }

  private CompletableFuture<Long> write(Command command, long timeoutMillis) {
    byte[] json = Codec.write(command);
    if (json.length > Outbox.COMMAND_BYTES_MAX) {
      return CompletableFuture.failedFuture(
          new RefusedException(
              "the request is larger than " + (Outbox.COMMAND_BYTES_MAX >> 20) + " MB"));
    }
    return enqueue(json, Urgency.NOW)
        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .exceptionally(
            cause -> {
              throw cause instanceof RefusedException refusal ? refusal : unavailable();
            });
  }

  private CompletableFuture<Long> enqueue(byte[] json, Urgency urgency) {
    return enqueue(new Outbox.Write(json, urgency, new CompletableFuture<>()));
  }

  private CompletableFuture<Long> enqueue(Outbox.Write write) {
    CompletableFuture<Long> result = write.result();
    try {
      events.execute(() -> outbox.add(write));
    } catch (RejectedExecutionException closed) {
      result.completeExceptionally(new UnavailableException("this monitor is stopping"));
    }
    return result;
  }

  private UnavailableException unavailable() {
    return new UnavailableException(
        Objects.requireNonNullElse(view().health().problem(), "the leader did not answer in time"));
  }

  /**
   * Reads nothing older than the view. While a monitor is given a vote, either its replica or its
   * observer may be the one that is ahead.
   */
  private <T> T query(Function<StoredFindings, T> query) {
    Position needed = Objects.requireNonNull(latest.get()).applied();
    if (observer.leader() != null) {
      return query.apply(observer.archive(needed));
    }
    try {
      if (replica.await(applied -> applied.compareTo(needed) >= 0, READ_MILLIS) != null) {
        return replica.query(query);
      }
    } catch (InterruptedIOException e) {
      LOG.debug("a read was interrupted", e);
    }
    throw unavailable();
  }

  /** Returns whether all is well. */
  private boolean supervise() {
    supervisor.step();
    if (renewal != null) {
      renewal.follow(peers, supervisor.instance());
    }
    expire();
    removeReplaced();
    return supervisor.problem() == null;
  }

  /** A stall is measured in calm ticks, so this always asks for one. */
  private boolean watchLead() {
    supervisor.leadWatch().check();
    return true;
  }

  /** A removal that comes before its turn fails, and is asked for again. One that is down stays. */
  private void removeReplaced() {
    RaftInstance instance = supervisor.instance();
    Store.Summary known = latest.get();
    if (instance != null && instance.leading() && known != null && removals.isDone()) {
      for (String name : known.membership().leaving().keySet()) {
        long seen = known.lastChange();
        var basis = new Basis(ThreadLocalRandom.current().nextLong(), seen, seen);
        var removal =
            new Command.Change(
                basis, "monitor " + name, new Command.Dismiss(name), Author.MONITORS);
        var checks = new Removals(peers, supervisor::leader);
        CompletableFuture<?> next =
            checks
                .vetAndSeeIfItRuns(name, known)
                .thenCompose(
                    runs ->
                        runs
                            ? checks.awaitTurn(name).thenCompose(turn -> write(removal))
                            : CompletableFuture.completedFuture(null));
        removals = CompletableFuture.allOf(removals, next);
      }
    }
  }

  /** Only the operator gives a dead member's archive up, by replacing or removing it then. */
  private CompletableFuture<Long> removeIfReplacedDead(Command command, long outcome) {
    Store.Summary known = Objects.requireNonNull(latest.get());
    String name = command instanceof Command.Admit admit ? admit.replaces() : null;
    if (outcome < 0 || name == null || !known.membership().leaving().containsKey(name)) {
      return CompletableFuture.completedFuture(outcome);
    }
    return new Removals(peers, supervisor::leader)
        .vetAndSeeIfItRuns(name, known)
        .thenCompose(runs -> runs ? CompletableFuture.completedFuture(null) : removeMonitor(name))
        .thenApply(done -> outcome);
  }

  /** Runs on the supervisor's thread, since it reads the disk. */
  private void expire() {
    RaftInstance instance = supervisor.instance();
    View view = view();
    if (instance != null
        && instance.leading()
        && expiry.isDone()
        && !view.storage().retention().equals(Retention.EVERYTHING)) {
      Command.Expire expired = replica.expired(view);
      expiry =
          expired == null
              ? CompletableFuture.completedFuture(null)
              : enqueue(Codec.write(expired), Urgency.SOON);
    }
  }

  private void onStored(Store.Summary summary) {
    latest.accumulateAndGet(
        summary,
        (known, next) ->
            known == null || next.applied().compareTo(known.applied()) >= 0 ? next : known);
    events.execute(
        () -> {
          views.onStored(summary.view(), outbox.isKnownTo(summary.sessions()));
          supervisor.leadership().lateGaps.follow(unconfirmed());
          outbox.onApplied(summary.sessions());
        });
  }

  /** Returns whether all is well. */
  private boolean tick() {
    RaftInstance instance = supervisor.instance();
    String problem = supervisor.problem();
    if (problem == null && !Objects.equals(instance, provenInstance)) {
      problem = "this monitor is catching up";
      if (proof.isDone()) {
        proof = enqueue(Outbox.BARRIER, Urgency.NOW).thenRun(() -> provenInstance = instance);
      }
    } else if (problem == null && outbox.stalledMillis() > READ_MILLIS) {
      problem = "the leader is not storing this monitor's writes";
    }
    Voter leader = supervisor.leader();
    Store.Summary known = latest.get();
    List<String> voters =
        List.copyOf(Membership.names(known == null ? List.of() : known.membership().voters()));
    if (problem == null) {
      readyAtNanos = System.nanoTime();
      tellRoom(voters);
      notes.send(json -> enqueue(json, Urgency.NOW));
    }
    String before = view().health().problem();
    if (!Objects.equals(problem, before)) {
      LOG.info("{}", problem == null ? "the ledger is ready" : problem);
    }
    views.onHealth(
        new View.Health(
            leader == null ? null : leader.name(),
            voters,
            problem,
            Warnings.of(voters, view().storage())));
    outbox.pump();
    return problem == null && !outbox.isRetrying();
  }

  private void tellRoom(List<String> voters) {
    String self = config.self().name();
    boolean low = supervisor.lowOnDisk() && voters.contains(self);
    if (roomTold.isDone() && low != view().storage().lowMonitors().contains(self)) {
      roomTold = write(new Command.SetRoom(self, low));
    }
  }

  private final class ForMerging implements Merger.Door {
    @Override
    public CompletableFuture<?> write(Command command) {
      return RaftLedger.this.write(command);
    }

    @Override
    public CompletableFuture<?> change(Basis basis, Command command) {
      return RaftLedger.this
          .write(new Command.Change(basis, "given up", command, null), WRITE_MILLIS)
          .thenCompose(RaftLedger.this::acknowledge);
    }

    @Override
    public CompletableFuture<?> store(Findings findings) {
      return RaftLedger.this.store(findings, Urgency.SOON, new Series(), Long.MAX_VALUE);
    }
  }

  private final class ToLeader implements Outbox.Courier {
    @Override
    public @Nullable Voter leader() {
      return supervisor.leader();
    }

    @Override
    public CompletableFuture<byte[]> send(Voter leader, byte[] batch, Urgency urgency) {
      RaftInstance instance = supervisor.instance();
      if (instance == null || !leader.equals(instance.self())) {
        return peers.call(
            leader.address(),
            switch (urgency) {
              case NOW, FIRST -> Call.WRITE;
              case SOON -> Call.GATHER;
              case ROUTINE -> Call.PROGRESS;
            },
            batch);
      }
      try {
        return CompletableFuture.completedFuture(supervisor.leadership().write(batch, urgency));
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }
}

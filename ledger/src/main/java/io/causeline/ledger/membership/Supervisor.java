package io.causeline.ledger.membership;

import io.causeline.ledger.Codec;
import io.causeline.ledger.DelayedTasks;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.LedgerSizes;
import io.causeline.ledger.Member;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.Views;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.ledger.group.Consent;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.ReplicaStatus.Phase;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.Callers;
import io.causeline.ledger.raft.Contact;
import io.causeline.ledger.raft.Leadership;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.raft.RaftInstance;
import io.causeline.ledger.raft.RaftMachine;
import io.causeline.ledger.raft.Replica;
import io.causeline.ledger.raft.StoreOffers;
import io.causeline.ledger.raft.StoreTransfer;
import io.causeline.ledger.raft.TailTransfer;
import io.causeline.ledger.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this monitor in the cluster's Raft group, through as many instances as it takes. One that
 * the leader gives no vote stays idle, and its {@link Observer} follows a voter.
 *
 * <p>An instance begins idle. If some monitor leads, the instance catches up with it and asks for
 * the vote of its earlier self. If none does, {@link Recovery} says when a new group may be
 * founded, and {@link Founding} does that. Whatever goes wrong, the cure is to end the instance,
 * which to the others is just a crash.
 */
public final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  /** Longer than an ordinary election. */
  private static final long LEADERLESS_MILLIS = 1_500;

  /** How long a wait may last that nothing shows to be hopeless. */
  static final long PATIENCE_MILLIS = 10_000;

  /** Spaces out instances that fail before they get anywhere. */
  private static final long RETRY_MILLIS = 1_000;

  private final LedgerConfig config;
  private final DataFolder folder;
  private final Replica replica;
  private final PeerCalls peers;
  private final Survey survey;
  private final StoreTransfer transfer;
  private final StoreOffers offers;
  private final Leadership leadership;
  private final VoterSelection voterSelection;
  private final Callers callers;
  private final LeadWatch leadWatch;
  private final LongSupplier stalledMillis;
  private final Observer observer;
  private final @Nullable GrpcTlsConfig tls;
  private final LedgerSizes limits;
  private final DiskRoom room;

  private volatile @Nullable RaftInstance instance;
  private volatile @Nullable Founding founding;
  private volatile @Nullable Contact contact;
  private volatile @Nullable Consent consent;
  private volatile long outage = ThreadLocalRandom.current().nextLong();
  private volatile @Nullable String problem = Views.STARTING.problem();
  private volatile long promised;
  private volatile boolean mayFound;
  private volatile @Nullable Long failedToKeepAtNanos;

  /** Set when this instance is about to act in a group. From then on its position may move. */
  private volatile boolean committed;

  private boolean voted;
  private boolean wasLed;
  private boolean hadLeader;
  private long ledAtNanos = System.nanoTime();
  private @Nullable Long firstAskedAtNanos;
  private long calmAtNanos;
  private long waitedAtNanos;

  public Supervisor(
      LedgerConfig config,
      DataFolder folder,
      Replica replica,
      PeerCalls peers,
      @Nullable GrpcTlsConfig tls,
      LedgerSizes limits,
      Observer observer,
      LongSupplier stalledMillis,
      DelayedTasks timers) {
    this.stalledMillis = stalledMillis;
    callers = new Callers(peers);
    leadWatch = new LeadWatch(() -> instance, callers);
    this.observer = observer;
    this.config = config;
    this.folder = folder;
    this.replica = replica;
    this.peers = peers;
    this.tls = tls;
    this.limits = limits;
    room = new DiskRoom(config.dir(), limits);
    transfer = new StoreTransfer(replica, folder, peers, room);
    offers = new StoreOffers(replica);
    leadership = new Leadership(() -> instance, config, timers);
    voterSelection = new VoterSelection(() -> instance, replica::membership, this::isLowOnDisk);
    survey = new Survey(peers, config.founders());
  }

  public @Nullable RaftInstance instance() {
    return instance;
  }

  public boolean lowOnDisk() {
    return room.low();
  }

  public long roomWanted() {
    return room.bytesWanted();
  }

  private boolean isLowOnDisk(String monitor) {
    Store.Summary stored = replica.summary();
    return stored != null && stored.view().storage().lowMonitors().contains(monitor);
  }

  /** Says how to tell that a monitor's process runs, even if its ledger does not answer. */
  public void askWhoRuns(Predicate<String> runs) {
    survey.askWhoRuns(runs);
  }

  public Succession succession() {
    return voterSelection.succession;
  }

  public Leadership leadership() {
    return leadership;
  }

  /** Null while this monitor has a vote and a leader, or follows a voter that has. */
  public @Nullable String problem() {
    String known = observer.leader() == null ? problem : null;
    return known == null ? null : Objects.requireNonNullElse(room.shortage(), known);
  }

  public @Nullable Voter leader() {
    RaftInstance current = instance;
    Voter own = current == null ? null : current.leader();
    return own == null ? observer.leader() : own;
  }

  public LeadWatch leadWatch() {
    return leadWatch;
  }

  /** Any thread may call it, and it does not wait. */
  public void missLeader(String name) {
    Contact current = contact;
    if (current != null) {
      current.canvass().missLeader(name);
    }
  }

  public long outage() {
    long current = outage;
    if (current == 0 || problem() == null) {
      throw new RefusedException(
          "the cluster has a majority and needs no recovery; remove or replace a lost monitor");
    }
    return current;
  }

  /** The word lapses once this monitor has met any data. Returns whether it has some itself. */
  public boolean allowFounding() {
    boolean exists = replica.clusterId() != 0 || observer.leader() != null;
    mayFound = !exists;
    return exists;
  }

  /** Records the operator's word, if it would let the cluster go on. */
  public void consentTo(List<String> lost, long givenIn) {
    if (outage() != givenIn) {
      throw new RefusedException("the request was made in an earlier outage");
    }
    // The first call to a monitor that has just started may only make the connection.
    survey.take(standing());
    List<ReplicaStatus> answers = survey.take(standing());
    if (leaderAmong(answers).isPresent() || ReplicaStatus.best(answers).clusterId() == 0) {
      throw new RefusedException("there is nothing to recover: " + problem);
    }
    Recovery.requirePossibleWithout(lost, answers, survey::isUp);
    consent = Consent.to(lost, answers);
  }

  /** Does what is due. It may block for as long as a copy of the ledger takes. */
  public void step() {
    boolean led = problem() == null;
    if (led && !wasLed) {
      endOutage();
    }
    wasLed = led;
    if (led) {
      hadLeader = true;
      ledAtNanos = System.nanoTime();
    }
    try {
      RaftInstance current = instance;
      if (current != null && !current.entered() && observer.leader() != null) {
        keepIfGivenUp();
      }
      // A monitor without a vote stores nothing here, so its disk may be full.
      if (current != null
          && !current.entered()
          && observer.leader() != null
          && observer.membership().leavesWithoutVote(config.self().name())) {
        return;
      }
      room.check();
      if (current == null) {
        if (voted || calmMillis() > RETRY_MILLIS) {
          begin();
        }
      } else if (current.entered()) {
        serve(current);
      } else {
        seek(current);
      }
      offers.releaseAbandoned();
      transfer.forgetPutOffIfMoved();
    } catch (IOException | RuntimeException e) {
      end(Objects.requireNonNullElse(e.getMessage(), e.toString()));
      LOG.debug("the ledger's Raft instance ended", e);
    }
  }

  /** Whether its store holds what a recovery gave up, and could not be kept for merging so far. */
  public boolean hasYetToKeep() {
    return failedToKeepAtNanos != null;
  }

  /** A monitor that gets no vote copies no store, and its own may still hold what was given up. */
  private void keepIfGivenUp() {
    Store.Summary cluster = observer.latest();
    Long failedAt = failedToKeepAtNanos;
    if (cluster == null || (failedAt != null && millisSince(failedAt) < PATIENCE_MILLIS)) {
      return;
    }
    try {
      replica.keepIfGivenUp(cluster);
      failedToKeepAtNanos = null;
    } catch (IOException | RuntimeException e) {
      LOG.warn("what a recovery gave up cannot be handed in yet: {}", e.getMessage());
      failedToKeepAtNanos = System.nanoTime();
    }
  }

  /** Begins the first instance. On a disk that is too full, a later step does. */
  public void open() throws IOException {
    try {
      room.check();
    } catch (IOException full) {
      end(full.getMessage());
      return;
    }
    begin();
  }

  private void begin() throws IOException {
    committed = false;
    voted = false;
    calmAtNanos = System.nanoTime();
    founding = null;
    Map<Call, PeerCalls.Handler> handlers = new EnumMap<>(leadership.handlers());
    handlers.putAll(
        callers.handlers(
            () -> problem != null || stalledMillis.getAsLong() > Callers.STALLED_MILLIS));
    handlers.putAll(offers.handlers());
    handlers.putAll(voterSelection.handlers());
    handlers.put(
        Call.WATCH, new StateFeed(replica, () -> problem == null ? leader() : null)::answer);
    handlers.put(Call.QUERY, question -> RemoteArchive.answer(question, replica));
    handlers.put(Call.STANDING, question -> survey.answer(question, standing()));
    handlers.put(
        Call.TAIL,
        request ->
            Objects.requireNonNull(founding)
                .tailFor(Codec.read(request, TailTransfer.Request.class)));
    handlers.put(Call.UNHEARD, voter -> contact().answer(Codec.read(voter, Voter.class)));
    // The port is open while the store is checked, so that nobody takes this monitor for lost.
    RaftInstance next =
        new RaftInstance(config, folder, tls, PeerCalls.service(handlers), limits.entriesKept());
    try {
      readDisk();
    } catch (IOException | RuntimeException e) {
      next.close();
      throw e;
    }
    contact = new Contact(next, peers);
    instance = next;
  }

  private void readDisk() throws IOException {
    folder.pairWith(markOutside());
    replica.reopen();
    Founding fresh = new Founding(config, folder, replica, peers, transfer);
    founding = fresh;
    promised = folder.promised();
    if (fresh.reach().position().compareTo(folder.marked()) < 0) {
      LOG.warn("{} is damaged: its logs no longer hold all that it had stored", config.dir());
    } else if (folder.damaged() && replica.clusterId() != 0) {
      LOG.warn("{} is a backup or a copy, and may lack what was acknowledged", config.dir());
    }
  }

  @Override
  public void close() {
    observer.stop();
    end(null);
    try {
      offers.close();
    } catch (IOException e) {
      LOG.warn("a copy of the ledger could not be deleted", e);
    }
  }

  private void seek(RaftInstance current) throws IOException {
    List<ReplicaStatus> answers = survey.take(standing());
    if (ReplicaStatus.best(answers).clusterId() != 0) {
      mayFound = false;
    }
    ReplicaStatus leader = leaderAmong(answers).orElse(null);
    Founding own = Objects.requireNonNull(founding);
    Proposal accepted = own.accepted();
    if (accepted != null) {
      if (own.honour(accepted, answers, moves -> committed = moves)) {
        enter(current, accepted.voters());
      }
    } else if (leader != null) {
      join(current, leader);
    } else {
      transfer.forgetPutOff();
      Recovery plan = Recovery.plan(answers, survey::mayBeUp, System.currentTimeMillis());
      problem = explain(plan, answers);
      Optional<Proposal> offered = Founding.offered(current.self(), plan, answers);
      if (offered.isPresent()) {
        folder.promise(offered.get().generation());
        promised = folder.promised();
        own.accept(current.self(), offered.get());
        calmAtNanos = System.nanoTime();
      }
    }
  }

  private void join(RaftInstance current, ReplicaStatus leader) throws IOException {
    if (!leader.admitted().contains(current.self().name())) {
      observer.stop();
      transfer.forgetPutOff();
      problem =
          "this monitor is not one of the cluster's; to admit it, run `causeline monitors add %s`"
                  .formatted(current.self().name())
              + (replica.clusterId() == 0
                  ? ""
                  : ". It then hands in anything on its disk that a recovery gave up");
      return;
    }
    problem = Views.CATCHING_UP;
    Boolean granted = askToVote(leader).exceptionally(silent -> null).join();
    if (!Boolean.TRUE.equals(granted)) {
      if (granted != null) {
        transfer.forgetPutOff();
        observer.follow(leader.voters());
      }
      return;
    }
    committed = true;
    if (replica.applied().generation() != leader.position().generation()) {
      Runnable holdSeat =
          () -> {
            var unused = askToVote(leader);
          };
      if (!transfer.copyFrom(leader.self().address(), holdSeat)) {
        committed = false;
        return;
      }
    }
    folder.promise(replica.applied().generation());
    enter(current, List.of());
  }

  private CompletableFuture<Boolean> askToVote(ReplicaStatus leader) {
    return peers
        .call(leader.self().address(), Call.SEAT, Codec.write(config.self().name()))
        .thenApply(json -> Codec.read(json, Boolean.class));
  }

  private void enter(RaftInstance current, List<Voter> voters) throws IOException {
    folder.forgetComparisons();
    current.enter(
        replica.group(),
        voters,
        new RaftMachine(
            replica,
            from -> copyInBackground(from, current),
            () -> offers.needsLog() && !room.low()));
    folder.syncLogOf(current.self(), replica.group());
    failedToKeepAtNanos = null;
    promised = folder.promised();
    endOutage();
    calmAtNanos = System.nanoTime();
    waitedAtNanos = calmAtNanos;
  }

  private void serve(RaftInstance current) throws IOException {
    String ending = current.ending();
    if (ending != null) {
      throw new IOException(ending);
    }

    String damage = replica.damage();
    if (damage != null && othersCanGoOn(current)) {
      throw new IOException("the ledger's database is damaged, and is checked again: " + damage);
    }
    replica.reclaim();
    boolean votes = replica.membership().voters().contains(current.self());
    if (votes && current.leader() != null) {
      if (!voted && replica.applied().index() >= 0) {
        replica.sync();
        folder.forgetAllBut(current.self());
        voted = true;
        observer.stop();
      }
      if (current.leading()) {
        if (contact().isSuperseded(replica.clusterId(), replica.applied().generation())) {
          throw new IOException("the cluster was recovered without this monitor");
        }
        voterSelection.reconcile(current);
      }
      problem = null;
      contact().onLed();
      calmAtNanos = System.nanoTime();
      waitedAtNanos = calmAtNanos;
    } else if (votes && calmMillis() < LEADERLESS_MILLIS) {
      problem = Election.PROBLEM;
    } else {
      regroup(current, votes);
    }
  }

  /** Until then, a store with a bad block is better than none. */
  private boolean othersCanGoOn(RaftInstance current) {
    List<Voter> voters = replica.membership().voters();
    List<Voter> others = voters.stream().filter(it -> !it.equals(current.self())).toList();
    return Survey.running(others, peers).join().size() > voters.size() / 2;
  }

  /** In a group, but with no leader or no vote. */
  private void regroup(RaftInstance current, boolean votes) throws IOException {
    List<ReplicaStatus> answers = survey.take(standing());
    ReplicaStatus leader = leaderAmong(answers).orElse(null);
    if (leader == null) {
      contact().onLeaderless(answers);
      Recovery plan = Recovery.plan(answers, survey::mayBeUp, 0);
      problem = explain(plan, answers);
      boolean hopeless = !Election.hasMajority(answers);
      boolean copying = answers.stream().anyMatch(one -> one.phase() == Phase.COPYING);
      Founding own = Objects.requireNonNull(founding);
      boolean invited =
          answers.stream().anyMatch(one -> one.idle() && own.hasAccepted(one.accepted()));
      if (!plan.possible() || copying || invited) {
        waitedAtNanos = System.nanoTime();
      } else if (hopeless || millisSince(waitedAtNanos) > PATIENCE_MILLIS) {
        throw new IOException("the monitors are regrouping");
      }
      return;
    }
    waitedAtNanos = System.nanoTime();
    boolean sameGroup = leader.position().generation() == replica.applied().generation();
    if (!sameGroup
        || !leader.admitted().contains(current.self().name())
        || (voted && !leader.voters().contains(current.self()))) {
      throw new IOException("this monitor has lost its vote");
    }
    if (votes && contact().isIgnoredBy(leader.self())) {
      throw new IOException("the leader sends this monitor nothing");
    }
    problem =
        votes
            ? "this monitor does not hear from the leader, " + leader.self().name()
            : Views.CATCHING_UP;
    if (!votes) {
      if (!askToVote(leader).exceptionally(silent -> true).join()) {
        throw new IOException("another monitor has taken the vote");
      }
      var unused = peers.call(leader.self().address(), Call.JOIN, Codec.write(current.self()));
    }
  }

  /** It bears the monitor's name, so a copy of another monitor's whole data folder lacks it. */
  private Path markOutside() {
    String name = config.self().name().replaceAll("[^\\w.-]", "-");
    return config.dir().toAbsolutePath().resolveSibling("applied-by-" + name);
  }

  private Contact contact() {
    return Objects.requireNonNull(contact);
  }

  private String explain(Recovery plan, List<ReplicaStatus> answers) {
    firstAskedAtNanos = Objects.requireNonNullElse(firstAskedAtNanos, System.nanoTime());
    if (!hadLeader && Election.awaitsFirstAnswers(answers, millisSince(firstAskedAtNanos))) {
      return survey.explain(Objects.requireNonNull(Views.STARTING.problem()));
    }
    return !plan.possible() && Election.isUnderWay(answers, hadLeader, millisSince(ledAtNanos))
        ? Election.PROBLEM
        : survey.explain(plan.problem());
  }

  private void endOutage() {
    mayFound = false;
    consent = null;
    outage = ThreadLocalRandom.current().nextLong();
  }

  private void end(@Nullable String reason) {
    RaftInstance ended = instance;
    if (reason != null && !reason.equals(problem)) {
      LOG.warn("{}", reason);
    }
    problem = reason == null ? "this monitor is stopping" : reason;
    instance = null;
    try {
      if (ended != null) {
        ended.close();
      }
    } catch (IOException e) {
      LOG.warn("the ledger's Raft server did not close cleanly", e);
    }
  }

  /**
   * The next instance tells the others where its store stands, so a copy must end with its
   * instance.
   */
  private CompletableFuture<?> copyInBackground(String address, RaftInstance owner) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            Runnable check =
                () -> {
                  if (!owner.equals(instance)) {
                    throw new CancellationException("its Raft instance has ended");
                  }
                };
            long began = System.nanoTime();
            while (!transfer.copyFrom(address, check)) {
              check.run();
              // Ratis asks again if a copy is still needed, and the claim stands meanwhile.
              if (millisSince(began) > PATIENCE_MILLIS) {
                throw new IOException(room.shortage());
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task, "ledger-copy").start());
  }

  private ReplicaStatus standing() {
    RaftInstance current = instance;
    Founding own = founding;
    if (current == null || own == null) {
      throw new UnavailableException(
          Objects.requireNonNullElse(problem, "this monitor is about to rejoin"));
    }
    // Read first, since it follows what is applied.
    Position held = folder.marked();
    Replica.Reach still = own.reach();
    Phase phase = Phase.IDLE;
    if (current.entered()) {
      phase = current.leading() ? Phase.LEADING : Phase.MEMBER;
    } else if (committed) {
      phase = Phase.COPYING;
    }
    List<Voter> voters = phase == Phase.IDLE ? still.voters() : replica.membership().voters();
    if (voters.isEmpty()) {
      voters =
          config.founders().stream()
              .limit(Membership.VOTERS_MAX)
              .map(m -> new Voter(m.name(), "", m.ledgerAddress()))
              .toList();
    }
    return new ReplicaStatus(
        current.self(),
        config.self(),
        phase,
        replica.clusterId(),
        phase == Phase.IDLE ? still.position() : replica.applied(),
        voters,
        replica.membership().members().stream().map(Member::name).toList(),
        promised,
        folder.damaged(),
        held,
        own.accepted(),
        outage,
        consent,
        mayFound);
  }

  private Optional<ReplicaStatus> leaderAmong(List<ReplicaStatus> answers) {
    return ReplicaStatus.leaderAmong(answers, replica.applied());
  }

  private long calmMillis() {
    return millisSince(calmAtNanos);
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}

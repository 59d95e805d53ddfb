package io.causeline.ledger;

import io.causeline.ledger.Peers.Call;
import io.causeline.ledger.Standing.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this monitor in the cluster's Raft group, through as many lives as it takes. One that the
 * leader gives no seat stays idle, and its {@link Observer} follows a voter.
 *
 * <p>A life begins idle. If some monitor leads, the life catches up with it and asks for the vote
 * of its earlier self. If none does, {@link Recovery} says when a new group may be founded; that
 * takes the acceptance of every life in it, and a life accepts only once. Whatever goes wrong, the
 * cure is to end the life, which to the others is just a crash.
 */
final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  /** Longer than an ordinary election. */
  private static final long LEADERLESS_MILLIS = 1_500;

  /** Longer than a leader stays one without a majority. */
  private static final long IGNORED_MILLIS = 4_000;

  /** How long a wait may last that nothing shows to be hopeless. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** Spaces out lives that fail before they get anywhere. */
  private static final long RETRY_MILLIS = 1_000;

  private final LedgerConfig config;
  private final DataFolder folder;
  private final Replica replica;
  private final Peers peers;
  private final Survey survey;
  private final StoreTransfer transfer;
  private final Leadership leadership;
  private final Seats seats;
  private final Observer observer;
  private final @Nullable GrpcTlsConfig tls;
  private final Limits limits;
  private final DiskRoom room;

  private volatile @Nullable Life life;
  private volatile Replica.@Nullable Reach reach;
  private volatile @Nullable Proposal accepted;
  private volatile @Nullable List<String> consent;
  private volatile @Nullable String problem = Views.STARTING.problem();
  private volatile long promised;

  /** Set when this life is about to act in a group. From then on its position may move. */
  private volatile boolean committed;

  private boolean voted;
  private boolean askedForTail;
  private long calmAtNanos;
  private long waitedAtNanos;
  private long unledAtNanos;

  Supervisor(
      LedgerConfig config,
      DataFolder folder,
      Replica replica,
      Peers peers,
      @Nullable GrpcTlsConfig tls,
      Limits limits,
      Observer observer,
      Timers timers) {
    this.observer = observer;
    this.config = config;
    this.folder = folder;
    this.replica = replica;
    this.peers = peers;
    this.tls = tls;
    this.limits = limits;
    room = new DiskRoom(config.dir(), limits);
    transfer = new StoreTransfer(replica, folder, peers);
    leadership = new Leadership(() -> life, config.clock(), timers);
    seats = new Seats(() -> life, replica::membership);
    survey = new Survey(peers, config.founders());
  }

  @Nullable Life life() {
    return life;
  }

  boolean lowOnDisk() {
    return room.low();
  }

  Leadership leadership() {
    return leadership;
  }

  /** Null while this monitor has a vote and a leader, or follows a voter that has. */
  @Nullable String problem() {
    return observer.leader() == null ? problem : null;
  }

  @Nullable Voter leader() {
    Life current = life;
    Voter own = current == null ? null : current.leader();
    return own == null ? observer.leader() : own;
  }

  /** Records the operator's word, if it would let the cluster go on. */
  void consentTo(List<String> lost) {
    if (problem() == null) {
      throw new RefusedException(
          "the cluster has a majority and needs no recovery; remove or replace a lost monitor");
    }
    List<Standing> answers = survey.take(standing());
    if (leaderAmong(answers).isPresent() || Recovery.best(answers).clusterId() == 0) {
      throw new RefusedException("there is nothing to recover: " + problem);
    }
    Recovery.requirePossibleWithout(lost, answers);
    consent = List.copyOf(lost);
  }

  /** Does what is due. It may block for as long as a copy of the ledger takes. */
  void step() {
    try {
      Life current = life;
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
      transfer.releaseAbandoned();
    } catch (IOException | RuntimeException e) {
      end(Objects.requireNonNullElse(e.getMessage(), e.toString()));
      LOG.debug("the ledger's life ended", e);
    }
  }

  /** Begins the first life. On a disk that is too full, a later step does. */
  void open() throws IOException {
    try {
      room.check();
    } catch (IOException full) {
      end(full.getMessage());
      return;
    }
    begin();
  }

  private void begin() throws IOException {

    accepted = null;
    committed = false;
    voted = false;
    askedForTail = false;
    calmAtNanos = System.nanoTime();
    replica.reopen();
    reach = replica.reach();
    promised = folder.promised();
    Map<Call, Peers.Handler> handlers = new EnumMap<>(leadership.handlers());
    handlers.putAll(transfer.handlers());
    handlers.putAll(seats.handlers());
    handlers.put(
        Call.WATCH, new StateFeed(replica, () -> problem == null ? leader() : null)::answer);
    handlers.put(Call.QUERY, question -> RemoteArchive.answer(question, replica));
    handlers.put(Call.STANDING, question -> survey.answer(question, standing()));
    handlers.put(Call.TAIL, request -> tailFor(Codec.read(request, TailTransfer.Request.class)));
    life = new Life(config, folder, tls, Peers.service(handlers), limits.entriesKept());
  }

  @Override
  public void close() {
    observer.stop();
    end(null);
  }

  private void seek(Life current) throws IOException {

    List<Standing> answers = survey.take(standing());
    Standing leader = leaderAmong(answers).orElse(null);
    if (accepted != null) {
      honour(current, accepted, answers);
    } else if (leader != null) {
      join(current, leader);
    } else {
      Recovery plan = Recovery.plan(answers, System.currentTimeMillis());
      problem = survey.explain(plan.problem());
      Optional<Proposal> offered =
          answers.stream()
              .map(Standing::accepted)
              .filter(one -> one != null && one.voters().contains(current.self()))
              .findAny()
              .or(
                  () ->
                      Optional.ofNullable(plan.proposal())
                          .filter(own -> own.proposer().equals(current.self())));
      if (offered.isPresent()) {
        folder.promise(offered.get().generation());
        promised = folder.promised();
        accepted = offered.get();
        calmAtNanos = System.nanoTime();
      }
    }
  }

  private void join(Life current, Standing leader) throws IOException {
    if (replica.clusterId() != 0 && replica.clusterId() != leader.clusterId()) {
      problem = config.dir() + " holds another cluster's data; empty it to join this cluster";
      return;
    }
    if (!leader.admitted().contains(current.self().name())) {
      observer.stop();
      problem =
          "this monitor is not one of the cluster's; to admit it, run `causeline monitors add %s`"
              .formatted(current.self().name());
      return;
    }
    problem = "this monitor is catching up";
    Boolean seated = askForSeat(leader).exceptionally(silent -> null).join();
    if (!Boolean.TRUE.equals(seated)) {
      if (seated != null) {
        observer.follow(leader.voters());
      }
      return;
    }
    committed = true;
    if (replica.applied().generation() != leader.position().generation()) {
      transfer.copyFrom(
          leader.self().address(),
          () -> {
            var unused = askForSeat(leader);
          });
    }
    folder.promise(replica.applied().generation());
    enter(current, List.of());
  }

  private CompletableFuture<Boolean> askForSeat(Standing leader) {
    return peers
        .call(leader.self().address(), Call.SEAT, Codec.write(config.self().name()))
        .thenApply(json -> Codec.read(json, Boolean.class));
  }

  /** Waits for the accepted group to be founded, and enters it. */
  private void honour(Life current, Proposal proposal, List<Standing> answers) throws IOException {
    List<Standing> bound = answers.stream().filter(one -> proposal.equals(one.accepted())).toList();
    Optional<Standing> founded =
        bound.stream()
            .filter(one -> one.position().generation() == proposal.generation())
            .findAny();
    boolean own = proposal.proposer().equals(current.self());
    boolean allAccepted = bound.size() == proposal.voters().size() - proposal.emptySeats();
    Replica.Tail tail = allAccepted ? tailOf(proposal, own) : null;
    if (tail != null) {
      replica.found(proposal, tail, config.founders(), config.clock().getAsLong());
      committed = true;
      enter(current, proposal.voters());
    } else if (founded.isPresent()) {
      committed = true;
      transfer.copyFrom(founded.get().self().address());
      // Entries that the copy covers are never replayed, so it must not hide a change of voters.
      if (!Set.copyOf(replica.membership().voters()).equals(Set.copyOf(proposal.voters()))) {
        throw new IOException("the cluster's voters have changed");
      }
      enter(current, proposal.voters());
    } else if (proposal.isBrokenBy(answers) || (own && calmMillis() > PATIENCE_MILLIS)) {
      throw new IOException("a monitor left while the cluster was starting");
    } else if (!own && bound.stream().anyMatch(one -> one.self().equals(proposal.proposer()))) {
      calmAtNanos = System.nanoTime();
    } else if (calmMillis() > PATIENCE_MILLIS) {
      throw new IOException(proposal.proposer().name() + " left while the cluster was starting");
    }
  }

  /** What this store lacks of the proposal's starting state; null if it must be copied instead. */
  private Replica.@Nullable Tail tailOf(Proposal proposal, boolean own) {
    if (own) {
      return consumer -> replica.readBeyond(Objects.requireNonNull(reach), consumer);
    }
    // After a forced recovery, what this store holds need not be part of the proposer's history.
    if (askedForTail || proposal.forced() || replica.clusterId() != proposal.clusterId()) {
      return null;
    }
    askedForTail = true;
    try {
      return TailTransfer.fetch(peers, new TailTransfer.Request(proposal, replica.applied()))
          ::forEach;
    } catch (IOException e) {
      LOG.info("this monitor must copy the ledger: {}", e.getMessage());
      return null;
    }
  }

  private byte[] tailFor(TailTransfer.Request request) throws IOException {
    // Read first: a new life forgets what was accepted before it takes its own reach.
    Replica.Reach proposed = reach;
    Life current = life;
    if (proposed == null
        || current == null
        || !isOwn(request.proposal())
        || !request.proposal().proposer().equals(current.self())) {
      throw new IOException("this monitor has not proposed that");
    }
    return TailTransfer.answer(request, proposed.position(), folder);
  }

  private void enter(Life current, List<Voter> voters) throws IOException {
    current.enter(replica.group(), voters, new RaftMachine(replica, this::copyInBackground));
    folder.syncLogOf(current.self(), replica.group());
    promised = folder.promised();
    consent = null;
    calmAtNanos = System.nanoTime();
    waitedAtNanos = calmAtNanos;
  }

  private void serve(Life current) throws IOException {
    String ending = current.ending();
    if (ending != null) {
      throw new IOException(ending);
    }

    current.resignIfStalled();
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
        seats.reconcile(current);
      }
      problem = null;
      consent = null;
      calmAtNanos = System.nanoTime();
      waitedAtNanos = calmAtNanos;
    } else if (votes && calmMillis() < LEADERLESS_MILLIS) {
      problem = "the monitors are electing a leader";
      unledAtNanos = System.nanoTime();
    } else {
      regroup(current, votes);
    }
  }

  /** In a group, but with no leader or no vote. */
  private void regroup(Life current, boolean votes) throws IOException {
    List<Standing> answers = survey.take(standing());
    Standing leader = leaderAmong(answers).orElse(null);
    if (leader == null) {
      unledAtNanos = System.nanoTime();
      Recovery plan = Recovery.plan(answers, 0);
      problem = survey.explain(plan.problem());
      List<Voter> voters = replica.membership().voters();
      long alive =
          answers.stream().filter(one -> !one.idle() && voters.contains(one.self())).count();
      boolean hopeless = alive <= Membership.names(voters).size() / 2;
      boolean copying = answers.stream().anyMatch(one -> one.phase() == Phase.COPYING);
      boolean invited = answers.stream().anyMatch(one -> one.idle() && isOwn(one.accepted()));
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
    // The leader's sender may be stuck, and it has shown that it keeps a majority without this
    // life.
    if (votes && millisSince(unledAtNanos) > IGNORED_MILLIS) {
      throw new IOException("the leader sends this monitor nothing");
    }
    problem =
        votes
            ? "this monitor does not hear from the leader, " + leader.self().name()
            : "this monitor is catching up";
    if (!votes) {
      if (!askForSeat(leader).exceptionally(silent -> true).join()) {
        throw new IOException("another monitor has taken the vote");
      }
      var unused = peers.call(leader.self().address(), Call.JOIN, Codec.write(current.self()));
    }
  }

  private boolean isOwn(@Nullable Proposal proposal) {
    return proposal != null && proposal.equals(accepted);
  }

  private void end(@Nullable String reason) {
    Life ended = life;
    if (reason != null && !reason.equals(problem)) {
      LOG.warn("{}", reason);
    }
    problem = reason == null ? "this monitor is stopping" : reason;
    life = null;
    try {
      if (ended != null) {
        ended.close();
      }
    } catch (IOException e) {
      LOG.warn("the ledger's Raft server did not close cleanly", e);
    }
  }

  private CompletableFuture<?> copyInBackground(String address) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            transfer.copyFrom(address);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task, "ledger-copy").start());
  }

  private Standing standing() {
    Life current = life;
    Replica.Reach still = reach;
    if (current == null || still == null) {
      throw new UnavailableException(Objects.requireNonNullElse(problem, "between two lives"));
    }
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
    return new Standing(
        current.self(),
        config.self(),
        phase,
        replica.clusterId(),
        phase == Phase.IDLE ? still.position() : replica.applied(),
        voters,
        replica.membership().members().stream().map(Member::name).toList(),
        promised,
        folder.damaged(),
        accepted,
        consent);
  }

  private Optional<Standing> leaderAmong(List<Standing> answers) {
    return Standing.leaderAmong(answers, replica.clusterId(), replica.applied());
  }

  private long calmMillis() {
    return millisSince(calmAtNanos);
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}

package io.causeline.ledger.membership;

import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.Replica;
import io.causeline.ledger.raft.StoreTransfer;
import io.causeline.ledger.raft.TailTransfer;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance's part in founding a new group, when no monitor leads. That takes the acceptance of
 * every instance in the group, and an instance accepts only once. The supervisor's thread drives
 * it.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  private final LedgerConfig config;
  private final DataFolder folder;
  private final Replica replica;
  private final PeerCalls peers;
  private final StoreTransfer transfer;
  private final Replica.Reach reach;
  private volatile @Nullable Proposal accepted;
  private volatile boolean proposed;
  private boolean askedForTail;
  private long hopefulAtNanos;

  Founding(
      LedgerConfig config,
      DataFolder folder,
      Replica replica,
      PeerCalls peers,
      StoreTransfer transfer)
      throws IOException {
    this.config = config;
    this.folder = folder;
    this.replica = replica;
    this.peers = peers;
    this.transfer = transfer;
    reach = replica.reach();
  }

  /** How far the store and the log reached when this instance began. */
  Replica.Reach reach() {
    return reach;
  }

  @Nullable Proposal accepted() {
    return accepted;
  }

  boolean hasAccepted(@Nullable Proposal proposal) {
    return proposal != null && proposal.equals(accepted);
  }

  /** Another's proposal that names this instance, or else its own if it is the one to propose. */
  static Optional<Proposal> offered(Voter self, Recovery plan, List<ReplicaStatus> answers) {
    return answers.stream()
        .map(ReplicaStatus::accepted)
        .filter(one -> one != null && one.voters().contains(self))
        .findAny()
        .or(() -> Optional.ofNullable(plan.proposal()).filter(own -> own.proposer().equals(self)));
  }

  /** Call it once the proposal's generation has been promised on disk. */
  void accept(Voter self, Proposal proposal) {
    proposed = proposal.proposer().equals(self);
    accepted = proposal;
    hopefulAtNanos = System.nanoTime();
  }

  /**
   * Returns true once this store holds the accepted group's starting state.
   *
   * @param moving is told when the store may show another position, and if it will not after all
   * @throws IOException if the group will never be founded
   */
  boolean honour(Proposal proposal, List<ReplicaStatus> answers, Consumer<Boolean> moving)
      throws IOException {
    List<ReplicaStatus> bound =
        answers.stream().filter(one -> proposal.equals(one.accepted())).toList();
    Optional<ReplicaStatus> founded =
        bound.stream()
            .filter(one -> one.position().generation() == proposal.generation())
            .findAny();
    boolean allAccepted = bound.size() == proposal.voters().size() - proposal.vacancies();
    Replica.Tail tail = allAccepted ? tailOf(proposal) : null;
    if (tail != null) {
      replica.found(proposal, tail, config.founders(), config.clock().getAsLong());
      moving.accept(true);
      return true;
    } else if (founded.isPresent()) {
      moving.accept(true);
      if (!transfer.copyFrom(founded.get().self().address(), () -> {})) {
        moving.accept(false);
        if (proposal.isBrokenBy(answers)) {
          throw new IOException("a monitor left while the cluster was starting");
        }
        hopefulAtNanos = System.nanoTime();
        return false;
      }
      // Entries that the copy covers are never replayed, so it must not hide a change of voters.
      if (!Set.copyOf(replica.membership().voters()).equals(Set.copyOf(proposal.voters()))) {
        throw new IOException("the cluster's voters have changed");
      }
      return true;
    }
    boolean impatient =
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - hopefulAtNanos)
            > Supervisor.PATIENCE_MILLIS;
    if (proposal.isBrokenBy(answers) || (proposed && impatient)) {
      throw new IOException("a monitor left while the cluster was starting");
    } else if (!proposed
        && bound.stream().anyMatch(one -> one.self().equals(proposal.proposer()))) {
      hopefulAtNanos = System.nanoTime();
    } else if (impatient) {
      throw new IOException(proposal.proposer().name() + " left while the cluster was starting");
    }
    return false;
  }

  /** Answers a monitor that has accepted this instance's proposal. Any thread may call it. */
  byte[] tailFor(TailTransfer.Request request) throws IOException {
    if (!hasAccepted(request.proposal()) || !proposed) {
      throw new IOException("this monitor has not proposed that");
    }
    return TailTransfer.answer(request, reach.position(), folder);
  }

  /** What this store lacks of the proposal's starting state; null if it must be copied instead. */
  private Replica.@Nullable Tail tailOf(Proposal proposal) {
    if (proposed) {
      return consumer -> replica.readBeyond(reach, consumer);
    }
    // After a forced recovery, what this store holds need not be part of the proposer's history.
    if (askedForTail || proposal.forced() || replica.clusterId() != proposal.clusterId()) {
      return null;
    }
    // The proposer applied some of the entries under an earlier release, which did other things.
    if (!replica.isOfCurrentFormat()) {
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
}

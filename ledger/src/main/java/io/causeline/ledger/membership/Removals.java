package io.causeline.ledger.membership;

import io.causeline.ledger.Changes;
import io.causeline.ledger.Codec;
import io.causeline.ledger.Member;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.View;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.store.Store;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the removal of a monitor for what only running monitors can tell. */
public final class Removals {
  /** {@code steady} can come 3 s before the turn, and a client that goes by it must succeed. */
  private static final int ASKS = 9;

  private static final long PAUSE_MILLIS = 500;

  private final PeerCalls peers;
  private final Supplier<@Nullable Voter> leader;

  public Removals(PeerCalls peers, Supplier<@Nullable Voter> leader) {
    this.peers = peers;
    this.leader = leader;
  }

  /** Fails if the removal would cost the majority, or comes before its {@link Succession} turn. */
  public CompletableFuture<?> vet(String name, Store.Summary known) {
    return vetAndSeeIfItRuns(name, known)
        .thenCompose(runs -> runs ? awaitTurn(name) : CompletableFuture.completedFuture(null));
  }

  /** As {@link #vet}, but for the turn. */
  public CompletableFuture<Boolean> vetAndSeeIfItRuns(String name, Store.Summary known) {
    Membership members = known.membership();
    Member leaver =
        members.members().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
    if (leaver == null) {
      // It may be the repeat of a removal that was made, which only the log can tell.
      return CompletableFuture.completedFuture(false);
    }
    return Survey.running(members.voters(), peers)
        .thenAccept(
            running -> {
              members.requireMajorityWithout(name, running);
              members.dismiss(name);
            })
        .thenCompose(allowed -> runs(leaver, known.view()));
  }

  /** A worker counts though it is slow to answer, since a dead one is soon no worker. */
  private CompletableFuture<Boolean> runs(Member monitor, View view) {
    return view.workers().contains(monitor.name())
        ? CompletableFuture.completedFuture(true)
        : peers
            .call(monitor.ledgerAddress(), Call.STANDING, PeerCalls.NOTHING)
            .handle((reply, failure) -> failure == null);
  }

  /** Fails if the turn does not come soon. */
  public CompletableFuture<Void> awaitTurn(String name) {
    return awaitTurn(name, ASKS);
  }

  private CompletableFuture<Void> awaitTurn(String name, int asksLeft) {
    return askForTurn(name)
        .thenCompose(
            granted -> {
              if (granted) {
                return CompletableFuture.completedFuture(null);
              } else if (asksLeft == 1) {
                throw new UnavailableException(name + Changes.MUST_STAY);
              }
              return new CompletableFuture<Integer>()
                  .completeOnTimeout(asksLeft - 1, PAUSE_MILLIS, TimeUnit.MILLISECONDS)
                  .thenCompose(left -> awaitTurn(name, left));
            });
  }

  private CompletableFuture<Boolean> askForTurn(String name) {
    Voter asked = leader.get();
    if (asked == null) {
      throw new UnavailableException("this monitor has no leader to ask");
    }
    return peers
        .call(asked.address(), Call.LEAVE, Codec.write(name))
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                throw new UnavailableException("the leader did not answer in time");
              }
              return Codec.read(reply, Boolean.class);
            });
  }
}

package io.causeline.ledger.membership;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.store.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a monitor that does not vote up to date. Such a monitor is in no Raft group and stores no
 * report. It waits at one voter for each change of the small state, and sends its reads there too.
 * Its writes go to the leader as any monitor's do, and their receipts come back with the state.
 */
public final class Observer {
  private static final long RETRY_MILLIS = 100;

  private final String self;
  private final PeerCalls peers;
  private final long session;
  private final Consumer<Store.Summary> onChange;
  private final Executor thread;
  private final Executor afterPause;
  private volatile List<Voter> sources = List.of();
  private volatile int failures;
  private volatile boolean wanted;
  private volatile boolean asking;
  private volatile Store.@Nullable Summary latest;
  private volatile @Nullable Voter leader;
  private RosterPages roster = RosterPages.NONE;

  public Observer(
      String self,
      PeerCalls peers,
      long session,
      Consumer<Store.Summary> onChange,
      Executor thread) {
    this.self = self;
    this.peers = peers;
    this.session = session;
    this.onChange = onChange;
    this.thread = thread;
    afterPause = CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS, thread);
  }

  /** Begins to follow one of these voters, or goes on with them in place of those it knew. */
  void follow(List<Voter> voters) {
    thread.execute(
        () -> {
          sources = voters;
          wanted = true;
          if (!asking) {
            ask();
          }
        });
  }

  void stop() {
    wanted = false;
    leader = null;
  }

  /** The leader, while a voter that is in touch with it answers; else null. */
  public @Nullable Voter leader() {
    return wanted ? leader : null;
  }

  Membership membership() {
    Store.Summary known = latest;
    return known == null ? Membership.NONE : known.membership();
  }

  Store.@Nullable Summary latest() {
    return latest;
  }

  /** The reports and gaps, no older than this. */
  public StoredFindings archive(Position needed) {
    return new RemoteArchive(this::query, needed);
  }

  private byte[] query(byte[] question) {
    String address = source();
    try {
      return peers.call(address, Call.QUERY, question).get();
    } catch (ExecutionException | InterruptedException e) {
      throw new UnavailableException(address + ", which holds the reports, did not answer");
    }
  }

  /** Names spread the observers over the voters. */
  private String source() {
    List<Voter> voters = sources;
    return voters.get(Math.floorMod(self.hashCode() + failures, voters.size())).address();
  }

  private void ask() {
    asking = wanted;
    if (asking) {
      var unused =
          peers
              .call(source(), Call.WATCH, Codec.write(StateFeed.question(latest, roster, session)))
              .thenAcceptAsync(this::take, thread)
              .whenCompleteAsync((done, failure) -> askAgain(failure == null), thread);
    }
  }

  private void take(byte[] json) {
    StateFeed.Answer answer = Codec.read(json, StateFeed.Answer.class);
    roster = StateFeed.updated(roster, answer);
    Store.Summary next = StateFeed.completed(answer, latest, roster);
    if (next != null && wanted) {
      latest = next;
      sources = next.membership().voters();
      onChange.accept(next);
    }
    leader = latest == null || answer.lacksPages() ? null : answer.leader();
  }

  private void askAgain(boolean answered) {
    if (answered && leader != null) {
      ask();
    } else {
      leader = null;
      failures = (failures + 1) % 1_000;
      afterPause.execute(this::ask);
    }
  }
}

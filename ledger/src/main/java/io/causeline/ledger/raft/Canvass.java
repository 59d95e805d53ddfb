package io.causeline.ledger.raft;

import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Makes an election quick. Ratis takes up to 2.8 s to miss a leader, and only then connects the
 * followers to each other, which on busy machines takes seconds more. So they ask each other how
 * they stand all along, and when the leader is missed, the best placed one stands at once. A
 * canvass binds no one, and the election itself is Ratis's. See
 * journal/decisions/quick-elections.md.
 */
public final class Canvass {
  private static final long KEPT_OPEN_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long ANSWER_MILLIS = 700;

  /** One voter's answer. */
  record Answer(Voter voter, boolean missesLeader, TermIndex lastEntry) {}

  private final RaftInstance instance;
  private final PeerCalls peers;
  private final Set<Voter> connected = ConcurrentHashMap.newKeySet();
  private long openedAtNanos = System.nanoTime() - KEPT_OPEN_NANOS;
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);

  Canvass(RaftInstance instance, PeerCalls peers) {
    this.instance = instance;
    this.peers = peers;
  }

  /** The voters that answered when they were last asked. */
  List<Voter> connected() {
    return List.copyOf(connected);
  }

  /** Opens the connections that an election and its winner will need. Call it often while led. */
  void keepOpen() {
    if (System.nanoTime() - openedAtNanos >= KEPT_OPEN_NANOS) {
      open();
    }
  }

  /** Tries those connections now, and gives up each that fails. */
  void open() {
    openedAtNanos = System.nanoTime();
    List<Voter> others = otherFollowers(instance.leader());
    connected.retainAll(others);
    for (Voter other : others) {
      var unusedLine = peers.call(other.address(), Call.STALLED, PeerCalls.NOTHING);
      var unusedAnswer =
          ask(other)
              .whenComplete(
                  (given, failure) -> {
                    if (failure != null && !instance.leading()) {
                      instance.reconnect(other);
                    }
                  });
    }
  }

  /** Stands for election if a majority misses this leader, and none of them has a better claim. */
  public synchronized void missLeader(String name) {
    Voter leader = instance.leader();
    if (leader == null || !leader.name().equals(name) || !underWay.isDone()) {
      return;
    }
    Answer own = instance.ownAnswer();
    if (!own.missesLeader) {
      return;
    }
    List<CompletableFuture<@Nullable Answer>> asked =
        otherFollowers(leader).stream()
            .map(other -> ask(other).<@Nullable Answer>handle((answer, failure) -> answer))
            .map(answer -> answer.completeOnTimeout(null, ANSWER_MILLIS, TimeUnit.MILLISECONDS))
            .toList();
    underWay =
        CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
            .thenApply(
                all ->
                    asked.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList())
            .thenAcceptAsync(
                others -> {
                  if (shouldStand(own, others, instance.voters().size())) {
                    stand(leader);
                  }
                },
                RaftInstance.BLOCKING_CALLS);
  }

  /** All that ask get the same answers, so only one stands, and no vote is split. */
  static boolean shouldStand(Answer own, List<Answer> others, int voters) {
    Comparator<Answer> claims =
        Comparator.comparing(Answer::lastEntry).thenComparing(it -> it.voter.name());
    return 1 + others.stream().filter(Answer::missesLeader).count() > voters / 2
        && others.stream().allMatch(other -> claims.compare(own, other) > 0);
  }

  private void stand(Voter leader) {
    try {
      instance.standInPlaceOf(leader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Voter> otherFollowers(@Nullable Voter leader) {
    return instance.self().equals(leader)
        ? List.of()
        : instance.voters().stream()
            .filter(voter -> !voter.equals(instance.self()) && !voter.equals(leader))
            .toList();
  }

  private CompletableFuture<Answer> ask(Voter other) {
    return instance
        .canvass(other)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                connected.add(other);
              } else {
                connected.remove(other);
              }
            });
  }
}

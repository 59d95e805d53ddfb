package io.causeline.ledger.raft;

import static java.util.Objects.requireNonNull;

import io.causeline.ledger.Codec;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells a leader that some voters cannot call it. Its own entries still commit then, so Raft keeps
 * it, but their writes do not reach it. The lead goes only to a voter that is in touch with more of
 * the others, so it comes to rest whatever is cut.
 */
public final class Callers {
  /** A write that has gone unanswered this long is stalled. */
  public static final long STALLED_MILLIS = 1_500;

  private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For each voter that has answered the leader, the names of those that it can call. */
  record Reaches(Map<Voter, Set<String>> byVoter) {
    /** The best successor, if there is one that is better than the leader. */
    Optional<Voter> betterThan(Voter leader) {
      long own = byVoter.keySet().stream().filter(one -> calls(one, leader)).count();
      long most = byVoter.keySet().stream().mapToLong(one -> ties(one, leader)).max().orElse(0);
      return Voter.nextAfter(
          leader.name(),
          byVoter.keySet().stream()
              .filter(one -> most > own && ties(one, leader) == most)
              .toList());
    }

    boolean calls(Voter caller, Voter called) {
      return byVoter.getOrDefault(caller, Set.of()).contains(called.name());
    }

    /** How many it calls and is called by. The leader has just called it. */
    private long ties(Voter one, Voter leader) {
      return (calls(one, leader) ? 1 : 0)
          + byVoter.keySet().stream()
              .filter(other -> !other.equals(one) && calls(one, other) && calls(other, one))
              .count();
    }
  }

  private final PeerCalls peers;
  private CompletableFuture<Optional<Voter>> inquiry = nobody();
  private long askedAtNanos = System.nanoTime();

  public Callers(PeerCalls peers) {
    this.peers = peers;
  }

  public Map<Call, PeerCalls.Handler> handlers(BooleanSupplier stalled) {
    return Map.of(
        Call.STALLED,
        nothing -> Codec.write(stalled.getAsBoolean()),
        Call.REACH,
        json -> {
          List<Voter> voters = List.of(Codec.read(json, Voter[].class));
          Set<Voter> answering = ask(voters, Call.STALLED, PeerCalls.NOTHING).join().keySet();
          return Codec.write(answering.stream().map(Voter::name).toList());
        });
  }

  /** For a monitor that does not lead. */
  public void onFollowing() {
    inquiry = nobody();
  }

  /** The voter to hand the lead to, if any. It does not block. */
  public Optional<Voter> successorOf(RaftInstance leader) {
    if (!inquiry.isDone()) {
      return Optional.empty();
    }
    Optional<Voter> found = inquiry.join();
    inquiry = nobody();
    if (found.isEmpty() && System.nanoTime() - askedAtNanos > ASK_NANOS) {
      askedAtNanos = System.nanoTime();
      inquiry = inquire(leader.self(), leader.voters());
    }
    return found;
  }

  /** A busy monitor can miss one call, so a stalled voter must fail to get through twice. */
  private CompletableFuture<Optional<Voter>> inquire(Voter leader, List<Voter> voters) {
    List<Voter> others = voters.stream().filter(one -> !one.equals(leader)).toList();
    return ask(others, Call.STALLED, PeerCalls.NOTHING)
        .thenCompose(
            answers -> {
              Set<Voter> stalled = new HashSet<>(answers.keySet());
              stalled.removeIf(one -> !Codec.read(requireNonNull(answers.get(one)), Boolean.class));
              return probe(leader, voters, List.copyOf(answers.keySet()), stalled, 2);
            });
  }

  private CompletableFuture<Optional<Voter>> probe(
      Voter leader, List<Voter> voters, List<Voter> answering, Set<Voter> shutOut, int rounds) {
    if (shutOut.isEmpty()) {
      return nobody();
    }
    return ask(answering, Call.REACH, Codec.write(voters))
        .thenCompose(
            answers -> {
              Reaches reaches = new Reaches(new HashMap<>());
              answers.forEach(
                  (one, json) ->
                      reaches
                          .byVoter()
                          .put(one, Set.copyOf(List.of(Codec.read(json, String[].class)))));
              shutOut.removeIf(one -> !answers.containsKey(one) || reaches.calls(one, leader));
              return rounds > 1 || shutOut.isEmpty()
                  ? probe(leader, voters, answering, shutOut, rounds - 1)
                  : CompletableFuture.completedFuture(reaches.betterThan(leader));
            });
  }

  /** The answers that come in time. */
  private CompletableFuture<Map<Voter, byte[]>> ask(List<Voter> voters, Call call, byte[] request) {
    Map<Voter, byte[]> answers = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            voters.stream()
                .map(
                    one ->
                        peers
                            .call(one.address(), call, request)
                            .thenAccept(json -> answers.put(one, json)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((all, someSilent) -> answers);
  }

  private static CompletableFuture<Optional<Voter>> nobody() {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}

package io.causeline.ledger.membership;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Member;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.FormatCheck;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks every monitor that has been heard of how it stands. */
final class Survey {
  private final PeerCalls peers;
  private final Set<String> addresses = ConcurrentHashMap.newKeySet();

  private final List<String> founders;
  private volatile @Nullable String mismatch;
  private volatile String strangers = "";

  /** The addresses that have answered, though not with their standing. */
  private volatile Set<String> unready = Set.of();

  /** The names of those whose last standing was of another cluster. They count as down. */
  private final Set<String> ofOtherClusters = ConcurrentHashMap.newKeySet();

  /** By address, when it last answered. One that has refused a connection since is left out. */
  private final Map<String, Long> heardAtNanos = new ConcurrentHashMap<>();

  private volatile Predicate<String> runs = name -> false;

  Survey(PeerCalls peers, List<Member> founders) {
    this.peers = peers;
    this.founders = founders.stream().map(Member::ledgerAddress).toList();
    addresses.addAll(this.founders.subList(0, Math.min(founders.size(), Membership.VOTERS_MAX)));
  }

  /**
   * The asker's own standing, then that of each other monitor that answers in time. One that holds
   * another cluster's data counts as silent.
   */
  List<ReplicaStatus> take(ReplicaStatus own) {
    learnFrom(own);
    // A monitor says where it is, so that a recovery can give it a lost one's vote.
    byte[] question = Codec.write(own.self().address());
    Set<String> mismatches = ConcurrentHashMap.newKeySet();
    Set<String> notReady = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<ReplicaStatus>> asked =
        addresses.stream()
            .filter(address -> !address.equals(own.self().address()))
            .map(
                address ->
                    peers
                        .call(address, Call.STANDING, question)
                        .whenComplete(
                            (reply, failure) -> {
                              noteOutcome(address, failure);
                              if (failure != null && PeerCalls.wasAnswered(failure)) {
                                notReady.add(address);
                              } else if (failure != null) {
                                Optional.ofNullable(FormatCheck.mismatch(address, failure))
                                    .ifPresent(mismatches::add);
                              }
                            }))
            .map(reply -> reply.thenApply(json -> Codec.read(json, ReplicaStatus.class)))
            .toList();
    List<ReplicaStatus> answers = new ArrayList<>(List.of(own));
    asked.stream()
        .map(reply -> reply.exceptionally(silent -> null).join())
        .filter(Objects::nonNull)
        .forEach(answers::add);
    long cluster = clusterOf(own, answers);
    List<ReplicaStatus> foreign =
        answers.stream()
            .filter(one -> cluster != 0 && one.clusterId() != 0 && one.clusterId() != cluster)
            .toList();
    answers.removeAll(foreign);
    answers.forEach(one -> ofOtherClusters.remove(one.self().name()));
    foreign.forEach(one -> ofOtherClusters.add(one.self().name()));
    strangers = describe(foreign, own);
    answers.forEach(this::learnFrom);
    // The other founders are asked only at need, since forty that all ask each other are a load.
    if (answers.size() == 1) {
      founders.stream().filter(it -> !addresses.contains(it)).findFirst().ifPresent(addresses::add);
    }
    mismatch = mismatches.stream().sorted().findFirst().orElse(null);
    unready = notReady;
    return answers;
  }

  void askWhoRuns(Predicate<String> byName) {
    runs = byName;
  }

  /** Whether a monitor that gave the last survey no standing is known to be up all the same. */
  boolean isUp(Voter absent) {
    return !ofOtherClusters.contains(absent.name())
        && (unready.contains(absent.address()) || runs.test(absent.name()));
  }

  /** The same, or it has answered lately. On busy cores a call may time out now and then. */
  boolean mayBeUp(Voter absent) {
    Long heardAt = heardAtNanos.get(absent.address());
    return isUp(absent)
        || (heardAt != null
            && !ofOtherClusters.contains(absent.name())
            && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardAt)
                < Supervisor.PATIENCE_MILLIS);
  }

  private void noteOutcome(String address, @Nullable Throwable failure) {
    if (failure == null || PeerCalls.wasAnswered(failure)) {
      heardAtNanos.put(address, System.nanoTime());
    } else if (!PeerCalls.timedOut(failure)) {
      heardAtNanos.remove(address);
    }
  }

  /** The names of those of these voters that answer, in the instance that has the vote. */
  static CompletableFuture<Set<String>> running(List<Voter> voters, PeerCalls peers) {
    Set<String> running = ConcurrentHashMap.newKeySet();
    return CompletableFuture.allOf(
            voters.stream()
                .map(
                    voter ->
                        peers
                            .call(voter.address(), Call.STANDING, PeerCalls.NOTHING)
                            .thenApply(json -> Codec.read(json, ReplicaStatus.class).self())
                            .thenApply(
                                instance -> instance.equals(voter) && running.add(instance.name())))
                .toArray(CompletableFuture<?>[]::new))
        .handle((all, someSilent) -> running);
  }

  /** The problem as given, unless the last survey met a monitor of another format or cluster. */
  String explain(String problem) {
    return Objects.requireNonNullElse(mismatch, strangers + problem);
  }

  byte[] answer(byte[] question, ReplicaStatus own) {
    if (question.length > 0) {
      addresses.add(Codec.read(question, String.class));
    }
    return Codec.write(own);
  }

  /** That of its data or, with none, the only one that has admitted it; else 0. */
  private static long clusterOf(ReplicaStatus own, List<ReplicaStatus> answers) {
    if (own.clusterId() != 0) {
      return own.clusterId();
    }
    List<Long> admitting =
        answers.stream()
            .filter(one -> one.admitted().contains(own.self().name()))
            .map(ReplicaStatus::clusterId)
            .distinct()
            .toList();
    return admitting.size() == 1 ? admitting.get(0) : 0;
  }

  /** Says nothing of a cluster that only uses the address of a former member. */
  private static String describe(List<ReplicaStatus> foreign, ReplicaStatus own) {
    String name = own.self().name();
    if (foreign.stream()
        .anyMatch(
            one -> one.phase() == ReplicaStatus.Phase.LEADING && one.admitted().contains(name))) {
      return "this monitor holds another cluster's data than the others at its cluster's addresses."
          + " To join them, start it with another data folder, and keep this one, which may have"
          + " reports that they lack. In its own cluster, ";
    }
    return foreign.stream()
        .map(one -> one.self().name())
        .filter(Membership.names(own.voters())::contains)
        .sorted()
        .map(voter -> voter + " holds another cluster's data; ")
        .collect(Collectors.joining());
  }

  private void learnFrom(ReplicaStatus standing) {
    standing.voters().forEach(voter -> addresses.add(voter.address()));
  }
}

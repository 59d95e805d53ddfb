package io.causeline.ledger.membership;

import io.causeline.ledger.Codec;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.raft.RaftInstance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty of giving out the five votes. A monitor first asks for a vote, so that of many
 * only one copies the database for a vacancy. It asks to join once it is ready for entries.
 */
final class VoterSelection {
  private static final Logger LOG = LoggerFactory.getLogger(VoterSelection.class);
  private static final long CANDIDATE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A vacancy is held this long for a monitor that has stopped asking. */
  private static final long HELD_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A change that takes longer makes way for any other that is due. */
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Candidate(Voter voter, long askedAtNanos) {}

  final Succession succession = new Succession();
  private final Supplier<@Nullable RaftInstance> instance;
  private final Supplier<Membership> membership;
  private final Predicate<String> isLowOnDisk;
  private final Map<String, Candidate> candidates = new HashMap<>();
  private final Map<String, Long> vacancyAskedAtNanos = new HashMap<>();

  /** The candidates that a change has been started for, least recent first. */
  private final Set<Voter> tried = new LinkedHashSet<>();

  private Future<?> change = CompletableFuture.completedFuture(null);
  private Set<Voter> changingTo = Set.of();
  private long changingSinceNanos;

  VoterSelection(
      Supplier<@Nullable RaftInstance> instance,
      Supplier<Membership> membership,
      Predicate<String> isLowOnDisk) {
    this.isLowOnDisk = isLowOnDisk;
    this.instance = instance;
    this.membership = membership;
  }

  Map<Call, PeerCalls.Handler> handlers() {
    return Map.of(
        Call.SEAT, request -> Codec.write(grant(Codec.read(request, String.class))),
        Call.JOIN, request -> join(Codec.read(request, Voter.class)),
        Call.LEAVE, request -> Codec.write(mayLeave(Codec.read(request, String.class))));
  }

  /** Starts the change of voters that the membership and the candidates call for, if any. */
  synchronized void reconcile(RaftInstance current) {
    List<Voter> voters = current.voters();
    candidates
        .values()
        .removeIf(
            one ->
                voters.contains(one.voter())
                    || mustWait(one.voter().name(), current)
                    || System.nanoTime() - one.askedAtNanos() > CANDIDATE_NANOS);
    List<Voter> asking = candidates.values().stream().map(Candidate::voter).toList();
    tried.retainAll(asking);
    List<Set<Voter>> targets = targets(current, voters, asking);
    if (!change.isDone()) {
      if (System.nanoTime() - changingSinceNanos > TURN_NANOS
          && targets.stream().anyMatch(target -> !target.equals(changingTo))) {
        current.senders().abandonNewcomers(voters);
      }
      current.senders().checkNewcomers();
    } else if (!targets.isEmpty()) {
      changingTo = targets.get(0);
      changingSinceNanos = System.nanoTime();
      List<Voter> newcomers = asking.stream().filter(changingTo::contains).toList();
      tried.removeAll(newcomers);
      tried.addAll(newcomers);
      try {
        change = current.changeVoters(List.copyOf(changingTo));
      } catch (IOException e) {
        LOG.debug("cannot change the voters yet", e);
      }
    }
  }

  /**
   * The changes that are due, in order. Candidates that have failed are tried one by one, so that
   * none keeps another out. A change with no live majority could neither finish nor be undone.
   */
  private List<Set<Voter>> targets(RaftInstance current, List<Voter> voters, List<Voter> asking) {
    List<List<Voter>> groups = new ArrayList<>();
    groups.add(asking.stream().filter(one -> !tried.contains(one)).toList());
    tried.forEach(one -> groups.add(List.of(one)));
    Predicate<Voter> live =
        one -> one.equals(current.self()) || asking.contains(one) || current.senders().hears(one);
    return groups.stream()
        .map(group -> Set.copyOf(membership.get().target(voters, group)))
        .filter(target -> !target.equals(Set.copyOf(voters)))
        .filter(target -> target.stream().filter(live).count() > target.size() / 2)
        .toList();
  }

  private synchronized boolean grant(String name) throws IOException {
    RaftInstance current = instance.get();
    // An empty disk that copied a deposed leader's would pass for one that has lost nothing.
    if (current == null || !current.leading() || !current.senders().areBackedBy(current.voters())) {
      throw new IOException("not the leader");
    }
    Membership members = membership.get();
    Set<String> admitted = members.admittedNames(current.voters());
    if (admitted.contains(name) || members.replacing().containsKey(name)) {
      return !mustWait(name, current);
    }
    long now = System.nanoTime();
    vacancyAskedAtNanos
        .entrySet()
        .removeIf(held -> admitted.contains(held.getKey()) || now - held.getValue() > HELD_NANOS);
    vacancyAskedAtNanos.remove(name);
    boolean granted = admitted.size() + vacancyAskedAtNanos.size() < Membership.VOTERS_MAX;
    if (granted) {
      vacancyAskedAtNanos.put(name, now);
    }
    return granted;
  }

  /** The successor of a monitor that is dead never waits. */
  private boolean mustWait(String name, RaftInstance current) {
    Membership members = membership.get();
    String replaced = members.replacing().get(name);
    return replaced != null
        && current.voters().stream()
            .filter(voter -> voter.name().equals(replaced))
            .anyMatch(voter -> voter.equals(current.self()) || current.senders().hears(voter))
        && !succession.allows(name, isLowOnDisk.test(replaced), members, System.nanoTime());
  }

  private synchronized boolean mayLeave(String name) throws IOException {
    RaftInstance current = instance.get();
    if (current == null || !current.leading()) {
      throw new IOException("not the leader");
    }
    return succession.allowsRemoval(name, membership.get(), System.nanoTime());
  }

  private synchronized byte[] join(Voter voter) {
    candidates.put(voter.name(), new Candidate(voter, System.nanoTime()));
    return PeerCalls.NOTHING;
  }
}

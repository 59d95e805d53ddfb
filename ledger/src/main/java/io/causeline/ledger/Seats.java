package io.causeline.ledger;

import io.causeline.ledger.Peers.Call;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty of giving out the five votes. A monitor first asks for a seat, so that of many
 * only one copies the database for a vacancy. It asks to join once it is ready for entries.
 */
final class Seats {
  private static final Logger LOG = LoggerFactory.getLogger(Seats.class);
  private static final long CANDIDATE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A vacancy is held this long for a monitor that has stopped asking. */
  private static final long HELD_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Candidate(Voter voter, long askedAtNanos) {}

  private final Supplier<@Nullable Life> life;
  private final Supplier<Membership> membership;
  private final Map<String, Candidate> candidates = new HashMap<>();
  private final Map<String, Long> vacancyAskedAtNanos = new HashMap<>();
  private Future<?> change = CompletableFuture.completedFuture(null);

  Seats(Supplier<@Nullable Life> life, Supplier<Membership> membership) {
    this.life = life;
    this.membership = membership;
  }

  Map<Call, Peers.Handler> handlers() {
    return Map.of(
        Call.SEAT, request -> Codec.write(grant(Codec.read(request, String.class))),
        Call.JOIN, request -> join(Codec.read(request, Voter.class)));
  }

  /** Starts the change of voters that the membership and the candidates call for, if any. */
  synchronized void reconcile(Life current) {
    List<Voter> voters = current.voters();
    candidates
        .values()
        .removeIf(
            one ->
                voters.contains(one.voter())
                    || System.nanoTime() - one.askedAtNanos() > CANDIDATE_NANOS);
    List<Voter> target =
        membership
            .get()
            .target(voters, candidates.values().stream().map(Candidate::voter).toList());
    if (change.isDone() && !Set.copyOf(target).equals(Set.copyOf(voters))) {
      try {
        change = current.changeVoters(target);
      } catch (IOException e) {
        LOG.debug("cannot change the voters yet", e);
      }
    }
  }

  private synchronized boolean grant(String name) throws IOException {
    Life current = life.get();
    if (current == null || !current.leading()) {
      throw new IOException("not the leader");
    }
    Membership members = membership.get();
    Set<String> seated = members.seated(current.voters());
    if (seated.contains(name) || members.replacing().containsKey(name)) {
      return true;
    }
    long now = System.nanoTime();
    vacancyAskedAtNanos
        .entrySet()
        .removeIf(held -> seated.contains(held.getKey()) || now - held.getValue() > HELD_NANOS);
    vacancyAskedAtNanos.remove(name);
    boolean granted = seated.size() + vacancyAskedAtNanos.size() < Membership.VOTERS_MAX;
    if (granted) {
      vacancyAskedAtNanos.put(name, now);
    }
    return granted;
  }

  private synchronized byte[] join(Voter voter) {
    candidates.put(voter.name(), new Candidate(voter, System.nanoTime()));
    return Peers.NOTHING;
  }
}

package io.causeline.ledger.membership;

import io.causeline.ledger.ClusterIds;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Views;
import io.causeline.ledger.group.Consent;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether monitors that have no leader may found a new Raft group, and from whose data.
 *
 * <p>An acknowledged entry is on a majority of disks. If every voter is idle and only a minority of
 * disks went bad, one idle monitor still has the entry, and so the one that reaches furthest has it
 * too. No smaller set will do, since any of its disks may be old without knowing it. A cluster's
 * first start is the same case with no data anywhere, which also takes the operator's word: a
 * volume that is not mounted looks just like a new one.
 *
 * @param possible whether a new group could be founded once everyone is idle
 * @param proposal what the monitor with the best data should propose; null while it must wait
 * @param problem the state of things, for an operator
 */
record Recovery(boolean possible, @Nullable Proposal proposal, String problem) {
  /**
   * Plans from the standings of the monitors that answer, this one's included.
   *
   * @param isUp whether a voter that is not among them runs all the same
   * @param wallMillis keeps generations rising even where old disks have forgotten their promises
   */
  static Recovery plan(List<ReplicaStatus> answers, Predicate<Voter> isUp, long wallMillis) {
    List<List<String>> consents =
        answers.stream()
            .map(ReplicaStatus::consent)
            .filter(consent -> consent != null && consent.holdsAmong(answers))
            .map(Consent::lost)
            .toList();
    return plan(
        answers,
        consents.isEmpty() ? null : consents.stream().flatMap(List::stream).toList(),
        isUp,
        wallMillis);
  }

  /** Refuses the operator's list of lost monitors unless the cluster can go on without them. */
  static void requirePossibleWithout(
      List<String> lost, List<ReplicaStatus> answers, Predicate<Voter> isUp) {
    Set<String> silent = Membership.names(ReplicaStatus.best(answers).voters());
    for (String name : lost) {
      if (!silent.contains(name)) {
        throw new RefusedException(name + " is not one of the voters " + String.join(", ", silent));
      }
      if (answers.stream().anyMatch(one -> one.self().name().equals(name))
          || ReplicaStatus.best(answers).voters().stream()
              .filter(isUp)
              .anyMatch(one -> one.name().equals(name))) {
        throw new RefusedException(
            name
                + " is up, so the cluster cannot go on without it; if its disk is lost, stop it first");
      }
    }
    answers.forEach(one -> silent.remove(one.self().name()));
    lost.forEach(silent::remove);
    if (!silent.isEmpty()) {
      throw new RefusedException(
          "start " + String.join(", ", silent) + " first, or name them as lost too");
    }
    Recovery plan = plan(answers, lost, isUp, 0);
    if (!plan.possible()) {
      throw new RefusedException(plan.problem());
    }
  }

  private static Recovery plan(
      List<ReplicaStatus> answers,
      @Nullable List<String> givenUp,
      Predicate<Voter> isUp,
      long wallMillis) {
    if (answers.stream().map(ReplicaStatus::clusterId).filter(id -> id != 0).distinct().count()
        > 1) {
      return waiting(
          "the monitors hold the data of different clusters; start those that do not belong with"
              + " other data folders");
    }
    ReplicaStatus best = ReplicaStatus.best(answers);
    Map<String, Voter> absent = new TreeMap<>();
    best.voters().forEach(voter -> absent.put(voter.name(), voter));
    int votes = absent.size();
    List<ReplicaStatus> present = new ArrayList<>(answers);
    present.removeIf(one -> !absent.containsKey(one.self().name()));
    present.forEach(one -> absent.remove(one.self().name()));
    List<String> unready = absent.values().stream().filter(isUp).map(Voter::name).toList();
    if (best.clusterId() != 0
        && !Objects.requireNonNullElse(givenUp, List.of()).containsAll(unready)) {
      return waiting(
          ("there is no majority, so nothing is acknowledged; waiting for %s. Up, but not ready to"
                  + " take part: %s. A large ledger takes a while to check; if this lasts, see its log")
              .formatted(String.join(", ", absent.keySet()), String.join(", ", unready)));
    }
    String obstacle =
        best.clusterId() == 0
            ? againstFounding(best, present, absent.keySet())
            : againstRecovery(best, present, absent.keySet(), givenUp);
    if (obstacle != null) {
      return waiting(obstacle);
    }
    // A backup may have been put on a monitor that had no vote, or is new.
    boolean fromOutside =
        givenUp != null
            && present.stream().noneMatch(one -> one.position().equals(best.position()));
    if (fromOutside && absent.isEmpty()) {
      present.remove(Collections.min(present, ReplicaStatus.REACH));
    }
    // While a majority of the disks is intact, the lost monitors keep their places.
    boolean needsOthers = fromOutside || intact(present, best) <= votes / 2;
    List<ReplicaStatus> enlisted =
        answers.stream()
            .filter(one -> !Membership.names(best.voters()).contains(one.self().name()))
            .filter(one -> one.clusterId() == 0 || one.position().equals(best.position()))
            .sorted(ReplicaStatus.REACH.reversed())
            .limit(needsOthers ? votes - present.size() : 0)
            .toList();
    List<ReplicaStatus> founding = Stream.concat(present.stream(), enlisted.stream()).toList();
    if (founding.size() <= votes / 2) {
      return waiting(
          "a report must reach %d disks, and %d are left; first start empty monitors, at the lost addresses or new ones"
              .formatted(votes / 2 + 1, founding.size()));
    }
    if (!founding.stream().allMatch(ReplicaStatus::idle)) {
      return new Recovery(true, null, "there is no leader; the monitors are regrouping");
    }
    // Vacancies keep a majority at three disks, and let the lost monitors return.
    Stream<Voter> vacancies =
        absent.values().stream()
            .skip(enlisted.size())
            .map(vacant -> new Voter(vacant.name(), "lost", vacant.address()));
    ReplicaStatus source = ReplicaStatus.best(founding);
    long promised = answers.stream().mapToLong(ReplicaStatus::promised).max().orElse(0);
    Proposal proposal =
        new Proposal(
            source.clusterId() != 0 ? source.clusterId() : ClusterIds.draw(),
            Math.max(Math.max(promised, best.position().generation()) + 1, wallMillis),
            source.self(),
            Stream.concat(founding.stream().map(ReplicaStatus::self), vacancies).toList(),
            votes - founding.size(),
            absent.keySet().stream().limit(enlisted.size()).collect(Collectors.toSet()),
            enlisted.stream().map(ReplicaStatus::member).toList(),
            givenUp != null,
            givenUp != null && source.clusterId() != 0 && intact(present, source) <= votes / 2);
    return new Recovery(true, proposal, Views.STARTING_FROM + source.self().name());
  }

  private static long intact(List<ReplicaStatus> voters, ReplicaStatus source) {
    return voters.stream()
        .filter(one -> !one.lostData())
        .filter(one -> one.position().generation() == source.position().generation())
        .count();
  }

  private static @Nullable String againstFounding(
      ReplicaStatus best, List<ReplicaStatus> present, Set<String> absent) {
    if (!absent.isEmpty()) {
      return "no monitor that answers has any data, and a new cluster needs all of its monitors;"
          + " waiting for "
          + String.join(", ", absent);
    }
    String damaged = names(present, one -> one.damaged() || !one.held().equals(Position.NONE));
    if (!damaged.isEmpty()) {
      return "no monitor has readable data, and that of "
          + damaged
          + " is damaged; restore a backup, or give them new data folders to start a new cluster";
    }
    Set<String> founders = Membership.names(best.voters());
    String differing = names(present, one -> !Membership.names(one.voters()).equals(founders));
    if (!differing.isEmpty()) {
      return differing + " and " + best.self().name() + " were given different lists of monitors";
    }
    return present.stream().anyMatch(ReplicaStatus::mayFound)
        ? null
        : "no monitor has any data. If they had some, check that their volumes are mounted; for a"
            + " new cluster, run `causeline monitors init`";
  }

  private static @Nullable String againstRecovery(
      ReplicaStatus best,
      List<ReplicaStatus> present,
      Set<String> absent,
      @Nullable List<String> givenUp) {
    if (!Objects.requireNonNullElse(givenUp, List.of()).containsAll(absent)) {
      return "there is no majority, so nothing is acknowledged; waiting for "
          + String.join(", ", absent)
          + ". If their disks are lost for good, run `causeline monitors recover --without "
          + String.join(",", absent)
          + "`";
    }
    if (givenUp != null) {
      return null;
    }
    ReplicaStatus source = ReplicaStatus.best(present);
    Predicate<ReplicaStatus> bad =
        one ->
            source.clusterId() != best.clusterId()
                || (one.lostData() && !one.awaits(source.position()));
    if (present.stream().filter(bad).count() > present.size() / 2
        || present.stream().anyMatch(one -> one.held().compareTo(source.position()) > 0)) {
      return "nothing is acknowledged, because reports may have been lost with the empty or damaged"
          + " disks of "
          + names(present, bad)
          + ". Restore one of those very disks, or run `causeline monitors recover` to go on from"
          + " what is left, or from a backup";
    }
    return null;
  }

  private static String names(List<ReplicaStatus> standings, Predicate<ReplicaStatus> test) {
    return standings.stream()
        .filter(test)
        .map(one -> one.self().name())
        .sorted()
        .collect(Collectors.joining(", "));
  }

  private static Recovery waiting(String problem) {
    return new Recovery(false, null, problem);
  }
}

package io.causeline.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether monitors that have no leader may found a new Raft group, and from whose data.
 *
 * <p>An acknowledged entry is on a majority of disks. If every voter is idle and only a minority of
 * disks went bad, one idle monitor still has the entry, and so the one that reaches furthest has it
 * too. No smaller set will do, since any of its disks may be old without knowing it. A cluster's
 * first start is the same case with no data anywhere.
 *
 * @param possible whether a new group could be founded once everyone is idle
 * @param proposal what the monitor with the best data should propose; null while it must wait
 * @param problem the state of things, for an operator
 */
record Recovery(boolean possible, @Nullable Proposal proposal, String problem) {

  /**
   * Plans from the standings of the monitors that answer, this one's included.
   *
   * @param wallMillis keeps generations rising even where old disks have forgotten their promises
   */
  static Recovery plan(Collection<Standing> answers, long wallMillis) {
    if (answers.stream().map(Standing::clusterId).filter(id -> id != 0).distinct().count() > 1) {
      return waiting(
          "the monitors hold the data of different clusters; empty the data folders of those that"
              + " do not belong");
    }
    Standing best = best(answers);
    Map<String, Voter> seats = new TreeMap<>();
    best.voters().forEach(voter -> seats.put(voter.name(), voter));
    List<Standing> present =
        answers.stream().filter(one -> seats.containsKey(one.self().name())).toList();
    Set<String> absent = new TreeSet<>(seats.keySet());
    present.forEach(one -> absent.remove(one.self().name()));
    Set<String> givenUp = new TreeSet<>();
    answers.stream().map(Standing::consent).filter(c -> c != null).forEach(givenUp::addAll);
    boolean consent = answers.stream().anyMatch(one -> one.consent() != null);

    String obstacle =
        best.clusterId() == 0
            ? againstFounding(best, present, absent)
            : againstRecovery(seats.size(), present, absent, givenUp, consent);
    if (obstacle != null) {
      return waiting(obstacle);
    }
    if (!present.stream().allMatch(Standing::idle)) {
      return new Recovery(true, null, "there is no leader; the monitors are regrouping");
    }
    boolean majorityLeft = present.size() > seats.size() / 2;
    List<Voter> voters = new ArrayList<>(present.stream().map(Standing::self).toList());
    if (majorityLeft) {
      // Empty seats keep a majority at three disks, and let the lost monitors return.
      seats.values().stream()
          .filter(seat -> absent.contains(seat.name()))
          .forEach(seat -> voters.add(new Voter(seat.name(), "lost", seat.address())));
    }
    Standing source = best(present);
    long promised = answers.stream().mapToLong(Standing::promised).max().orElse(0);
    return new Recovery(
        true,
        new Proposal(
            source.clusterId() != 0
                ? source.clusterId()
                : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE),
            Math.max(Math.max(promised, best.position().generation()) + 1, wallMillis),
            source.self(),
            voters,
            voters.size() - present.size(),
            majorityLeft ? Set.of() : absent,
            consent),
        "the monitors are starting from the data of " + source.self().name());
  }

  static Standing best(Collection<Standing> answers) {
    return answers.stream()
        .max(
            Comparator.comparing(Standing::position)
                .thenComparing(one -> one.self().name(), Comparator.reverseOrder()))
        .orElseThrow();
  }

  private static @Nullable String againstFounding(
      Standing best, List<Standing> present, Set<String> absent) {
    if (!absent.isEmpty()) {
      return "no monitor that answers has any data, and a new cluster needs all of its monitors;"
          + " waiting for "
          + String.join(", ", absent);
    }
    String damaged = names(present, Standing::damaged);
    if (!damaged.isEmpty()) {
      return "no monitor has readable data, and that of "
          + damaged
          + " is damaged; restore a backup, or empty their data folders to start a new cluster";
    }
    Set<String> founders = Membership.names(best.voters());
    String differing = names(present, one -> !Membership.names(one.voters()).equals(founders));
    return differing.isEmpty()
        ? null
        : differing + " and " + best.self().name() + " were given different lists of monitors";
  }

  private static @Nullable String againstRecovery(
      int voters,
      List<Standing> present,
      Set<String> absent,
      Set<String> givenUp,
      boolean consent) {
    if (!givenUp.containsAll(absent) || present.isEmpty()) {
      return "there is no majority, so nothing is acknowledged; waiting for "
          + String.join(", ", absent)
          + ". If their disks are lost for good, run `causeline monitors recover --without "
          + String.join(",", absent)
          + "`";
    }
    Predicate<Standing> bad = one -> one.clusterId() == 0 && (one.promised() == 0 || one.damaged());
    if (!consent && present.stream().filter(bad).count() > voters / 2) {
      return "nothing is acknowledged, because reports may have been lost with the empty or damaged"
          + " disks of "
          + names(present, bad)
          + ". Restore one of them, or run `causeline monitors recover` to go on from what is left";
    }
    return null;
  }

  private static String names(List<Standing> standings, Predicate<Standing> test) {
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

package io.causeline.monitor.placement;

import io.causeline.monitor.peer.Share;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Puts the monitors in an order for each partition. The first worker judges it, and the next two
 * live monitors keep copies of its checkpoints.
 *
 * <p>It is rendezvous hashing with quotas. Each rank is shared out evenly among the partitions that
 * agree on the ranks before it, so the work of one or two dead monitors falls evenly on the rest.
 * Within the quotas a partition goes to the monitor that it likes best, whoever else is a member,
 * so that most partitions stay where they are when the members change.
 */
final class PartitionOrder {

  private final List<String> members;
  private final List<List<String>> orders = new ArrayList<>();

  /** For each partition and rank, the share that its monitor must exceed to take the partition. */
  private final int[][] tickets;

  private record Wish(int partition, String member, long strength) {}

  PartitionOrder(List<String> members) {
    this.members = members;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      orders.add(new ArrayList<>());
    }
    for (int rank = 0; rank < members.size(); rank++) {
      Map<List<String>, List<Integer>> groups = new LinkedHashMap<>();
      for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
        groups
            .computeIfAbsent(List.copyOf(order(partition)), k -> new ArrayList<>())
            .add(partition);
      }
      Map<String, Integer> load = new HashMap<>();
      groups.forEach((before, partitions) -> shareOut(before, partitions, load));
    }
    tickets = new int[Keys.PARTITIONS][members.size()];
    for (int rank = 0; rank < members.size(); rank++) {
      for (String member : members) {
        giveTickets(member, rank);
      }
    }
  }

  List<String> members() {
    return members;
  }

  List<String> order(int partition) {
    return orders.get(partition);
  }

  int ticket(int partition, String member) {
    return tickets[partition][order(partition).indexOf(member)];
  }

  /** What a monitor passes on goes to each of the next ones in turn. */
  private void giveTickets(String member, int rank) {
    Map<String, Integer> passedTo = new HashMap<>();
    Map<Integer, Integer> turns = new LinkedHashMap<>();
    int nextRank = Math.min(rank + 1, members.size() - 1);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (order(partition).get(rank).equals(member)) {
        turns.put(partition, passedTo.merge(order(partition).get(nextRank), 1, Integer::sum));
      }
    }
    List<Integer> own = new ArrayList<>(turns.keySet());
    own.sort(Comparator.comparing(partition -> turns.getOrDefault(partition, 0)));
    for (int at = 0; at < own.size(); at++) {
      tickets[own.get(at)][rank] = Share.PARTS - 1 - (2 * at + 1) * Share.PARTS / (2 * own.size());
    }
  }

  /** Gives each partition its next monitor. {@code load} counts them for the whole rank. */
  private void shareOut(List<String> before, List<Integer> partitions, Map<String, Integer> load) {
    List<Wish> wishes = new ArrayList<>();
    for (String member : members) {
      if (!before.contains(member)) {
        partitions.forEach(at -> wishes.add(new Wish(at, member, strength(at, member))));
      }
    }
    wishes.sort(Comparator.comparingLong(Wish::strength).thenComparing(Wish::member));
    Map<String, Integer> taken = inheritedFrom(before);
    int share = Collections.min(taken.values()) + partitions.size() / taken.size();
    int rankShare = (Keys.PARTITIONS + members.size() - 1) / members.size();
    grant(wishes, before.size(), taken, share, load, Integer.MAX_VALUE);
    // What does not divide evenly goes first to those who have room in the rank as a whole.
    while (partitions.stream().anyMatch(at -> order(at).size() == before.size())) {
      share++;
      grant(wishes, before.size(), taken, share, load, rankShare);
      grant(wishes, before.size(), taken, share, load, Integer.MAX_VALUE);
    }
  }

  /** How many partitions each of the others would take over if these died, by the orders so far. */
  private Map<String, Integer> inheritedFrom(List<String> dead) {
    Map<String, Integer> inherited = new HashMap<>();
    members.forEach(member -> inherited.put(member, 0));
    dead.forEach(inherited::remove);
    for (List<String> order : orders) {
      order.stream()
          .filter(inherited::containsKey)
          .findFirst()
          .filter(heir -> !heir.equals(order.get(0)))
          .ifPresent(heir -> inherited.merge(heir, 1, Integer::sum));
    }
    return inherited;
  }

  private void grant(
      List<Wish> wishes,
      int rank,
      Map<String, Integer> taken,
      int takenMax,
      Map<String, Integer> load,
      int loadMax) {
    for (Wish wish : wishes) {
      if (order(wish.partition()).size() == rank
          && taken.getOrDefault(wish.member(), 0) < takenMax
          && load.getOrDefault(wish.member(), 0) < loadMax) {
        order(wish.partition()).add(wish.member());
        taken.merge(wish.member(), 1, Integer::sum);
        load.merge(wish.member(), 1, Integer::sum);
      }
    }
  }

  private static long strength(int partition, String member) {
    return new SplittableRandom((long) member.hashCode() << 8 | partition).nextLong();
  }
}

package io.causeline.monitor.placement;

import io.causeline.engine.host.Owners;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Which monitor does what, as one monitor sees it at one moment. Any thread may use it. */
public final class Assignment implements Owners {
  private final String self;
  private final PartitionOrder partitions;
  private final List<String> workers;
  private final Set<String> storing;
  private final Set<String> diskFails;

  /** Those that are saturated though they have no share of the checking. */
  private final Set<String> swamped;

  /** What each member last said, also one that is no longer heard. */
  private final Map<String, Share> shares;

  private final Set<String> givenUp;

  /** The workers whose partitions the others judge, though the ledger has yet to say so. */
  private final Set<String> replaced;

  private final Set<String> live;
  private final List<String> answering;
  private final List<String> owners = new ArrayList<>();
  private final List<List<String>> keepers = new ArrayList<>();

  private Assignment(
      String self,
      PartitionOrder partitions,
      List<String> workers,
      Set<String> storing,
      Set<String> diskFails,
      Set<String> swamped,
      Map<String, Share> shares,
      Set<String> givenUp,
      Set<String> replaced) {
    this.self = self;
    this.partitions = partitions;
    this.workers = workers;
    this.storing = storing;
    this.diskFails = diskFails;
    this.swamped = swamped;
    this.shares = shares;
    this.givenUp = givenUp;
    this.replaced = replaced;
    live = new HashSet<>(workers);
    live.retainAll(storing);
    if (live.stream().anyMatch(it -> share(it).parts() > 0)) {
      live.removeIf(it -> share(it).parts() == 0);
    }
    answering =
        Stream.concat(workers.stream(), storing.stream())
            .filter(name -> !swamped.contains(name))
            .distinct()
            .sorted()
            .toList();
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      List<String> order = partitions.order(partition);
      String owner = takerOf(partition);
      owners.add(owner);
      keepers.add(
          Stream.concat(Stream.of(owner), order.stream())
              .distinct()
              .filter(member -> storing.contains(member) && !diskFails.contains(member))
              .limit(MonitorState.COPIES)
              .toList());
    }
  }

  /** Before anything is known of the others. */
  public static Assignment initial(String self, List<String> members) {
    return new Assignment(
        self,
        new PartitionOrder(members),
        List.of(),
        Set.of(),
        Set.of(),
        Set.of(),
        Map.of(),
        Set.of(),
        Set.of());
  }

  /** The assignment among these live monitors, which is this object if nothing has changed. */
  public Assignment next(
      List<String> members, List<String> assigned, Map<String, MonitorState> all) {
    boolean sameMembers = members.equals(partitions.members());
    Set<String> nowStoring = names(all, MonitorState::storing);
    Set<String> nowFailing = names(all, MonitorState::diskFails);
    Set<String> nowSwamped = names(all, it -> it.load().isSaturated());
    Map<String, Share> nowShares = new HashMap<>(shares);
    all.forEach((name, standing) -> nowShares.put(name, standing.share()));
    nowShares.keySet().retainAll(members);
    nowSwamped.removeIf(
        it -> assigned.contains(it) && nowShares.getOrDefault(it, Share.FULL).parts() > 0);
    if (sameMembers
        && assigned.equals(workers)
        && nowStoring.equals(storing)
        && nowFailing.equals(diskFails)
        && nowSwamped.equals(swamped)
        && nowShares.equals(shares)) {
      return this;
    }
    PartitionOrder order = sameMembers ? partitions : new PartitionOrder(members);
    return new Assignment(
        self, order, assigned, nowStoring, nowFailing, nowSwamped, nowShares, givenUp, replaced);
  }

  /** The same, with the members that are down and whose copies are to be made again. */
  public Assignment givingUp(Set<String> absent) {
    return absent.equals(givenUp)
        ? this
        : new Assignment(
            self, partitions, workers, storing, diskFails, swamped, shares, absent, replaced);
  }

  /**
   * The same, with the partitions of the workers that are not heard given to their next owners.
   * That begins only in an election, when nobody can decide it and the monitors have nothing else
   * to do, and ends when those workers are heard or taken out. Two owners of a partition do no
   * harm.
   */
  public Assignment replacingUnheard(Set<String> heard, boolean isElecting) {
    Set<String> unheard = new HashSet<>(isElecting ? workers : replaced);
    unheard.retainAll(workers);
    unheard.removeAll(heard);
    return unheard.equals(replaced)
        ? this
        : new Assignment(
            self, partitions, workers, storing, diskFails, swamped, shares, givenUp, unheard);
  }

  @Override
  public String ofSlice(long slice) {
    List<String> members = partitions.members();
    String first = members.get(Math.floorMod(slice, members.size()));
    if (isLive(first) && share(first).partsAt(slice) == Share.PARTS) {
      return first;
    }
    List<String> order = SliceOrder.of(slice, members);
    // It stays among the monitors that hold it, so a new share moves no piece.
    List<String> holding =
        order.stream()
            .filter(storing::contains)
            .limit(MonitorState.COPIES)
            .filter(this::isLive)
            .toList();
    return taker(
            holding,
            it -> share(it).partsAt(slice),
            it -> SliceOrder.ticket(slice, order.indexOf(it), members.size()))
        .or(() -> order.stream().filter(this::isLive).findFirst())
        .orElse(self);
  }

  private String takerOf(int partition) {
    List<String> order = partitions.order(partition);
    return taker(
            order.stream().filter(it -> workers.contains(it) && !replaced.contains(it)).toList(),
            it -> share(it).parts(),
            it -> partitions.ticket(partition, it))
        .orElse(order.get(0));
  }

  /** The first whose share exceeds its ticket, or else the first with the greatest share. */
  private static Optional<String> taker(
      List<String> order, ToIntFunction<String> parts, ToIntFunction<String> ticket) {
    return order.stream()
        .filter(it -> parts.applyAsInt(it) > ticket.applyAsInt(it))
        .findFirst()
        .or(() -> order.stream().max(Comparator.comparingInt(parts)));
  }

  private Share share(String member) {
    return shares.getOrDefault(member, Share.FULL);
  }

  @Override
  public String ofPartition(int partition) {
    return owners.get(partition);
  }

  @Override
  public boolean keepsCopies(String monitor) {
    return partitions.members().contains(monitor) && !givenUp.contains(monitor);
  }

  /** One that is too slow for any share must not be asked about the slices that it linked. */
  @Override
  public boolean isLive(String monitor) {
    return live.contains(monitor);
  }

  /**
   * One that is too slow for any share still has its archive, once it has time to answer. A worker
   * that is not heard is about to start, or to be taken out.
   */
  @Override
  public List<String> live() {
    return answering;
  }

  @Override
  public List<String> backups(long slice) {
    return holders(slice).stream()
        .limit(MonitorState.COPIES)
        .filter(holder -> !holder.equals(self))
        .toList();
  }

  @Override
  public boolean isSelf(String monitor) {
    return monitor.equals(self);
  }

  @Override
  public boolean awaitsCopies() {
    return partitions.members().stream().anyMatch(it -> keepsCopies(it) && !answering.contains(it));
  }

  @Override
  public List<String> holders(long slice) {
    List<String> holders = SliceOrder.of(slice, partitions.members());
    holders.retainAll(storing);
    String owner = ofSlice(slice);
    if (holders.remove(owner)) {
      holders.add(0, owner);
    }
    return holders;
  }

  /** The monitors that share the checking, whether or not they are heard here. */
  public List<String> workers() {
    return workers;
  }

  /** Whether it follows this view's list of workers, and not an earlier one. */
  public boolean isOf(View view) {
    return workers.equals(view.workers());
  }

  /** Whether this monitor should judge a partition. */
  public boolean owns(int partition) {
    return ofPartition(partition).equals(self) && workers.contains(self);
  }

  /** The monitors that should have a partition's checkpoints: its owner, and two backups. */
  public List<String> keepers(int partition) {
    return keepers.get(partition);
  }

  private static Set<String> names(Map<String, MonitorState> all, Predicate<MonitorState> test) {
    Set<String> names = new HashSet<>(all.keySet());
    names.removeIf(name -> !test.test(Objects.requireNonNull(all.get(name))));
    return names;
  }
}

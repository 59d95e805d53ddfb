package io.causeline.ledger.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.Member;
import io.causeline.ledger.RefusedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Whom the operator has admitted, and who votes. The leader gives a vote to five of them.
 *
 * @param replacing for a monitor that does not vote yet, the one whose vote it will take
 * @param voters as of the latest applied configuration
 * @param leaving for a member without a vote that has been replaced, its successor. The leader
 *     removes it once the others have its copies
 */
public record Membership(
    List<Member> members,
    Map<String, String> replacing,
    List<Voter> voters,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> leaving) {
  public static final Membership NONE = new Membership(List.of(), Map.of(), List.of());

  public static final int VOTERS_MAX = 5;
  public static final int MEMBERS_MAX = 40;

  /** A majority of this many is three disks. */
  public static final int VOTERS_FOR_THREE_DISKS = 4;

  public Membership {
    members = members.stream().sorted(Comparator.comparing(Member::name)).toList();
    leaving = Objects.requireNonNullElse(leaving, Map.of());
  }

  public Membership(List<Member> members, Map<String, String> replacing, List<Voter> voters) {
    this(members, replacing, voters, Map.of());
  }

  public boolean admits(String name) {
    return members.stream().anyMatch(member -> member.name().equals(name));
  }

  public Membership admit(Member monitor, @Nullable String replaces) {
    String name = monitor.name();
    // A successor that is itself replaced hands on the vote that it was waiting for.
    String predecessor =
        replaces == null || names(voters).contains(replaces)
            ? replaces
            : replacing.getOrDefault(replaces, replaces);
    boolean takesAVote = predecessor != null && names(voters).contains(predecessor);
    // A member without a vote may be chosen to take one.
    if (admits(name)
        && (!takesAVote || names(voters).contains(name) || replacing.containsKey(name))) {
      throw new RefusedException(name + " is already one of the cluster's monitors");
    }
    if (replaces == null && members.size() >= MEMBERS_MAX) {
      throw new RefusedException("a cluster can have at most " + MEMBERS_MAX + " monitors");
    }
    Map<String, String> next = new TreeMap<>(replacing);
    Map<String, String> leavers = new TreeMap<>(leaving);
    leavers.remove(name);
    if (replaces != null) {
      requireMember(replaces);
      if (replacing.containsValue(replaces)) {
        throw new RefusedException(
            replaces + " is already being replaced; remove its replacement first");
      }
      if (leaving.containsKey(replaces)) {
        throw new RefusedException(replaces + " has been replaced already, and is about to leave");
      }
      if (members.size() >= MEMBERS_MAX + VOTERS_MAX && !leaving.isEmpty()) {
        throw new RefusedException("too many replaced monitors have yet to leave; wait for one");
      }
      if (takesAVote || replacing.containsKey(replaces)) {
        next.put(name, predecessor);
      }
      if (!names(voters).contains(replaces)) {
        next.remove(replaces);
        leavers.put(replaces, name);
      }
    }
    List<Member> more = new ArrayList<>(without(Set.of(name)).members);
    more.add(monitor);
    return new Membership(more, next, voters, leavers);
  }

  /** By successor, the monitor that has yet to make way for it. */
  public Map<String, String> predecessors() {
    Map<String, String> all = new TreeMap<>(replacing);
    leaving.forEach((leaver, successor) -> all.putIfAbsent(successor, leaver));
    return all;
  }

  /** The names of those among these voters that are still members. */
  public Set<String> admittedNames(List<Voter> among) {
    Set<String> admitted = names(among);
    admitted.removeIf(name -> !admits(name));
    return admitted;
  }

  /** Whether a monitor is a member for which no vote is waiting. */
  public boolean leavesWithoutVote(String name) {
    Set<String> admitted = admittedNames(voters);
    return admits(name)
        && !admitted.contains(name)
        && !replacing.containsKey(name)
        && admitted.size() >= VOTERS_MAX;
  }

  public Membership dismiss(String name) {
    requireMember(name);
    Set<String> voting = admittedNames(voters);
    if (voting.contains(name) && voting.size() == 1) {
      throw new RefusedException(name + " is the only monitor that votes");
    }
    if (voting.contains(name) && voting.size() == VOTERS_FOR_THREE_DISKS) {
      throw new RefusedException(
          "with three voters a report would be on only two disks; wait until a fifth has its vote,"
              + " add one, or replace "
              + name);
    }
    return without(Set.of(name));
  }

  /** Refuses to take a running voter's vote away if most of the other voters are silent. */
  public void requireMajorityWithout(String name, Set<String> running) {
    Set<String> silent = admittedNames(voters);
    silent.remove(name);
    int others = silent.size();
    silent.removeAll(running);
    if (running.contains(name) && others > 0 && others - silent.size() <= others / 2) {
      throw new RefusedException(
          "without %s there would be no majority; first start, remove or replace %s"
              .formatted(name, String.join(", ", silent)));
    }
  }

  /** Takes note of a configuration. A monitor whose replacement now votes instead is dismissed. */
  public Membership withVoters(List<Voter> current) {
    Set<String> voting = names(current);
    return new Membership(members, replacing, current, leaving)
        .without(
            replacing.entrySet().stream()
                .filter(pair -> voting.contains(pair.getKey()) && !voting.contains(pair.getValue()))
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet()));
  }

  public Membership without(Set<String> names) {
    Map<String, String> next = new TreeMap<>(replacing);
    next.keySet().removeAll(names);
    next.values().removeAll(names);
    Map<String, String> leavers = new TreeMap<>(leaving);
    leavers.keySet().removeAll(names);
    return new Membership(
        members.stream().filter(member -> !names.contains(member.name())).toList(),
        next,
        voters,
        leavers);
  }

  /** The voters that there should be, given the present ones and the instances that ask to join. */
  public List<Voter> target(List<Voter> current, List<Voter> candidates) {
    Map<String, Voter> byName = new TreeMap<>();
    current.forEach(voter -> byName.put(voter.name(), voter));
    byName.keySet().removeIf(name -> !admits(name));
    for (Voter voter : candidates) {
      String name = voter.name();
      if (admits(name)
          && (byName.containsKey(name)
              || replacing.containsKey(name)
              || byName.size() < VOTERS_MAX)) {
        byName.put(name, voter);
      }
    }
    replacing.forEach(
        (replacement, replaced) -> {
          if (byName.containsKey(replacement)) {
            byName.remove(replaced);
          }
        });
    return List.copyOf(byName.values());
  }

  public static Set<String> names(List<Voter> voters) {
    return voters.stream().map(Voter::name).collect(Collectors.toCollection(TreeSet::new));
  }

  private void requireMember(String name) {
    if (!admits(name)) {
      throw new RefusedException(
          name
              + " is not one of the cluster's monitors, which are "
              + members.stream().map(Member::name).collect(Collectors.joining(", ")));
    }
  }
}

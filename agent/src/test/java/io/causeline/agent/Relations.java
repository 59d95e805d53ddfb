package io.causeline.agent;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * All that a verdict can depend on, for the events of {@code ChainsApp}: who had each, which causes
 * which, and each least set of parties through which one comes before another.
 */
final class Relations {
  /** A strand of a thread's, which no {@code through} passes unless it has one of the events. */
  private static final String THREAD = "thread ";

  private static final Set<String> CLOSED = Set.of(THREAD);

  private final Map<Long, Entry> byId = new HashMap<>();
  private final Map<Long, String> events = new HashMap<>();
  private final Map<Long, String> parties = new HashMap<>();
  private int requests;

  Relations(Records records) {
    Map<String, Integer> repeats = new HashMap<>();
    for (Entry entry : records.all().stream().sorted(Comparator.comparing(Entry::id)).toList()) {
      byId.put(entry.id(), entry);
      parties.put(entry.id(), partyOf(entry));
      // Other runs give a sink its notes in another order.
      if (entry.message().equals("Note") && !entry.actorId().endsWith("sink")) {
        String verb = entry.kind().event() + " ";
        String event = Records.idOf(entry) + " " + verb + nameOf(partyOf(entry.id()));
        events.put(entry.id(), event + " #" + repeats.merge(event, 1, Integer::sum));
      }
    }
  }

  /** By each program's seed. A program with a task of over a second is left out. */
  Map<String, Set<String>> byProgram() {
    Map<String, Set<String>> all = new TreeMap<>();
    Set<String> slow = new HashSet<>();
    Map<String, Long> firsts = new HashMap<>();
    events.forEach((id, event) -> firsts.merge(seedOf(event), id, Math::min));
    events.forEach(
        (id, event) -> {
          String seed = seedOf(event);
          Set<String> facts = all.computeIfAbsent(seed, unused -> new TreeSet<>());
          facts.add(event);
          causesOf(id).forEach(cause -> facts.add(cause + " causes " + event));
          waysTo(id, firsts.getOrDefault(seed, id))
              .forEach(
                  (from, ways) -> {
                    Entry at = byId.get(from);
                    if (at == null) {
                      facts.add(event + " has an unknown past");
                    } else if (at.kind() == RecordKind.OVERRUN) {
                      slow.add(seed);
                    } else if (from != (long) id && events.containsKey(from)) {
                      facts.add(events.get(from) + " is before " + event + between(ways, from, id));
                    }
                  });
        });
    all.keySet().removeAll(slow);
    return all;
  }

  private static String seedOf(String event) {
    return event.substring(0, event.indexOf('/'));
  }

  /** An actor, a request with all its continuations, or one strand of a thread's. */
  private String partyOf(Entry entry) {
    if (entry.role().nature() != Role.Nature.THREAD) {
      return entry.actorId();
    } else if (Positions.markOf(entry) == Mark.READ) {
      return "request " + ++requests;
    }
    boolean begins = entry.kind() == RecordKind.STRAND;
    String earlier = parties.getOrDefault(begins ? entry.cause() : entry.previous(), "");
    return earlier.startsWith("request ") || (!begins && !earlier.isEmpty())
        ? earlier
        : THREAD + entry.id();
  }

  private String partyOf(long record) {
    return parties.getOrDefault(record, "");
  }

  private static String nameOf(String party) {
    return party.startsWith(THREAD) ? THREAD : party;
  }

  /** For each earlier record, the least sets of parties that a path from it must pass. */
  private Map<Long, Set<Set<String>>> waysTo(long last, long first) {
    TreeMap<Long, Set<Set<String>>> ways = new TreeMap<>(Comparator.reverseOrder());
    ways.put(last, Set.of(Set.of()));
    for (Long id = last; id != null && id > first; id = ways.higherKey(id)) {
      Entry at = byId.get(id);
      for (long earlier : at == null ? List.<Long>of() : List.of(at.previous(), at.cause())) {
        if (earlier != Stamp.NONE) {
          Set<Set<String>> all = new HashSet<>(ways.getOrDefault(earlier, Set.of()));
          for (Set<String> way : ways.getOrDefault(id, Set.of())) {
            Set<String> longer = new HashSet<>(way);
            longer.add(partyOf(id));
            longer.remove(partyOf(last));
            // Only one more thread's strand can be that of an event.
            boolean isClosed = longer.stream().filter(it -> it.startsWith(THREAD)).count() > 1;
            all.add(isClosed || way.equals(CLOSED) ? CLOSED : longer);
          }
          ways.put(earlier, least(all));
        }
      }
    }
    return ways;
  }

  /** The two events' own parties are always passed, and other threads' strands never. */
  private String between(Set<Set<String>> ways, long from, long to) {
    Set<Set<String>> open = new HashSet<>();
    for (Set<String> way : ways) {
      Set<String> others = new TreeSet<>(way);
      others.removeAll(List.of(partyOf(from), partyOf(to)));
      if (others.stream().noneMatch(party -> party.startsWith(THREAD))) {
        open.add(others);
      }
    }
    return " through " + least(open).stream().map(Object::toString).sorted().toList();
  }

  private static Set<Set<String>> least(Set<Set<String>> sets) {
    return sets.stream()
        .filter(set -> sets.stream().noneMatch(it -> it.size() < set.size() && set.containsAll(it)))
        .collect(Collectors.toSet());
  }

  private Set<String> causesOf(long last) {
    Set<String> causes = new HashSet<>();
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(last));
    while (!next.isEmpty()) {
      Entry at = byId.get(next.pop());
      if (at == null || !seen.add(at.id())) {
        continue;
      }
      if (at.kind() != RecordKind.WAIT || at.id() == last) {
        Entry cause = byId.get(at.cause());
        // A send causes only its own receive.
        if (cause != null
            && events.containsKey(cause.id())
            && cause.kind() != RecordKind.WAIT
            && (at.causeIndex() == 0 || cause.kind().event() != EventKind.SEND)) {
          causes.add(events.get(cause.id()));
        }
        next.add(at.cause());
      }
      if (at.kind() == RecordKind.JOIN || at.kind() == RecordKind.WAIT) {
        Entry previous = byId.get(at.previous());
        if (previous != null
            && previous.kind() == RecordKind.JOIN
            && events.containsKey(previous.id())) {
          causes.add(events.get(previous.id()));
        }
        next.add(at.previous());
      }
    }
    return causes;
  }
}

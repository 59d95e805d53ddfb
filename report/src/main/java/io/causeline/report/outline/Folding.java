package io.causeline.report.outline;

import io.causeline.report.Event;
import io.causeline.report.Link;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts each event of a chain into one row, once the shown ones are chosen. */
final class Folding {
  private static final int ACTORS_NAMED = 3;

  /** A row that is being made. */
  private static final class Group {
    /** The event that gives the row its place. */
    final int first;

    final @Nullable String inCommon;
    final List<Integer> events = new ArrayList<>();

    Group(int first, @Nullable String inCommon) {
      this.first = first;
      this.inCommon = inCommon;
    }
  }

  private final ChainGraph chain;
  private final Marks marks;
  private final BitSet hops;
  private final BitSet shown;
  private final List<Group> groups = new ArrayList<>();
  private final @Nullable Group[] groupOf;

  /** The hops that are not shown go into lines. All other events join a neighbour's row. */
  Folding(
      ChainGraph chain,
      Marks marks,
      BitSet hops,
      BitSet chosen,
      Map<Integer, Asides.Aside> asides) {
    this.chain = chain;
    this.marks = marks;
    this.hops = hops;
    shown = (BitSet) chosen.clone();
    groupOf = new Group[chain.size()];
    placeHops(asides);
    placeOthers();
    for (Group group : groups) {
      // A line for one hop would save no row.
      if (group.inCommon == null && group.events.stream().filter(hops::get).count() <= 1) {
        shown.set(group.first);
      }
    }
    groups.sort(Comparator.comparing(group -> group.first));
  }

  static Folding ofNothing(ChainGraph chain, Marks marks) {
    BitSet all = new BitSet();
    all.set(0, chain.size());
    return new Folding(chain, marks, all, all, Map.of());
  }

  private void placeHops(Map<Integer, Asides.Aside> asides) {
    Map<Asides.Aside, Group> ofAsides = new HashMap<>();
    Group line = null;
    for (int place = 0; place < chain.size(); place++) {
      Asides.Aside aside = asides.get(place);
      if (shown.get(place)) {
        put(place, begin(place, null));
        line = null;
      } else if (aside != null) {
        int first = place;
        put(place, ofAsides.computeIfAbsent(aside, it -> begin(first, it.inCommon())));
      } else if (hops.get(place)) {
        line = line == null ? begin(place, null) : line;
        put(place, line);
      }
    }
  }

  /** A receive joins its send, and any other the latest row that it follows or the first after. */
  private void placeOthers() {
    Comparator<Group> byPlace = Comparator.comparing(group -> group.first);
    for (int place = 0; place < chain.size(); place++) {
      int send = chain.before(place, Link.Kind.MESSAGE);
      boolean ofHop = send != ChainGraph.NONE && hops.get(send);
      join(place, ofHop ? new int[] {send} : chain.before(place), byPlace);
    }
    for (int place = chain.size() - 1; place >= 0; place--) {
      join(place, chain.after(place), byPlace.reversed());
    }
    Group alone = null;
    for (int place = 0; place < chain.size(); place++) {
      if (groupOf[place] == null) {
        alone = alone == null ? begin(place, "of callbacks that lead to no other row") : alone;
        put(place, alone);
      }
    }
  }

  private void join(int place, int[] neighbours, Comparator<Group> nearer) {
    if (groupOf[place] == null) {
      IntStream.of(neighbours)
          .mapToObj(neighbour -> groupOf[neighbour])
          .filter(Objects::nonNull)
          .max(nearer)
          .ifPresent(group -> put(place, group));
    }
  }

  private Group begin(int first, @Nullable String inCommon) {
    Group group = new Group(first, inCommon);
    groups.add(group);
    return group;
  }

  private void put(int place, Group group) {
    groupOf[place] = group;
    group.events.add(place);
  }

  int rowCount() {
    return groups.size();
  }

  Outline outline() {
    return new Outline(
        groups.stream().map(this::rowOf).toList(),
        Paths.between(chain, shown),
        List.copyOf(marks.why));
  }

  private Outline.Row rowOf(Group group) {
    List<String> folded =
        group.events.stream()
            .filter(place -> !shown.get(place))
            .sorted()
            .map(place -> chain.get(place).id())
            .toList();
    if (shown.get(group.first)) {
      return marks.rowOf(group.first, folded);
    }
    String inCommon = group.inCommon == null ? "in " + actorsOf(group) : group.inCommon;
    String count = folded.size() + (folded.size() == 1 ? " event " : " events ");
    return new Outline.Row(null, List.of(), null, count + inCommon, folded);
  }

  private String actorsOf(Group line) {
    List<String> actors =
        line.events.stream().filter(hops::get).map(chain::get).map(Event::who).distinct().toList();
    int more = actors.size() - ACTORS_NAMED;
    return String.join(", ", actors.subList(0, Math.min(actors.size(), ACTORS_NAMED)))
        + (more > 0 ? " and " + more + " more" : "");
  }
}

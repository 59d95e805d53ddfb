package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The gap for what is not checked in time. Nobody writes it: it follows from how far each partition
 * has come, and from the time. So the ledger stores it with whatever entry comes next, and while
 * none does, any monitor can show it. See journal/decisions/the-overdue-gap.md.
 *
 * @param reaches by serial, how long after its trigger a rule's violation can be settled
 * @param parts those that are open; rules reach back by different times
 * @param position where the last of them lies in the feed, or lay before it was changed
 * @param incident that of the latest parts; empty before the first, and after a silence
 * @param closedAt when those closed; 0 before the first
 * @param outageEnd if an outage has opened them, its end, or {@code Long.MAX_VALUE} until that is
 *     known; else 0. A further outage does not move it
 */
public record Overdue(
    Map<Integer, Long> reaches,
    List<Gap> parts,
    long position,
    String incident,
    long closedAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long outageEnd) {
  public static final Overdue NONE = new Overdue(Map.of(), List.of(), 0, "", 0, 0);

  /** The age of {@code checkedThrough} at which the gap opens. */
  public static final long OPENS_MICROS = 8_500_000;

  /** At this age it is shown though no entry has stored it. The rest of the 10 s is for reading. */
  public static final long SHOWN_MICROS = 8_900_000;

  /** It closes below this age. Until then readers are told a time that is no older. */
  public static final long CLOSES_MICROS = 8_000_000;

  /** It takes in the partitions that are this late, so that it need not widen for each. */
  private static final long NAMED_MICROS = 5_000_000;

  /**
   * A part takes in no partition that could do with a start this much later, since readers have
   * long taken the time between for healthy.
   */
  private static final long TAKEN_IN_MICROS = 10_000_000;

  /** A lag that hovers opens the gap again and again. */
  private static final long ONE_INCIDENT_MICROS = 60_000_000;

  /** A partition that waits for a node stands no further than this from the node's last word. */
  private static final long WAITS_WITHIN_MICROS = 2_000_000;

  private static final String BEHIND = "checking fell over 8 s behind, so reports may come late";

  @JsonIgnore
  public boolean isOpen() {
    return !parts.isEmpty();
  }

  /** The same, as opened by an outage with this end, or by none if that is 0. */
  public Overdue afterOutage(long end) {
    return new Overdue(reaches, parts, position, incident, closedAt, end);
  }

  /**
   * The parts that must be stated, or stated wider, to cover all that is late.
   *
   * @param checked by partition
   */
  public List<Gap> partsToState(View view, List<Long> checked, long now) {
    return partsToAdd(view, checked, now, NAMED_MICROS);
  }

  /** The same ahead of the ledger. It shows no new part that the next entry may do without. */
  public List<Gap> partsToShow(View view, long now) {
    return partsToAdd(view, view.checkedThrough(), now, SHOWN_MICROS);
  }

  private List<Gap> partsToAdd(View view, List<Long> checked, long now, long newPartAfter) {
    List<Integer> late =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(partition -> now - checked.get(partition) >= NAMED_MICROS)
            .boxed()
            .toList();
    var starts = new OverdueStarts(view, reaches, checked);
    Map<String, List<Integer>> unnamed = new TreeMap<>();
    starts.byRule(late).keySet().forEach(rule -> unnamed.put(rule, late));
    parts.forEach(part -> strikeOff(part, unnamed));
    List<Gap> changed = new ArrayList<>();
    for (Gap part : parts) {
      long stated = Times.micros(part.from()) + Outage.MARGIN_MICROS;
      List<Integer> lacking =
          those(late, it -> part.rules().stream().anyMatch(rule -> has(unnamed, rule, it)));
      boolean takesThem = starts.of(part.rules(), lacking) - stated < TAKEN_IN_MICROS;
      List<Integer> own = those(late, it -> names(part, it) || (takesThem && lacking.contains(it)));
      long from = starts.of(part.rules(), own);
      // Late checking can open matches that are older than any that were known.
      if (takesThem || from < stated) {
        Gap wider = part.widenedBy(part(part.id(), part.rules(), from, part.reason(), own));
        changed.add(wider);
        strikeOff(wider, unnamed);
      }
    }
    unnamed.values().removeIf(it -> it.isEmpty() || now - starts.checked(it) < newPartAfter);
    changed.addAll(newParts(unnamed, starts, view, now));
    return changed;
  }

  /** Rules with the same start and the same partitions share a part. */
  private List<Gap> newParts(
      Map<String, List<Integer>> unnamed, OverdueStarts starts, View view, long now) {
    record Extent(long from, List<Integer> partitions) {}
    Map<Extent, List<String>> rules = new LinkedHashMap<>();
    unnamed.forEach(
        (rule, partitions) -> {
          var extent = new Extent(starts.of(List.of(rule), partitions), partitions);
          rules.computeIfAbsent(extent, none -> new ArrayList<>()).add(rule);
        });
    List<Extent> extents = new ArrayList<>(rules.keySet());
    extents.removeIf(it -> it.from == Long.MAX_VALUE);
    extents.sort(Comparator.comparingLong(Extent::from).reversed());
    List<Gap> added = new ArrayList<>();
    for (Extent it : extents) {
      Blame blame =
          isOpen()
              ? new Blame(incident, parts.get(0).reason())
              : blame(view, starts.checked(it.partitions), now);
      List<String> names = Objects.requireNonNull(rules.get(it));
      // The ledger may add parts that a monitor does not show, so a count would not name them.
      Object name = isOpen() ? names.get(0) + " " + starts.slowest(it.partitions) : added.size();
      String id = idOf(name, view);
      added.add(part(id, names, it.from, blame.reason, it.partitions).partOf(blame.incident));
    }
    return added;
  }

  private static void strikeOff(Gap part, Map<String, List<Integer>> unnamed) {
    for (String rule : part.rules()) {
      unnamed.computeIfPresent(rule, (any, all) -> those(all, it -> !names(part, it)));
    }
  }

  private static boolean has(Map<String, List<Integer>> byRule, String rule, int partition) {
    return byRule.getOrDefault(rule, List.of()).contains(partition);
  }

  private static boolean names(Gap part, int partition) {
    return part.keyRanges() == null || part.keyRanges().contains(partition);
  }

  private static List<Integer> those(List<Integer> partitions, Predicate<Integer> test) {
    return partitions.stream().filter(test).toList();
  }

  private record Blame(String incident, String reason) {}

  /**
   * The wait for a node and the silence that may follow are one incident. So are all the waits of a
   * fleet in which some node is always late.
   */
  private Blame blame(View view, long checked, long now) {
    return view.roster().stream()
        .filter(node -> node.unheardSince() != 0 && node.status() != NodeState.Status.GONE)
        .filter(node -> Math.abs(node.unheardSince() - checked) < WAITS_WITHIN_MICROS)
        .filter(node -> node.status() == NodeState.Status.SILENT || !goesOn(now))
        .min(Comparator.comparingLong(NodeState::unheardSince))
        .map(
            node ->
                new Blame(
                    Gap.idOfSilence(node.id(), node.unheardSince()),
                    "checking waited for " + node.name() + ", so reports may come late"))
        .orElse(new Blame(goesOn(now) ? incident : idOf(0, view), BEHIND));
  }

  private boolean goesOn(long now) {
    return now - closedAt < ONE_INCIDENT_MICROS && !incident.isEmpty();
  }

  /** It does not depend on the time, so a part is stored under the id with which it was shown. */
  private String idOf(Object part, View view) {
    return Codec.digest(
        ("overdue " + view.lineageId() + " " + closedAt + " " + part).getBytes(UTF_8));
  }

  private static Gap part(
      String id, List<String> rules, long from, String reason, List<Integer> partitions) {
    return new Gap(
            id,
            List.copyOf(rules),
            Times.instant(from - Outage.MARGIN_MICROS),
            null,
            reason,
            null,
            null,
            partitions.size() == Keys.PARTITIONS ? null : partitions,
            List.of())
        .causedBy(Cause.BEHIND);
  }
}

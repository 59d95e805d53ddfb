package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
 */
public record Overdue(
    Map<Integer, Long> reaches, List<Gap> parts, long position, String incident, long closedAt) {
  public static final Overdue NONE = new Overdue(Map.of(), List.of(), 0, "", 0);

  /** The age of {@code checkedThrough} at which the gap opens. */
  public static final long OPENS_MICROS = 8_500_000;

  /** At this age it is shown though no entry has stored it. The rest of the 10 s is for reading. */
  public static final long SHOWN_MICROS = 8_900_000;

  /** It closes below this age. Until then readers are told a time that is no older. */
  public static final long CLOSES_MICROS = 8_000_000;

  /** It takes in the partitions that are this late, so that it need not widen for each. */
  private static final long NAMED_MICROS = 5_000_000;

  /** A lag that hovers opens the gap again and again. */
  private static final long ONE_INCIDENT_MICROS = 60_000_000;

  /** A partition that waits for a node stands no further than this from the node's last word. */
  private static final long WAITS_WITHIN_MICROS = 2_000_000;

  private static final String BEHIND = "checking fell over 8 s behind, so reports may come late";

  @JsonIgnore
  public boolean isOpen() {
    return !parts.isEmpty();
  }

  /**
   * The parts that must be stated, or stated wider, to cover all that is late.
   *
   * @param checked by partition
   */
  public List<Gap> partsToState(View view, List<Long> checked, long now) {
    List<Integer> late =
        IntStream.range(0, Keys.PARTITIONS)
            .filter(partition -> now - checked.get(partition) >= NAMED_MICROS)
            .boxed()
            .toList();
    long earliest = Collections.min(checked);
    if (late.isEmpty()) {
      return List.of();
    }
    Map<String, Long> starts = startsByRule(view, earliest, late);
    long ranUntil = lastRunUntil(view);
    starts.values().removeIf(start -> start > ranUntil);
    List<Gap> changed = new ArrayList<>();
    for (Gap part : parts) {
      long from =
          part.rules().stream()
              .mapToLong(rule -> starts.getOrDefault(rule, now))
              .reduce(now, Math::min);
      part.rules().forEach(starts::remove);
      // Late checking can open matches that are older than any that were known.
      if (from - Outage.MARGIN_MICROS < Times.micros(part.from())
          || (part.keyRanges() != null && !part.keyRanges().containsAll(late))) {
        changed.add(part.widenedBy(part(part.id(), part.rules(), from, part.reason(), late)));
      }
    }
    Map<Long, List<String>> rulesByStart = new TreeMap<>(Comparator.reverseOrder());
    starts.forEach(
        (rule, from) -> rulesByStart.computeIfAbsent(from, none -> new ArrayList<>()).add(rule));
    Blame blame =
        isOpen() ? new Blame(incident, parts.get(0).reason()) : blame(view, earliest, now);
    int number = parts.size();
    for (Map.Entry<Long, List<String>> rules : rulesByStart.entrySet()) {
      String id = idOf(number++, view);
      changed.add(
          part(id, rules.getValue(), rules.getKey(), blame.reason, late).partOf(blame.incident));
    }
    return changed;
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
  private String idOf(int part, View view) {
    return Codec.digest(
        ("overdue " + view.lineageId() + " " + closedAt + " " + part).getBytes(UTF_8));
  }

  /** For each rule, its earliest trigger whose violation may have no report or gap yet. */
  private Map<String, Long> startsByRule(View view, long checked, List<Integer> partitions) {
    List<StoredRules> versions = new ArrayList<>(view.earlierRules());
    versions.add(view.rules());
    List<Integer> latest = view.rules().rules().stream().map(Installed::serial).toList();
    Map<String, Long> starts = new TreeMap<>();
    long endedAt = Long.MAX_VALUE;
    for (int at = versions.size() - 1; at >= 0 && endedAt > checked; at--) {
      long appliedAt = versions.get(at).appliedAt();
      for (Installed rule : versions.get(at).rules()) {
        Long reach = reaches.get(rule.serial());
        // Whatever an edit has kept of a rule is covered with the version before.
        long start = reach != null ? checked - reach : appliedAt > checked ? appliedAt : 0;
        // What is known of open matches is of the rule's latest form.
        if (latest.contains(rule.serial())) {
          start = Math.max(start, oldestOpenMatch(view, rule.name(), partitions));
        }
        if (rule.on()) {
          starts.merge(rule.name(), Math.max(start, rule.installedAt()), Math::min);
        }
      }
      endedAt = appliedAt;
    }
    return starts;
  }

  private static long oldestOpenMatch(View view, String rule, List<Integer> partitions) {
    return partitions.stream().mapToLong(it -> view.openSince().get(rule, it)).min().orElse(0);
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

  /** No trigger is later. */
  private static long lastRunUntil(View view) {
    return view.roster().stream()
        .mapToLong(node -> node.hasEnded() ? node.since() : Long.MAX_VALUE)
        .reduce(view.storage().forgottenNodes().lastEnd(), Math::max);
  }
}

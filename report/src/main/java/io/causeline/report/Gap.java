package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Triggers that were left unchecked: those of {@code rules} whose time is in {@code from..to}, and
 * which also fit each of {@code nodes}, {@code keys} and {@code keyRanges} that is present.
 *
 * @param to null while the gap is open
 * @param nodes names of the nodes on which the triggers happened
 * @param keys a trigger fits if its variables have all the values of any one entry
 * @param keyRanges the partitions that the triggers' keys hash to
 * @param suspects unchecked triggers that look like violations
 * @param incident the id of the gap that this one is a further part of, or its own
 * @param checkedLate the key ranges in which its time has since been checked with all records, each
 *     with the number of triggers that this second pass, too, left unchecked
 * @param beforeJoining whether it is only for triggers on a node that had not joined at their time
 * @param cause null in a gap that a release before 0.6.0 stored
 * @param wallClocksAheadMs as in a {@link Report}, at the gap's latest change
 */
public record Gap(
    String id,
    List<String> rules,
    Instant from,
    @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Instant to,
    String reason,
    @Nullable List<String> nodes,
    @Nullable List<Map<String, Object>> keys,
    @Nullable List<Integer> keyRanges,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Report> suspects,
    @Nullable String incident,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> checkedLate,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean beforeJoining,
    @Nullable Cause cause,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long wallClocksAheadMs) {

  /** How the id begins for a loss that a node declares, which is open for as long as it does so. */
  public static final String DECLARED_LOSS = "loss-";

  /** How it begins for a silence, which goes on with the node's id and its last watermark. */
  public static final String SILENCE = DECLARED_LOSS + "silence-";

  public Gap {
    suspects = suspects == null ? List.of() : suspects;
    checkedLate =
        checkedLate == null || checkedLate.isEmpty()
            ? Map.of()
            : Collections.unmodifiableMap(new TreeMap<>(checkedLate));
  }

  /** A gap that is no part of another. */
  public Gap(
      String id,
      List<String> rules,
      Instant from,
      @Nullable Instant to,
      String reason,
      @Nullable List<String> nodes,
      @Nullable List<Map<String, Object>> keys,
      @Nullable List<Integer> keyRanges,
      List<Report> suspects) {
    this(
        id, rules, from, to, reason, nodes, keys, keyRanges, suspects, null, Map.of(), false, null,
        0);
  }

  /** The reason of a gap whose cause is {@link Cause#UNKNOWN_CLASS}. */
  public static String reasonOfUnknown(List<String> names) {
    return "no JVM has had a class or an entity type named " + String.join(" or ", names);
  }

  public static String idOfSilence(int node, long since) {
    return SILENCE + node + "-" + since;
  }

  /** What all the parts of one {@link Incident} share. */
  public String incidentOrId() {
    return incident == null ? id : incident;
  }

  /**
   * Merges two statements of one gap. It only widens, except that an open gap may close. What a
   * statement says of late checking counts only if that statement spans the merged gap.
   */
  public Gap mergedWith(Gap later) {
    Gap merged = widenedBy(later);
    if (merged.checkedLate.isEmpty()) {
      return merged;
    }
    Map<Integer, Long> checked = new HashMap<>();
    if (spans(merged)
        && (keys == null || (merged.keys != null && merged.keys.size() == keys.size()))) {
      checked.putAll(checkedLate);
    }
    if (later.spans(merged)) {
      checked.putAll(later.checkedLate);
    } else {
      // A part of the gap has more triggers left than was said of all of it.
      checked
          .entrySet()
          .removeIf(it -> later.checkedLate.getOrDefault(it.getKey(), 0L) > it.getValue());
    }
    return merged.withCheckedLate(checked);
  }

  /** Whether it has all the time, rules and nodes of a gap that it was merged into. */
  private boolean spans(Gap merged) {
    return from.equals(merged.from)
        && Objects.equals(to, merged.to)
        && new HashSet<>(rules).containsAll(merged.rules)
        && (nodes == null || (merged.nodes != null && nodes.containsAll(merged.nodes)))
        && beforeJoining == merged.beforeJoining;
  }

  /** As {@link #mergedWith}, but it keeps all that either says of late checking. */
  public Gap widenedBy(Gap later) {
    Map<String, Report> allSuspects = new LinkedHashMap<>();
    suspects.forEach(suspect -> allSuspects.put(suspect.id(), suspect));
    later.suspects.forEach(suspect -> allSuspects.putIfAbsent(suspect.id(), suspect));
    Map<Integer, Long> allChecked = new HashMap<>(checkedLate);
    allChecked.putAll(later.checkedLate);
    return new Gap(
        id,
        Report.union(rules, later.rules),
        from.isBefore(later.from) ? from : later.from,
        to == null || (later.to != null && later.to.isAfter(to)) ? later.to : to,
        reason,
        widen(nodes, later.nodes),
        widen(keys, later.keys),
        widen(keyRanges, later.keyRanges),
        List.copyOf(allSuspects.values()),
        incident,
        allChecked,
        beforeJoining && later.beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  @JsonIgnore
  public boolean isOfDeclaredLoss() {
    return id.startsWith(DECLARED_LOSS);
  }

  /** Whether it said that reports may come late, and has closed with none that did. */
  @JsonIgnore
  public boolean isWithdrawn() {
    return cause == Cause.BEHIND && from.equals(to);
  }

  /** Whether records of its time may be missing. Other gaps only leave triggers unchecked. */
  @JsonIgnore
  public boolean isOfMissingRecords() {
    boolean isOutage = cause == Cause.OUTAGE || cause == Cause.RECOVERY;
    boolean isOfNode =
        cause == Cause.RAN_UNHEARD || cause == Cause.NODE_KILLED || cause == Cause.UNCLEAN_EXIT;
    return isOfDeclaredLoss()
        || (isOutage && incidentOrId().equals(id))
        || (isOfNode && nodes != null);
  }

  public Gap withSuspects(List<Report> remaining) {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        remaining,
        incident,
        checkedLate,
        beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  public Gap withKeys(@Nullable List<Map<String, Object>> others) {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        others,
        keyRanges,
        suspects,
        incident,
        checkedLate,
        beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  public Gap withRules(List<String> others) {
    return new Gap(
        id,
        others,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        incident,
        checkedLate,
        beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  public Gap startingAt(Instant start) {
    return spanning(start, to);
  }

  public Gap endingAt(@Nullable Instant end) {
    return spanning(from, end);
  }

  private Gap spanning(Instant start, @Nullable Instant end) {
    return new Gap(
        id,
        rules,
        start,
        end,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        incident,
        checkedLate,
        beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  public Gap checkedLateIn(int keyRange, long stillUnchecked) {
    return withCheckedLate(Map.of(keyRange, stillUnchecked));
  }

  public Gap withCheckedLate(Map<Integer, Long> checked) {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        incident,
        checked,
        beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  public Gap partOf(String other) {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        other,
        checkedLate,
        beforeJoining,
        cause,
        wallClocksAheadMs);
  }

  public Gap causedBy(@Nullable Cause why) {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        incident,
        checkedLate,
        beforeJoining,
        why,
        wallClocksAheadMs);
  }

  public Gap withWallClocksAhead(long millis) {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        incident,
        checkedLate,
        beforeJoining,
        cause,
        millis);
  }

  public Gap onlyBeforeJoining() {
    return new Gap(
        id,
        rules,
        from,
        to,
        reason,
        nodes,
        keys,
        keyRanges,
        suspects,
        incident,
        checkedLate,
        true,
        cause,
        wallClocksAheadMs);
  }

  private static <T> @Nullable List<T> widen(@Nullable List<T> first, @Nullable List<T> second) {
    return first == null || second == null ? null : Report.union(first, second);
  }
}

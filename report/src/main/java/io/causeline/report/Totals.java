package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one partition has counted in all. Its owner states totals and not additions, so a replay, a
 * second owner or a late pass replaces what was said before, and nothing counts twice.
 *
 * @param through microseconds of cluster time
 * @param shares an owner leaves out the rules whose share it has stated already
 * @param lostMatches whether the matches that were open before these shares began have been lost
 */
public record Totals(
    long through,
    List<Share> shares,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lostMatches) {
  public static final Totals NONE = new Totals(0, List.of());

  public Totals(long through, List<Share> shares) {
    this(through, shares, false);
  }

  /**
   * One rule's numbers, as in {@link RuleCounts}.
   *
   * @param installedAt when the rule's counts began
   * @param since when the partition's state began. If that is lost, the next share adds to this one
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Share(
      String rule,
      long installedAt,
      long since,
      long triggers,
      long held,
      long violated,
      long unchecked,
      long assumed,
      long suspected) {
    private boolean outlasts(Share later) {
      return installedAt == later.installedAt && since < later.since;
    }

    private Share withOpenUnchecked() {
      long all = unchecked + counts().open();
      return all == unchecked
          ? this
          : new Share(rule, installedAt, since, triggers, held, violated, all, assumed, suspected);
    }

    private RuleCounts counts() {
      return new RuleCounts(
          triggers, held, violated, unchecked, List.of(), List.of(), assumed, suspected);
    }
  }

  /** These totals after a further statement, which is ignored if it is of an earlier time. */
  public Totals then(Totals stated) {
    if (stated.through < through) {
      return this;
    }
    Map<String, Share> first = new HashMap<>();
    stated.shares.forEach(share -> first.putIfAbsent(share.rule, share));
    List<Share> all = new ArrayList<>(shares);
    all.removeIf(old -> first.containsKey(old.rule) && !old.outlasts(first.get(old.rule)));
    if (stated.lostMatches) {
      all.replaceAll(old -> first.containsKey(old.rule) ? old.withOpenUnchecked() : old);
    }
    all.addAll(stated.shares);
    return new Totals(stated.through, all);
  }

  /** By rule, what these totals have beyond earlier ones. A number may be negative. */
  public Map<String, RuleCounts> beyond(Totals earlier) {
    Map<String, RuleCounts> change = new HashMap<>();
    // Most shares are the very same objects, which cancel out.
    Set<Share> replaced = Collections.newSetFromMap(new IdentityHashMap<>());
    replaced.addAll(earlier.shares);
    for (Share share : shares) {
      if (!replaced.remove(share)) {
        change.merge(share.rule, share.counts(), RuleCounts::plus);
      }
    }
    replaced.forEach(share -> change.merge(share.rule, share.counts().negated(), RuleCounts::plus));
    change.values().removeIf(RuleCounts.NONE::equals);
    return change;
  }
}

package io.causeline.engine.loss;

import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.StepLog;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.wire.Notice;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The gaps for triggers that no monitor could have seen. Every monitor works out the same ones,
 * with the same ids, and each that acts for some partition says them.
 */
public final class FleetGaps {
  private static final long SECOND = 1_000_000;
  private static final int REMEMBERED_MAX = 20_000;
  private static final int REASONS_MAX = 4096;

  private final StepLog log;
  private final Coverage coverage;
  private final Map<String, Gap> unsaid = new LinkedHashMap<>();
  private final Map<String, Gap> latest = new LinkedHashMap<>();
  private final DeclaredLosses declared;
  private final TreeMap<Long, String> reasons = new TreeMap<>();
  private final Map<Integer, Long> blindThrough = new HashMap<>();
  private List<String> rules = List.of();
  private Map<Integer, NewRules> bySince = Map.of();
  private long newestRuleAt;

  /** The rules that one version of the plan brought. */
  public record NewRules(long installedAt, List<String> names) {}

  public FleetGaps(StepLog log, Coverage coverage) {
    this.log = log;
    this.coverage = coverage;
    declared = new DeclaredLosses(coverage);
  }

  /** A gap that keeps growing is stated a little ahead, so that it changes once a second. */
  public static long roundUp(long time) {
    return (time / SECOND + 1) * SECOND;
  }

  public void rules(Map<Integer, NewRules> installed) {
    bySince = new TreeMap<>(installed);
    rules = bySince.values().stream().flatMap(group -> group.names().stream()).toList();
    newestRuleAt = bySince.values().stream().mapToLong(NewRules::installedAt).max().orElse(0);
    // A gap that is still open concerns the new rules too.
    for (Gap gap : List.copyOf(latest.values())) {
      if (gap.to() == null) {
        put(
            new Gap(
                gap.id(),
                rules,
                gap.from(),
                null,
                gap.reason(),
                gap.nodes(),
                null,
                null,
                List.of()));
      }
    }
  }

  /** The last time at which some node may have run a plan from before this version. */
  public long blindThrough(int since) {
    return blindThrough.getOrDefault(since, 0L);
  }

  public void loss(NodeLog node, Notice.Loss loss) {
    long from = Math.max(1, loss.from());
    long to = Math.max(from, loss.to());
    if (loss.scope() == Notice.Scope.STEPS) {
      coverage.loseLinks(from, to);
      return;
    }
    coverage.loseEvents(from, to);
    boolean peer = loss.scope() == Notice.Scope.PEER;
    String reason = peer ? loss.reason() : node.name + ": " + loss.reason();
    noteReason(from, reason);
    declared.add(reason, peer ? null : List.of(node.name), from, to);
  }

  /** Opens and closes the gaps of the losses that nodes have declared. */
  public void stateLosses() {
    declared.state(
        (id, from, to, reason, nodes) -> state(id, rules, from, to, reason, nodes),
        !rules.isEmpty());
    // The ledger keeps all else of a gap as it was.
    Instant end = Times.instant(coverage.complete());
    for (String id : declared.takeAbandoned()) {
      unsaid.merge(
          id,
          new Gap(id, List.of(), end, end, "", List.of(), null, null, List.of()),
          Gap::mergedWith);
    }
  }

  /** Takes the ids of the declared losses' gaps that the ledger has as open. */
  public void stored(Set<String> openLosses) {
    declared.stored(openLosses);
  }

  /** {@code to} is {@code Long.MAX_VALUE} for a silence that stays open. */
  void silence(NodeLog node, long from, long announced, long to) {
    String id = Ids.of("silence", node.id, announced != 0 ? announced : from);
    noteReason(from, node.name + " fell silent");
    state(id, rules, from, Math.max(from, to), node.name + " fell silent", List.of(node.name));
  }

  /** Flags the time that each node took to start capturing for new rules. */
  public void noteBlindTime() {
    bySince.forEach(
        (since, group) -> {
          List<String> prompt = new ArrayList<>();
          long promptThrough = 0;
          for (NodeLog node : log.nodes()) {
            long through = 0;
            for (long used : node.planUsedThrough.headMap(since).values()) {
              through = Math.max(through, used);
            }
            blindThrough.merge(since, through, Math::max);
            if (through > group.installedAt() + SECOND) {
              boolean still = node.planUsedThrough.lastKey() < since && !node.exited;
              state(
                  Ids.of("blind", since, node.id),
                  group.names(),
                  group.installedAt(),
                  still ? roundUp(through) : through,
                  node.name + " did not yet run this version of the rule",
                  List.of(node.name));
            } else if (through >= group.installedAt()) {
              prompt.add(node.name);
              promptThrough = Math.max(promptThrough, through);
            }
          }
          if (!prompt.isEmpty()) {
            state(
                Ids.of("blind", since),
                group.names(),
                group.installedAt(),
                promptThrough,
                "the rule was being installed or switched on",
                prompt);
          }
        });
  }

  private void state(
      String id,
      List<String> names,
      long from,
      long to,
      String reason,
      @Nullable List<String> nodes) {
    Gap known = latest.get(id);
    long skew = coverage.clocks.skewSince(from);
    // The skew changes from batch to batch, which alone is no reason to state the gap again.
    Instant end = to == Long.MAX_VALUE ? null : Times.instant(to);
    boolean covered =
        known != null
            && (to < newestRuleAt || known.rules().containsAll(names))
            && !known.from().isAfter(Times.instant(from))
            && (nodes == null || (known.nodes() != null && known.nodes().containsAll(nodes)))
            && (end == null || (known.to() != null && !known.to().isBefore(end)));
    if (!covered && !names.isEmpty()) {
      put(
          new Gap(
              id,
              names,
              Times.instant(from - skew),
              end == null ? null : Times.instant(to + skew),
              reason,
              nodes,
              null,
              null,
              List.of()));
    }
  }

  private void put(Gap gap) {
    unsaid.put(gap.id(), latest.merge(gap.id(), gap, Gap::mergedWith));
    if (latest.size() > REMEMBERED_MAX) {
      latest.remove(latest.keySet().iterator().next());
    }
  }

  /** Notes why events from this time on are missing. */
  public void noteReason(long from, String reason) {
    reasons.put(from, reason);
    if (reasons.size() > REASONS_MAX) {
      reasons.pollFirstEntry();
    }
  }

  /** Why events are missing, by the latest loss that began by this time. */
  public @Nullable String latestReason(long clock) {
    Map.Entry<Long, String> latestLoss = reasons.floorEntry(clock);
    return latestLoss == null ? null : latestLoss.getValue();
  }

  public List<Gap> take() {
    List<Gap> gaps = List.copyOf(unsaid.values());
    // A declared loss may turn out to have ended already, so its open gap stands for no trigger.
    gaps.stream()
        .filter(gap -> gap.to() != null || !gap.isOfDeclaredLoss())
        .forEach(coverage.nodeGaps::add);
    unsaid.clear();
    return gaps;
  }

  /**
   * For a monitor that acts for nothing: those that act have said what ended by this time. Records
   * that only this one still lacks are stated afresh in the next round.
   */
  public void forgetBefore(long checkedThrough) {
    Instant limit = Times.instant(checkedThrough - 60 * SECOND);
    for (Gap gap : List.copyOf(unsaid.values())) {
      if (gap.to() != null && gap.to().isBefore(limit)) {
        unsaid.remove(gap.id());
        latest.remove(gap.id());
      }
    }
  }
}

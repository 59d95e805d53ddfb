package io.causeline.engine.judge;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.order.Through;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the matches that would have counted but for a clause's {@code through}. */
final class Detours {
  /** Each can cost a search. */
  private static final int MATCHES_TRIED = 3;

  private final Key key;
  private final Orders orders;
  private final Trial trial;
  private final Check check;

  Detours(Key key, Orders orders, Trial trial) {
    this.key = key;
    this.orders = orders;
    this.trial = trial;
    check = trial.check;
  }

  /** Gives the chain a path for each. Returns their cells, with what refuses them. */
  Map<Integer, Through> addTo(ChainBuilder chain, Set<Integer> matches, long settledAt) {
    if (!check.clause.needsMatch() || check.clause.through().isEmpty()) {
      return Map.of();
    }
    long from = (check.relation.backward() ? trial.from : trial.clock) - trial.skew;
    List<Integer> nearest =
        matches.stream()
            .filter(cell -> key.row.clock(cell) >= from)
            .filter(cell -> key.row.clock(cell) <= settledAt + trial.skew)
            .sorted(Comparator.comparing(cell -> Math.abs(key.row.clock(cell) - trial.clock)))
            .limit(MATCHES_TRIED)
            .toList();
    Map<Integer, Through> refusing = new HashMap<>();
    for (int match : nearest) {
      int earlier = check.relation.backward() ? match : trial.cell;
      int later = check.relation.backward() ? trial.cell : match;
      Through through = throughOf(match);
      if (through != null
          && related(earlier, later, through) == Answer.NO
          && related(earlier, later, null) == Answer.YES) {
        refusing.put(match, through);
        if (check.relation.causal()) {
          chain.addCausalPath(orders.walkCauses(earlier, later, null).path());
        } else if (!chain.leads(key.row.id(earlier), key.row.id(later))) {
          chain.addPath(orders.search(earlier, later, null).path());
        }
      }
    }
    return refusing;
  }

  private Answer related(int earlier, int later, @Nullable Through through) {
    return check.relation.causal()
        ? orders.causes(trial, earlier, later, through)
        : orders.before(trial, earlier, later, through);
  }

  /** Null if the match's own values allow several sets of actors. */
  private @Nullable Through throughOf(int match) {
    Set<Through> all = new HashSet<>();
    key.forEachMatch(
        match,
        check.target,
        trial.bindings,
        (fits, values) -> all.add(Through.of(check.clause.through(), values)));
    return all.size() == 1 ? all.iterator().next() : null;
  }
}

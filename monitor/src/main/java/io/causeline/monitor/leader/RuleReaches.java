package io.causeline.monitor.leader;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells the ledger, which compiles no rule, how far back the overdue gap must reach for each. */
public final class RuleReaches {
  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);

  public RuleReaches(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. */
  public void tell(View view, RuleEdition rules) {
    if (!write.isDone() || rules.version() != view.rules().version()) {
      return;
    }
    Map<Integer, Long> unknown = new HashMap<>();
    for (InstalledRule rule : rules.rules()) {
      if (!view.overdue().reaches().containsKey(rule.serial())) {
        unknown.put(rule.serial(), rule.rule().reachMicros());
      }
    }
    if (!unknown.isEmpty()) {
      write = ledger.noteReaches(unknown);
    }
  }
}

package io.causeline.ledger.migration;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.NamedSet;
import io.causeline.ledger.StoredRules;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Rules that release 0.1.0 stored name no clauses. An edit could not tell which it keeps, nor a
 * switch when they begin again.
 */
public final class OldRules {
  private OldRules() {}

  /** {@code compile} gives nothing for rules that do not compile, and so are not being checked. */
  public static CompletableFuture<Void> nameClauses(
      Ledger ledger, Function<StoredRules, Optional<List<StoredRules.Definition>>> compile) {
    StoredRules stored = ledger.view().rules();
    return Optional.of(stored)
        .filter(all -> all.rules().stream().anyMatch(rule -> rule.clauses().isEmpty()))
        .flatMap(compile)
        .map(rules -> ledger.nameClauses(stored.textOf(NamedSet.DEFAULT), rules))
        .orElse(CompletableFuture.completedFuture(null));
  }
}

package io.causeline.monitor.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Flags the triggers on both sides of an outage that may have raced with a JVM which ran only in
 * it. The ledger flags the outage itself, but does not know the rules' windows.
 */
public final class UnheardRaces {
  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private List<Outage> flagged = List.of();

  public UnheardRaces(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. */
  public void flag(View view, RuleEdition rules) {
    boolean due = !flagged.equals(view.storage().outages()) || write.isCompletedExceptionally();
    if (due && rules.version() == view.rules().version()) {
      flagged = view.storage().outages();
      List<Gap> gaps = gaps(view, rules);
      write = gaps.isEmpty() ? CompletableFuture.completedFuture(null) : ledger.flag(gaps, 0);
    }
  }

  /** Each leader states them anew, which changes nothing, unless retention has deleted them. */
  static List<Gap> gaps(View view, RuleEdition rules) {
    List<Gap> gaps = new ArrayList<>();
    for (Outage outage : view.storage().outages()) {
      for (InstalledRule rule : rules.rules()) {
        long reach = reachOfRaces(rule, outage);
        long to = outage.to() + (reach == Clause.FOREVER ? 0 : reach);
        if (reach >= 0 && to > view.storage().deletedThrough()) {
          String name = rule.rule().name();
          long from = reach == Clause.FOREVER ? openSince(name, view) : outage.from() - reach;
          gaps.add(
              new Gap(
                  "unheard-" + outage.from() + "-" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8)),
                  List.of(name),
                  Times.instant(Math.max(rule.installedAt(), Math.min(from, outage.from()))),
                  Times.instant(to),
                  "a JVM that ran unheard while the monitors were down may have raced with these",
                  null,
                  null,
                  null,
                  List.of()));
        }
      }
    }
    return gaps;
  }

  /** Of the clauses that were there by the outage's end; -1 if none is about concurrency. */
  private static long reachOfRaces(InstalledRule rule, Outage outage) {
    List<Clause> clauses = rule.rule().clauses();
    return IntStream.range(0, clauses.size())
        .filter(at -> clauses.get(at).relation() == Relation.CONCURRENT_WITH)
        .filter(at -> rule.clauses().get(at).installedAt() <= outage.to())
        .mapToLong(at -> clauses.get(at).reachMicros())
        .max()
        .orElse(-1);
  }

  private static long openSince(String rule, View view) {
    return IntStream.range(0, Keys.PARTITIONS)
        .mapToLong(partition -> view.openSince().get(rule, partition))
        .min()
        .orElse(0);
  }
}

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
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Flags the triggers on both sides of an outage that a JVM which ran only in it may have settled,
 * by a race or by a history's end. So it does after a peer with no agent is gone. The ledger flags
 * those times themselves, but does not know the rules' windows.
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
        gap(outage, rule, view).ifPresent(gaps::add);
      }
    }
    return gaps;
  }

  private static Optional<Gap> gap(Outage outage, InstalledRule rule, View view) {
    String name = rule.rule().name();
    List<Long> reaches = reaches(rule, outage);
    boolean waitsForEnd = reaches.contains(Clause.FOREVER) && !outage.endsPeer();
    long window = reaches.stream().filter(it -> it != Clause.FOREVER).reduce(-1L, Math::max);
    long to = outage.to() + Math.max(0, window);
    if ((window < 0 && !waitsForEnd) || to <= view.storage().deletedThrough()) {
      return Optional.empty();
    }
    long from = outage.from() - (outage.endsPeer() ? 0 : Math.max(0, window));
    from = waitsForEnd ? Math.min(from, openSince(name, view)) : from;
    return Optional.of(
        new Gap(
            "unheard-" + outage.from() + "-" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8)),
            List.of(name),
            Times.instant(Math.max(rule.installedAt(), from)),
            Times.instant(to),
            outage.endsPeer()
                ? "a peer with no agent, which has since stopped, may have raced with these"
                : "a JVM that ran unheard while the monitors were down may have settled these",
            null,
            null,
            null,
            List.of()));
  }

  /** Of the clauses that need no order, and were there by the outage's end. */
  private static List<Long> reaches(InstalledRule rule, Outage outage) {
    List<Clause> clauses = rule.rule().clauses();
    return IntStream.range(0, clauses.size())
        .filter(at -> clauses.get(at).needsNoOrder())
        .filter(at -> rule.clauses().get(at).installedAt() <= outage.to())
        .mapToObj(at -> clauses.get(at).reachMicros())
        .toList();
  }

  private static long openSince(String rule, View view) {
    return IntStream.range(0, Keys.PARTITIONS)
        .mapToLong(partition -> view.openSince().get(rule, partition))
        .min()
        .orElse(0);
  }
}

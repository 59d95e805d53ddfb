package io.causeline.monitor.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.engine.gap.UnseenRun;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.report.UnheardJvms;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Flags the triggers on both sides of an outage that a JVM which ran only in it may have settled,
 * by a race or by a history's end. So it does around a refused agent, and after a peer with no
 * agent is gone. The ledger flags those times themselves, but does not know the rules' windows.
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
    boolean due = !flagged.equals(latest(view)) || write.isCompletedExceptionally();
    if (due && rules.version() == view.rules().version()) {
      flagged = latest(view);
      List<Gap> gaps = gaps(view, rules);
      write = gaps.isEmpty() ? CompletableFuture.completedFuture(null) : ledger.flag(gaps);
    }
  }

  /** Each leader states them anew, which changes nothing, unless retention has deleted them. */
  static List<Gap> gaps(View view, RuleEdition rules) {
    List<Gap> gaps = new ArrayList<>();
    for (Outage outage : latest(view)) {
      boolean isRefusal = view.storage().unheardJvms().refused().contains(outage);
      var run = new UnseenRun(outage.from(), outage.to());
      BiConsumer<String, Optional<UnseenRun.Triggers>> add =
          (rule, decided) ->
              decided
                  .filter(triggers -> triggers.to() > view.storage().deletedThrough())
                  .filter(triggers -> !outage.endsPeer() || triggers.to() > outage.to())
                  .ifPresent(triggers -> gaps.add(gap(outage, isRefusal, rule, triggers)));
      for (InstalledRule rule : rules.rules()) {
        String name = rule.rule().name();
        add.accept(name, run.couldDecide(rule, openSince(name, view)));
      }
      // An edit can come between the outage and this look. An outage that checking has passed was
      // flagged in its time, when the rule's open matches were still known.
      rules.pastDuring(outage.from(), outage.to()).stream()
          .filter(
              rule ->
                  rule.unorderedReaches() != null && view.overallCheckedThrough() <= outage.to())
          .forEach(rule -> add.accept(rule.name(), run.couldDecide(rule)));
    }
    return gaps;
  }

  /** The older ones have been flagged, and may since have been joined. */
  private static List<Outage> latest(View view) {
    return Stream.of(view.storage().outages(), view.storage().unheardJvms().refused())
        .flatMap(all -> all.stream().limit(Outage.KEPT))
        .toList();
  }

  private static Gap gap(
      Outage outage, boolean isRefusal, String rule, UnseenRun.Triggers triggers) {
    String who =
        isRefusal ? "whose agent was refused" : "that ran unheard while the monitors were down";
    Gap gap =
        new Gap(
            "unheard-" + outage.from() + "-" + UUID.nameUUIDFromBytes(rule.getBytes(UTF_8)),
            List.of(rule),
            Times.instant(outage.endsPeer() ? outage.from() : triggers.from()),
            Times.instant(triggers.to()),
            outage.endsPeer()
                ? "a peer with no agent, which has since stopped, may have raced with these"
                : "a JVM " + who + " may have settled these",
            null,
            null,
            null,
            List.of());
    if (outage.endsPeer()) {
      return gap.causedBy(Cause.PEER_WITHOUT_AGENT);
    }
    return isRefusal
        ? gap.causedBy(Cause.CANNOT_RECORD).partOf(UnheardJvms.gapIdOf(outage))
        : gap.causedBy(Cause.OUTAGE).partOf(outage.gapId());
  }

  private static long openSince(String rule, View view) {
    return IntStream.range(0, Keys.PARTITIONS)
        .mapToLong(partition -> view.openSince().get(rule, partition))
        .min()
        .orElse(0);
  }
}

package io.causeline.ledger;

import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Flags the time of which the ledger knows nothing: an outage, or what a recovery lost. Nodes may
 * have run in it that no roster lists, so no engine could. The gap goes in the entry that moves the
 * ledger's time past it, and so comes before any {@code checkedThrough} does.
 */
final class UnheardTime {
  /** An agent whose application has exited outwaits a shorter outage, and then tells of its run. */
  static final long OUTAGE_MICROS = 10_000_000;

  /** An earlier release has applied entries of its formats without this, and copies must agree. */
  private static final int SINCE_FORMAT = 3;

  /** As much as a node's clock may be off. */
  private static final long MARGIN_MICROS = 500_000;

  /** A leader reads each at once, unless the next outage comes first. */
  private static final int OUTAGES_KEPT = 4;

  private UnheardTime() {}

  /** Notes a recovery from disks that may lack acknowledged entries. */
  static void beginLineage(Head head, long generation) {
    head.lineage = new Lineage(generation, head.time);
    head.losingTime = true;
  }

  /** Call it before a command of the entry moves the ledger's time. */
  static void flagUpTo(Command.Entry entry, State state, Database.Writing writing) {
    Head head = state.head;
    long passed = entry.time() - head.time;
    if (entry.format() < SINCE_FORMAT || passed <= (head.losingTime ? 0 : OUTAGE_MICROS)) {
      return;
    }
    var outage = new Outage(head.time - MARGIN_MICROS, entry.time() + MARGIN_MICROS);
    keep(outage, head);
    List<String> rules =
        state.rules.current().rules().stream()
            .filter(RuleSet.Installed::on)
            .map(RuleSet.Installed::name)
            .toList();
    if (!rules.isEmpty()) {
      new GapWriter(head, writing)
          .add(
              new Gap(
                  "unheard-" + head.time,
                  rules,
                  Times.instant(outage.from()),
                  Times.instant(outage.to()),
                  head.losingTime
                      ? "the monitors were recovered from older data, which lacks this time"
                      : "the monitors were down, so a JVM may have run and exited unheard",
                  null,
                  null,
                  null,
                  List.of()));
    }
    if (head.losingTime) {
      head.lineage = new Lineage(head.lineage.generation(), entry.time());
      head.losingTime = false;
    }
  }

  /** Later triggers may have raced with a peer that no node saw. Call it before the gaps close. */
  static void notePeersGone(Findings findings, Head head) {
    findings.gaps().stream()
        .filter(gap -> gap.reason().equals(Gap.PEER_IS_GONE) && head.openLosses.contains(gap.id()))
        .findAny()
        .ifPresent(gap -> keep(Outage.endOfPeer(Times.micros(gap.from())), head));
  }

  private static void keep(Outage outage, Head head) {
    head.outages =
        Stream.concat(Stream.of(outage), head.outages.stream()).limit(OUTAGES_KEPT).toList();
  }

  /**
   * A monitor that ran through a recovery sends its last write again. Progress from then vouches
   * for reports that are lost, and would narrow the gaps of the matches that were open.
   */
  static Findings withoutLostProgress(Findings findings, Head head) {
    return findings.checkedThrough().values().stream().anyMatch(time -> isLost(time, head))
        ? new Findings(
            findings.reports(), findings.gaps(), findings.cleared(), Map.of(), findings.counts())
        : findings;
  }

  static boolean isLost(long time, Head head) {
    return head.losingTime
        || (head.lineage.generation() != 0 && time <= head.lineage.lostThrough());
  }
}

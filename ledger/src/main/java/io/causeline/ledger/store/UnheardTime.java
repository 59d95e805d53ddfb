package io.causeline.ledger.store;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.Lineage;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.report.UnheardJvms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Flags the time of which the ledger knows nothing: an outage, or what a recovery lost. Nodes may
 * have run in it that no roster lists, so no engine could. The gap goes in the entry that moves the
 * ledger's time past it, and so comes before any {@code checkedThrough} does.
 *
 * <p>An election is no outage: monitors take agents meanwhile, and register them once it is over.
 */
final class UnheardTime {
  /** A registration waits this long for the ledger, so a longer standstill is always an outage. */
  static final long OUTAGE_MICROS = Ledger.WRITE_MILLIS * 1_000;

  /** An agent that has been trying in vain finds a monitor that is back within this time. */
  private static final long AGENT_ARRIVES_MICROS = 3_000_000;

  private UnheardTime() {}

  /** Notes a recovery from disks that may lack acknowledged entries. */
  static void beginLineage(Head head, long generation, int lastKeptNode) {
    head.lineage = new Lineage(generation, head.time, head.time, lastKeptNode);
    head.losingTime = true;
  }

  /** Call it before a command of the entry moves the ledger's time. */
  static void flagUpTo(Command.Entry entry, State state, Database.Writing writing) {
    Head head = state.head;
    head.founding &= entry.listeningSince() > head.time;
    // A peer may have been unwatched since before the ledger kept such times.
    followPeers(state);
    boolean narrow = OldEntries.narrowsOutages(entry) && !head.losingTime;
    long from = head.time - Outage.MARGIN_MICROS;
    if (prolongsOutage(entry, head)) {
      from = head.outages.get(0).from();
      head.outages = head.outages.subList(1, head.outages.size());
    } else if (!showsOutage(entry, head)) {
      return;
    }
    var outage =
        new Outage(from, entry.time() + (narrow ? AGENT_ARRIVES_MICROS : Outage.MARGIN_MICROS));
    keep(outage, head);
    if (OldEntries.notesSkippedPositions(entry)) {
      head.skipped = head.skipped.with(head.sequence, entry.time());
    }
    if (OldEntries.skipsPositionsOfAnOutage(entry)) {
      // Disks that were all rolled back look the same, and readers may hold the lost positions.
      head.sequence = Math.max(head.sequence, entry.time());
    }
    List<String> rules = rulesThatAreOn(state);
    if (!rules.isEmpty()) {
      Gap gap =
          new Gap(
                  outage.gapId(),
                  rules,
                  Times.instant(outage.from()),
                  Times.instant(outage.to()),
                  head.losingTime
                      ? "the monitors were recovered from older data, which lacks this time"
                      : "the monitors were down, so a JVM may have run and exited unheard",
                  null,
                  null,
                  null,
                  List.of())
              .causedBy(head.losingTime ? Cause.RECOVERY : Cause.OUTAGE);
      new GapWriter(head, writing).add(narrow ? gap.onlyBeforeJoining() : gap);
    }
    if (head.losingTime) {
      head.lineage = head.lineage.lostThrough(entry.time());
      head.losingTime = false;
      if (OldEntries.doubtsRestoredRoster(entry)) {
        head.advance(View.UNLISTED_UNTIL, Long.MAX_VALUE);
      }
    }
  }

  static void noteAllBack(Head head) {
    Map<String, Long> cursors = new HashMap<>(head.cursors);
    cursors.computeIfPresent(View.UNLISTED_UNTIL, (cursor, until) -> Math.min(until, head.time));
    head.cursors = Map.copyOf(cursors);
  }

  private static boolean showsOutage(Command.Entry entry, Head head) {
    boolean noneListened = entry.listeningSince() > head.time && !head.founding;
    long harmless = noneListened ? Outage.STANDSTILL_MICROS : OUTAGE_MICROS;
    return OldEntries.flagsOutages(entry)
        && entry.time() - head.time > (head.losingTime ? 0 : harmless);
  }

  /** The ledger can work for a while before any monitor takes agents. */
  private static boolean prolongsOutage(Command.Entry entry, Head head) {
    return Math.min(entry.time(), entry.listeningSince()) > head.time
        && !head.outages.isEmpty()
        && !head.outages.get(0).endsPeer()
        && head.outages.get(0).to() >= head.time;
  }

  /** Later triggers may have raced with a peer that no node saw. Call it before the gaps close. */
  static void notePeerGone(List<Gap> closed, Head head) {
    closed.stream()
        .filter(gap -> head.openLosses.contains(gap.id()))
        .findAny()
        .ifPresent(gap -> keep(Outage.endOfPeer(Times.micros(gap.from())), head));
  }

  private static void keep(Outage outage, Head head) {
    List<Outage> all = outage.before(head.outages);
    head.outages =
        OldEntries.keepsUnheardTimes(head.entryFormat)
            ? all
            : all.stream().limit(Outage.KEPT_ONCE).toList();
  }

  static void followPeers(State state) {
    Head head = state.head;
    if (OldEntries.keepsUnheardTimes(head.entryFormat)) {
      head.unheardJvms =
          head.unheardJvms.withUnwatchedPeers(state.peers.unwatchedSince(), head.time);
    }
  }

  /** Such an agent never becomes a node. Its gap grows for as long as it calls any monitor. */
  static void noteRefusedAgent(String reason, State state, Database.Writing writing) {
    Head head = state.head;
    head.unheardJvms = head.unheardJvms.withRefusalAt(head.time);
    Outage time = head.unheardJvms.refused().get(0);
    List<String> rules = rulesThatAreOn(state);
    if (!rules.isEmpty()) {
      Gap gap =
          new Gap(
              UnheardJvms.gapIdOf(time),
              rules,
              Times.instant(time.from()),
              Times.instant(time.to()),
              "a JVM is not monitored: " + reason,
              null,
              null,
              null,
              List.of());
      new GapWriter(head, writing).add(gap.causedBy(Cause.CANNOT_RECORD));
    }
  }

  static List<String> rulesThatAreOn(State state) {
    return state.rules.current().rules().stream()
        .filter(StoredRules.Installed::on)
        .map(StoredRules.Installed::name)
        .toList();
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

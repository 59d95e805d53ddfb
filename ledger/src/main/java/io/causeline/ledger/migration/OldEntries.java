package io.causeline.ledger.migration;

import io.causeline.ledger.layout.Command;
import io.causeline.report.Findings;
import java.util.List;

/**
 * What a Raft entry of an earlier format does. Its own release has applied it on other monitors,
 * and all copies must agree, so it does just what it did then.
 */
public final class OldEntries {
  private static final int TYPED_SINCE_FORMAT = 6;
  private static final String PEER_IS_GONE = "an operator has said that the peer has stopped";

  private OldEntries() {}

  public static boolean opensOverdueGapAfterOutage(int entryFormat) {
    return entryFormat >= 14;
  }

  public static boolean keepsEndsOfWithdrawnGaps(int entryFormat) {
    return entryFormat >= 14;
  }

  /** Whether a removed webhook, or a replaced monitor, counts as changed for late requests. */
  public static boolean hasSecondSubjects(int entryFormat) {
    return entryFormat >= 14;
  }

  public static boolean flagsOutages(Command.Entry entry) {
    return entry.format() >= 3;
  }

  public static boolean marksViolated(Command.Entry entry) {
    return entry.format() >= 5;
  }

  /** Whether short outages count, and an outage's gap spares the nodes that had joined. */
  public static boolean narrowsOutages(Command.Entry entry) {
    return entry.format() >= 6;
  }

  /** Whether a recovery leaves the list of nodes in doubt. */
  public static boolean doubtsRestoredRoster(Command.Entry entry) {
    return entry.format() >= 8;
  }

  /** Whether the ledger itself opens and closes the gaps of peers that no live node knows. */
  public static boolean listsPeers(int entryFormat) {
    return entryFormat >= 9;
  }

  public static boolean skipsPositionsOfAnOutage(Command.Entry entry) {
    return entry.format() >= 7;
  }

  /** Whether the gap for lateness follows from the partitions' progress, with no leader's word. */
  public static boolean derivesLateness(Command.Entry entry) {
    return entry.format() >= 11;
  }

  /** Whether a gap's {@code checkedLate} follows from the partitions' coverage. */
  public static boolean derivesLateChecks(int entryFormat) {
    return entryFormat >= 12;
  }

  /** Whether a gap's {@code checkedLate} is kept only while it is true of the whole gap. */
  public static boolean provesLateChecks(int entryFormat) {
    return entryFormat >= 7;
  }

  /** Whether the time of a rule's oldest open match can move back. */
  public static boolean reopensMatches(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether the deletion of a gap of missing records is noted apart from the others. */
  public static boolean tellsDeletedLosses(int entryFormat) {
    return entryFormat >= 7;
  }

  /** Whether a report that is stated again with other values is listed under those too. */
  public static boolean listsFurtherKeys(int entryFormat) {
    return entryFormat >= 7;
  }

  /** Earlier ones did not store which version of all rules a set's text made. */
  public static boolean datesTexts(int format) {
    return format >= 14;
  }

  /** Earlier ones forgot since when a node that is declared gone had been silent. */
  public static boolean keepsStartOfLastSilence(int format) {
    return format >= 14;
  }

  /** Earlier ones listed a suspect under each gap that was stated with it. */
  public static boolean listsSuspectsOnce(int format) {
    return format >= 14;
  }

  /** Earlier ones kept four outages, and no time of a peer. */
  public static boolean keepsUnheardTimes(int format) {
    return format >= 14;
  }

  /** Whether marks, and what webhooks are owed, follow an edit of the rules or a mute. */
  public static boolean keepsAlertsThroughEdits(int entryFormat) {
    return entryFormat >= 7;
  }

  /** Whether a report is called a regression only once it has stopped growing. */
  public static boolean provesRegressions(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether the open parts of one incident count as one open gap. */
  public static boolean countsOpenIncidents(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether a meter leaves out the verdicts that a takeover undoes and reaches again. */
  public static boolean metersRepeatsOnce(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether a rule's tags keep each time as a shadow rule, and not only the first and last. */
  public static boolean keepsQuietTimes(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether a mark ends when its clause starts afresh, or when its own id is reopened. */
  public static boolean endsStaleMarks(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether marks go by {@code ClauseAges}, outlast a move, and follow deleted reports. */
  public static boolean keepsMarksToTheirBugs(int entryFormat) {
    return entryFormat >= 9;
  }

  /** Whether {@code ClauseAges} goes by the {@code actor} declarations of a set's earlier texts. */
  public static boolean readsOldDeclarations(int entryFormat) {
    return entryFormat >= 10;
  }

  /** Whether one command decides on only some of the reports whose wait is over. */
  public static boolean limitsEndsOfWaits(int entryFormat) {
    return entryFormat >= 9;
  }

  /** Whether the positions of the feed that an outage skips are noted. */
  public static boolean notesSkippedPositions(Command.Entry entry) {
    return entry.format() >= 9;
  }

  /** Whether a meter notes when its counts rise. */
  public static boolean datesRises(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether a replaced member without a vote stays until the leader removes it. */
  public static boolean keepsReplacedMembers(int entryFormat) {
    return entryFormat >= 8;
  }

  /** Whether a change is stored with what a merge needs, should a recovery give it up. */
  public static boolean keepsRepeats(int entryFormat) {
    return entryFormat >= 14;
  }

  /** The format that a new group notes, so that marks of earlier ones can be matched to it. */
  public static int formatOfNewGroups(int entryFormat) {
    return entryFormat >= 14 ? entryFormat : 0;
  }

  public static boolean givesAWithdrawalItsOwnPosition(int entryFormat) {
    return entryFormat >= 15;
  }

  /** Whether what a removed webhook has missed stays in the total. */
  public static boolean countsRemovedWebhooks(int entryFormat) {
    return entryFormat >= 15;
  }

  /** Whether a hash key is retired for good, and can be so as rules are switched on one by one. */
  public static boolean retiresHashKeys(int entryFormat) {
    return entryFormat >= 14;
  }

  /** Whether a deleted node leaves its container's name, so that no other is taken for it. */
  public static boolean remembersContainers(int entryFormat) {
    return entryFormat >= 14;
  }

  /**
   * Before format 6, only the reason of the gaps that it closed told a {@link Command.PeerGone}.
   */
  public static Command.Entry typed(Command.Entry entry) {
    if (entry.format() >= TYPED_SINCE_FORMAT) {
      return entry;
    }
    List<Command.Batch> batches = entry.batches().stream().map(OldEntries::typed).toList();
    return new Command.Entry(
        entry.format(), entry.release(), entry.time(), entry.listeningSince(), batches);
  }

  private static Command.Batch typed(Command.Batch batch) {
    List<Command> commands = batch.commands().stream().map(OldEntries::typed).toList();
    return new Command.Batch(batch.session(), batch.number(), commands);
  }

  private static Command typed(Command command) {
    return command instanceof Command.Submit submit && endsPeer(submit.findings())
        ? new Command.PeerGone(submit.findings().gaps())
        : command;
  }

  /** A malformed write may have a null anywhere, and reading must not fail on it. */
  private static boolean endsPeer(Findings findings) {
    return findings != null
        && findings.gaps() != null
        && findings.gaps().stream()
            .anyMatch(gap -> gap != null && PEER_IS_GONE.equals(gap.reason()));
  }
}

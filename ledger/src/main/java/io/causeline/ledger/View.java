package io.causeline.ledger;

import io.causeline.report.ForgottenNodes;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.Outage;
import io.causeline.report.RuleCounts;
import io.causeline.report.UnheardJvms;
import io.causeline.report.coverage.Reviews;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's small state at one moment. Times are microseconds of cluster time. A part that has
 * not changed is the same object as in the view before.
 *
 * @param clusterId random; 0 until this monitor has first caught up
 * @param rosterTime the time of the latest entry; any node not in the roster joins later
 * @param earlierRules the versions that were in force until shortly before the latest, oldest
 *     first. One that ended by the time that is checked may have no text and no rules
 * @param roster in the order of node ids; nodes that ended long ago may leave it
 * @param nodeByRun node ids by run token
 * @param checkedThrough by partition; starts at the cluster's birth
 * @param counts by rule name, since the rule was installed
 * @param meters by rule name, with the rules that were removed soon after a report
 * @param sequence the latest change to a report or gap
 * @param openLosses the ids of the open gaps of losses that nodes declare
 * @param cursors by consumer
 * @param members the admitted monitors, by name
 * @param workers the names of the monitors that share the checking, as last assigned; empty at
 *     first
 */
public record View(
    long clusterId,
    long rosterTime,
    StoredRules rules,
    List<StoredRules> earlierRules,
    List<StoredWebhook> webhooks,
    List<NodeState> roster,
    Map<String, Integer> nodeByRun,
    List<Long> checkedThrough,
    OpenSince openSince,
    Reviews reviews,
    Overdue overdue,
    Map<String, RuleCounts> counts,
    Map<String, Meter> meters,
    boolean fleetOff,
    Set<String> nodesOff,
    long sequence,
    long reports,
    long gaps,
    long openGaps,
    Set<String> openLosses,
    Map<String, Long> cursors,
    List<Member> members,
    List<String> workers,
    Storage storage,
    Health health) {

  /** The cursor that holds {@link #flaggedThrough}. */
  public static final String FLAGGED = "watchdog";

  /** The cursor that holds {@link #underOpenGapThrough}. */
  public static final String UNDER_OPEN_GAP = "overload";

  /** The cursor that holds the end of the time in which a recovered roster may lack a node. */
  public static final String UNLISTED_UNTIL = "unlisted";

  /** Whether a JVM that joined in a lost history may run on, with nobody waiting for it. */
  public boolean mayLackNodes() {
    return cursors.getOrDefault(UNLISTED_UNTIL, 0L) == Long.MAX_VALUE;
  }

  /** The times in which a JVM may have run that the roster does not list. */
  public List<Outage> unheardTimes() {
    Long until = cursors.get(UNLISTED_UNTIL);
    List<Outage> refused = storage.unheardJvms().refused();
    List<Outage> known =
        refused.isEmpty()
            ? storage.outages()
            : Stream.concat(storage.outages().stream(), refused.stream()).toList();
    if (until == null) {
      return known;
    }
    var afterRecovery =
        new Outage(lineage().lostThrough() - Outage.SALVAGED_MICROS - Outage.MARGIN_MICROS, until);
    return Stream.concat(Stream.of(afterRecovery), known.stream()).toList();
  }

  /** A leader of format 10 or earlier has put whatever was unchecked by this time under a gap. */
  public long flaggedThrough() {
    return cursors.getOrDefault(FLAGGED, 0L);
  }

  /** Which of the cluster's histories this is. */
  public Lineage lineage() {
    return storage.lineage();
  }

  /**
   * The mark of everything that is kept outside the ledger: nodes' identities, batches, checkpoints
   * and archives. What bears another mark is never used. It is 0 while the cluster's id is.
   */
  public long lineageId() {
    return lineage().generation() == 0
        ? clusterId
        : new SplittableRandom(clusterId ^ lineage().generation()).nextLong(1, Long.MAX_VALUE);
  }

  /** The node with this id, if it is in the roster. Ids rise, but may skip numbers. */
  public @Nullable NodeState node(int id) {
    // Nearly always the ids have no hole after this one, and each batch asks.
    int guess = roster.isEmpty() ? -1 : roster.size() - 1 - roster.get(roster.size() - 1).id() + id;
    if (guess >= 0 && guess < roster.size() && roster.get(guess).id() == id) {
      return roster.get(guess);
    }
    int at =
        Collections.binarySearch(
            roster,
            new NodeState(id, "", 0, NodeState.Status.LIVE, 0),
            Comparator.comparingInt(NodeState::id));
    return at < 0 ? null : roster.get(at);
  }

  /** The time up to which all partitions are checked. */
  public long overallCheckedThrough() {
    return Collections.min(checkedThrough);
  }

  /** The time up to which every violation has a report, or a gap that will not narrow. */
  public long promisedThrough() {
    return Math.max(overallCheckedThrough(), flaggedThrough());
  }

  /** For readers: the time up to which every violation has a report or a gap, open or closed. */
  public long toldThrough() {
    return Math.max(promisedThrough(), underOpenGapThrough());
  }

  /** How far the {@link Overdue} gap has covered all triggers. It moves while that is open. */
  public long underOpenGapThrough() {
    return cursors.getOrDefault(UNDER_OPEN_GAP, 0L);
  }

  /**
   * How much room the voters have, and what they keep.
   *
   * @param lowMonitors those whose disks are under the ledger's reserve
   * @param fullSince since when no majority has had room, so that new reports become a gap; else 0
   * @param reportBytes about how much of each voter's disk the reports take
   * @param deletedThrough the latest time of any report or gap that has been deleted; else 0
   * @param deletions the same for each rule
   * @param missed by consumer, what was deleted before its cursor had passed it
   * @param lineage the history that they keep
   * @param nodesWithPeers those that know a peer with no agent
   * @param unorderedReaches by rule, the longest that any of its versions had, if all are known
   * @param outages the latest few times of which they know nothing
   * @param founding whether no monitor has ever taken agents
   * @param skipped the positions that no reader can have had from this feed
   * @param page the address under which people open the web page, if the operator has given one
   * @param revoked the serial numbers of the certificates that the API refuses
   */
  public record Storage(
      List<String> lowMonitors,
      long fullSince,
      long reportBytes,
      Retention retention,
      long deletedThrough,
      Deletions deletions,
      Map<String, Missed> missed,
      Lineage lineage,
      ForgottenNodes forgottenNodes,
      Set<Integer> nodesWithPeers,
      Map<String, List<Long>> unorderedReaches,
      List<Outage> outages,
      UnheardJvms unheardJvms,
      boolean founding,
      SkippedPositions skipped,
      AgentNotes agentNotes,
      @Nullable String page,
      GivenUp givenUp,
      Set<String> revoked) {
    public static final Storage ROOMY =
        new Storage(
            List.of(),
            0,
            0,
            Retention.EVERYTHING,
            0,
            Deletions.ofUnknownRules(0),
            Map.of(),
            Lineage.FIRST,
            ForgottenNodes.NONE,
            Set.of(),
            Map.of(),
            List.of(),
            UnheardJvms.NONE,
            /* founding= */ false,
            SkippedPositions.NONE,
            AgentNotes.NONE,
            null,
            GivenUp.NOTHING,
            Set.of());

    public Storage {
      agentNotes = Objects.requireNonNullElse(agentNotes, AgentNotes.NONE);
      deletions = Objects.requireNonNullElse(deletions, Deletions.ofUnknownRules(deletedThrough));
      nodesWithPeers = Objects.requireNonNullElse(nodesWithPeers, Set.of());
      unorderedReaches = Objects.requireNonNullElse(unorderedReaches, Map.of());
      givenUp = Objects.requireNonNullElse(givenUp, GivenUp.NOTHING);
      outages = Objects.requireNonNullElse(outages, List.of());
      unheardJvms = Objects.requireNonNullElse(unheardJvms, UnheardJvms.NONE);
    }

    public Missed missedBy(String consumer) {
      return missed.getOrDefault(consumer, new Missed(0, 0));
    }
  }

  public record Missed(long reports, long gaps) {
    public Missed plus(Missed more) {
      return new Missed(reports + more.reports, gaps + more.gaps);
    }
  }

  /**
   * How this monitor stands with the others.
   *
   * @param leader the leading monitor's name
   * @param voters the names of the monitors that vote
   * @param problem why this monitor cannot acknowledge or answer, for an operator; null when it is
   *     caught up and in touch with a majority
   * @param warning for an operator, if reports survive less than the crash of any two monitors
   */
  public record Health(
      @Nullable String leader,
      List<String> voters,
      @Nullable String problem,
      @Nullable String warning) {

    public boolean ready() {
      return problem == null;
    }
  }
}

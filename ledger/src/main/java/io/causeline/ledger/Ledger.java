package io.causeline.ledger;

import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.PeerNews;
import io.causeline.wire.Deploy;
import io.causeline.wire.Sighting;
import io.causeline.wire.Slices;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One monitor's door to what the cluster has agreed on. Safe to call from any thread.
 *
 * <p>A write never blocks. Writes made through one monitor take effect in the order of the calls,
 * each at most once. A future completes once its write is synced on a majority and shows in this
 * monitor's {@link #view()}. It fails with {@link RefusedException} if the request is wrong, and
 * with {@link UnavailableException} if there is no majority for some seconds; the write may then
 * still take effect, so a request from outside goes through {@link #changes}. Futures and listeners
 * run on the ledger's threads and must not block.
 */
public interface Ledger extends Changes, AutoCloseable {
  /** How long a write waits to be acknowledged. */
  long WRITE_MILLIS = 10_000;

  /** The time between two entries while all monitors {@link #useLongRounds}. */
  long LONG_ROUND_MICROS = Slices.IN_A_LONG_ROUND * Slices.MICROS;

  /**
   * How long it is from a cluster time until all monitors send the writes of a long round. That is
   * a little after the round's end, so its entry comes when the round's pieces have been stored.
   */
  static long microsUntilLongRoundIsSent(long time) {
    return LONG_ROUND_MICROS - Math.floorMod(time - 40_000, LONG_ROUND_MICROS);
  }

  /** Says whether this monitor's findings may wait twice as long as usual to share an entry. */
  void useLongRounds(boolean longRounds);

  /** This monitor's copy of the small state, at the cost of a field read. It may lag. */
  View view();

  /**
   * What this monitor's own disk holds, even before it has caught up. That may be old, or from a
   * history that the cluster has given up, so it serves only for work that can be thrown away.
   */
  View unconfirmed();

  /** Calls the listener after each change of the view, until the result is run. */
  Runnable onChange(Consumer<View> listener);

  /** Reports and gaps. */
  StoredFindings archive();

  /**
   * The same, but sure to hold only what was acknowledged before this call. It is for a reader that
   * will wait before it reads: the proof is made meanwhile, in an entry that is due anyway.
   */
  StoredFindings archiveFromNow();

  /** The same with no proof, so it may be out of date. It adds no entry to the log. */
  StoredFindings archiveAsHeld();

  /**
   * Stores findings. Unlike other writes, it is retried for as long as the ledger is open, so that
   * no later {@code checkedThrough} overtakes it. The caller bounds how many are outstanding. It is
   * never refused: a gap takes the place of whatever cannot be stored, and of all reports while the
   * disks are full.
   */
  default CompletableFuture<Void> submit(Findings findings) {
    return submit(findings, new Series(), Long.MAX_VALUE);
  }

  /**
   * The same, but the series is refused if {@code checkedThrough} has long been beyond {@code
   * goodThrough} when these findings reach the leader. They may then have been stored in part.
   */
  CompletableFuture<Void> submit(Findings findings, Series series, long goodThrough);

  /** Notes what a node has said of its peers with no agent. */
  CompletableFuture<Void> notePeers(PeerNews news);

  /**
   * Adds a node to the roster. The same {@code run} token always gives the same node.
   *
   * @param keyPrint the fingerprint of the node's hash key; 0 if it has none
   * @param begunAt see {@link NodeState}
   * @param origin likewise
   */
  CompletableFuture<NodeState> registerNode(
      String run, String name, long keyPrint, long begunAt, @Nullable String origin, Deploy deploy);

  default CompletableFuture<NodeState> registerNode(
      String run, String name, long keyPrint, long begunAt) {
    return registerNode(run, name, keyPrint, begunAt, null, Deploy.UNKNOWN);
  }

  /**
   * Changes a node's status. A node that has exited or is gone stays so. One that is live again is
   * so from the time of this write, whatever {@code since} says.
   */
  CompletableFuture<Void> setNodeStatus(int node, NodeState.Status status, long since);

  /** Sets a live node's {@link NodeState#lateSince}. */
  CompletableFuture<Void> noteLate(int node, long since);

  /**
   * Changes that never take effect after a later one was acknowledged. They may also fail with
   * {@link OvertakenException}, and take 0.4 s longer. Each is in {@link StoredFindings#audit}.
   */
  Changes changes(Basis basis, Author author);

  /**
   * Adds to {@link StoredFindings#audit} what was asked while the ledger could store nothing, as
   * soon as it can. It outlasts a restart.
   */
  void note(Author author, String action, String detail);

  /** Stores these likewise. This monitor refuses them at once. */
  void revokeOnceReady(Author author, List<Revocation> certificates);

  /** Whether this monitor is to refuse the certificate with this serial number. */
  boolean isRevoked(String serial);

  /** The number of the latest change, for a {@link Basis}. It blocks as a read does. */
  long latestChange();

  /** Gives the installed rules their clauses' names, if this text is still the one installed. */
  CompletableFuture<Void> nameClauses(String text, List<StoredRules.Definition> rules);

  /** Stores how far a consumer, such as a webhook, has read. A cursor only moves forward. */
  CompletableFuture<Void> advanceCursor(String consumer, long sequence);

  /**
   * Lists a node again that joined in the time which a recovery lost, so that its spool can be
   * checked. It does nothing unless {@link Lineage#mayTakeBack} holds, and the id is free or a
   * stand-in's.
   */
  CompletableFuture<Void> takeBackNode(int id, String run, String name);

  /**
   * Lists stand-ins for such nodes that have not returned. Their records count as lost from this
   * time, or any earlier one that was given, until the recovery.
   */
  CompletableFuture<Void> standInFor(List<Integer> ids, long from);

  /** Says that an agent of another protocol has just been turned away, and its JVM runs on. */
  CompletableFuture<Void> noteRefusedAgent(String reason);

  /** Adds a change to {@link StoredFindings#refusedBy}, with an id; with null, takes it out. */
  CompletableFuture<Void> setRefused(String consumer, long change, @Nullable String id);

  /** Reports and gaps that are stored from now on bear this distance from the wall clocks. */
  CompletableFuture<Void> noteWallClocks(long aheadMillis);

  /**
   * Stores gaps ahead of this monitor's writes that wait, so that no flood of reports delays them.
   * It is never given up.
   */
  CompletableFuture<Void> flag(List<Gap> gaps);

  /**
   * As {@link Overdue#reaches}. Until a rule's is noted, that gap may reach further than it must.
   */
  CompletableFuture<Void> noteReaches(Map<Integer, Long> bySerial);

  /**
   * Keeps on record parts of the overdue gap that this monitor has shown ahead of the ledger. It is
   * never given up.
   *
   * @param shownIn the view from which they were derived
   */
  CompletableFuture<Void> keepShown(List<Gap> parts, View shownIn);

  /** For each monitor that waits to take a vote, whose it is. */
  Map<String, String> successors();

  /**
   * Says on which monitors the records and checkpoints last had all their copies. Once one of them
   * has left, no other that runs is replaced or removed until this is said again.
   */
  void copiesAreWholeOn(Set<String> monitors);

  /** A monitor that runs is replaced or removed only once this says yes to its name. */
  void askBeforeOneLeaves(Predicate<String> canSpare);

  /**
   * Nobody is advised, or allowed, to recover without a monitor of which this says that it runs.
   */
  void askWhoRuns(Predicate<String> runs);

  /** How many bytes should be free on this disk for a copy of the database that is due, or 0. */
  long roomWanted();

  /** Stores which monitors share the checking. The ledger does not look at the names. */
  CompletableFuture<Void> assign(List<String> workers);

  /** Adds to the catalog whichever of these it lacks. */
  CompletableFuture<Void> addToCatalog(List<Sighting> sightings);

  /** If this monitor leads, it hands the lead to the next voter by name that it hears. */
  void resign();

  /**
   * Says that the leader of this name is not heard, so that an election need not wait for Raft's
   * timers. Call it often meanwhile. It does nothing unless a majority misses that leader too.
   */
  void missLeader(String name);

  /**
   * Lets the first monitors found a new cluster, if none of them has data.
   *
   * @return whether this monitor has a cluster already
   */
  boolean allowFounding();

  /** Names the present loss of a majority, as this monitor sees it. Refused if there is none. */
  long outage();

  /**
   * After the loss of a majority, tells this monitor to stop waiting for the named ones, whose
   * disks are lost for good. Reports that only they held are lost with them.
   */
  CompletableFuture<Void> recoverWithout(List<String> lostMonitors, long outage);

  /**
   * Hands the cluster whatever this monitor holds that a recovery gave up. Call it often. It blocks
   * for as long as that takes.
   */
  void mergeGivenUp(SetCompiler compiler);

  @Override
  void close();
}

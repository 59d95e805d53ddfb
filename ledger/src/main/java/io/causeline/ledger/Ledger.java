package io.causeline.ledger;

import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.wire.Sighting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One monitor's door to what the cluster has agreed on. Safe to call from any thread.
 *
 * <p>A write never blocks. Writes made through one monitor take effect in the order of the calls,
 * each at most once. A future completes once its write is synced on a majority and shows in this
 * monitor's {@link #view()}. It fails with {@link RefusedException} if the request is wrong, and
 * with {@link UnavailableException} if there is no majority for some seconds; the write may then
 * still take effect. Futures and listeners run on the ledger's threads and must not block.
 */
public interface Ledger extends AutoCloseable {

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
  Archive archive();

  /**
   * The same, but sure to hold only what was acknowledged before this call. It is for a reader that
   * will wait before it reads: the proof is made meanwhile, in an entry that is due anyway.
   */
  Archive archiveFromNow();

  /**
   * Stores findings. Unlike other writes, it is retried for as long as the ledger is open, so that
   * no later {@code checkedThrough} overtakes it. The caller bounds how many are outstanding. It is
   * never refused: a gap takes the place of whatever cannot be stored, and of all reports while the
   * disks are full.
   */
  CompletableFuture<Void> submit(Findings findings);

  /**
   * Adds a node to the roster. The same {@code run} token always gives the same node.
   *
   * @param keyPrint the fingerprint of the node's hash key; 0 if it has none
   */
  CompletableFuture<NodeState> registerNode(String run, String name, long keyPrint);

  /**
   * Changes a node's status. A node that has exited or is gone stays so. One that is live again is
   * so from the time of this write, whatever {@code since} says.
   */
  CompletableFuture<Void> setNodeStatus(int node, NodeState.Status status, long since);

  /** Installs a rule file. Installing the current one again changes nothing. */
  CompletableFuture<RuleSet> applyRules(String text, List<RuleSet.Definition> rules);

  /** Off opens a gap for the rule. On closes it, and installs the rule anew. */
  CompletableFuture<RuleSet> switchRule(String rule, boolean on);

  /** Stores the operator's wish for all runs of the node with this name. */
  CompletableFuture<Void> switchNode(String name, boolean on);

  CompletableFuture<Void> switchFleet(boolean on);

  /** Deletes reports, and gives the number that existed. */
  CompletableFuture<Long> deleteReports(List<String> ids);

  /** Stores how far a consumer, such as a webhook, has read. A cursor only moves forward. */
  CompletableFuture<Void> advanceCursor(String consumer, long sequence);

  /** Stores which monitors share the checking. The ledger does not look at the names. */
  CompletableFuture<Void> assign(List<String> workers);

  /** Adds to the catalog whichever of these it lacks. */
  CompletableFuture<Void> addToCatalog(List<Sighting> sightings);

  /** Sets what is kept. The leader deletes the rest, from now on. */
  CompletableFuture<Void> retain(Retention retention);

  /** Admits a monitor. If fewer than five vote, it votes once it has caught up. */
  CompletableFuture<Void> addMonitor(Member monitor);

  CompletableFuture<Void> removeMonitor(String name);

  /** Admits a monitor that takes the other's vote, in one step, once it has caught up. */
  CompletableFuture<Void> replaceMonitor(String name, Member replacement);

  /**
   * After the loss of a majority, tells this monitor to stop waiting for the named ones, whose
   * disks are lost for good. Reports that only they held are lost with them.
   */
  CompletableFuture<Void> recoverWithout(List<String> lostMonitors);

  @Override
  void close();
}

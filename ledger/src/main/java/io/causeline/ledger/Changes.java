package io.causeline.ledger;

import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an operator can change. Each is a write of the {@link Ledger}. */
public interface Changes {
  /** How the message ends if a removal must be asked for again, once copies have been made. */
  String MUST_STAY = " must stay until the others have made the copies that are lacking";

  /** The name of the link to the web page itself. */
  String PAGE = "page";

  /** Installs one set's file. Installing its current one again changes nothing. */
  CompletableFuture<StoredRules> editSet(SetEdit edit);

  /** The same in a cluster that has only the default set. */
  default CompletableFuture<StoredRules> applyRules(
      String text, List<StoredRules.Definition> rules) {
    return editSet(SetEdit.ofOnlySet(text, rules));
  }

  /** It takes the place of any with the same id. */
  CompletableFuture<Void> addWebhook(StoredWebhook webhook);

  CompletableFuture<Void> removeWebhook(String id);

  /**
   * Keeps a template of links under a name, or the page's own address under {@link #PAGE}. An empty
   * URL removes it.
   */
  CompletableFuture<Void> setLink(String name, String url);

  /**
   * Mutes or resolves a group of reports, or with no state takes its mark away.
   *
   * @param seconds how long a mute lasts; 0 for no end
   */
  CompletableFuture<Void> markGroup(
      String group, GroupMark.@Nullable State state, long seconds, String note);

  /** Off opens a gap for the rule. On closes it, and installs the rule anew. */
  CompletableFuture<StoredRules> switchRule(String rule, boolean on);

  /** Stores the operator's wish for all runs of the node with this name. */
  CompletableFuture<Void> switchNode(String name, boolean on);

  CompletableFuture<Void> switchFleet(boolean on);

  /** Ends these silent runs of a node as of a time, unless one has been heard from since. */
  CompletableFuture<Void> declareGone(String name, List<NodeState> silent, long since);

  /** Notes that a peer with no agent has stopped, with the statements that close its gaps. */
  CompletableFuture<Void> peerGone(String name, List<Gap> closed);

  /** Keeps in a node's origin what a witness has seen. It does nothing to one that has none. */
  CompletableFuture<Void> noteEnd(int node, Origin.SeenEnd end);

  /**
   * Unless an agent has joined from this container, a silent node of this name stands in for its
   * JVM, which may have run for so long. That node ends when an agent does join from there.
   */
  CompletableFuture<Void> expectNode(String name, ContainerRun run, long agoMicros);

  /** Says that the roster lacks no running JVM, which a recovery leaves in doubt. */
  CompletableFuture<Void> declareAllBack();

  /** Deletes reports, and gives the number that existed. */
  CompletableFuture<Long> deleteReports(List<String> ids);

  /** Sets what is kept. The leader deletes the rest, from now on. */
  CompletableFuture<Void> retain(Retention retention);

  CompletableFuture<Void> revoke(List<Revocation> certificates);

  /** Makes these {@link GivenUpChange}s, all or none. The edit has the texts among them, if any. */
  CompletableFuture<Void> applyGivenUp(List<String> ids, @Nullable SetEdit edit);

  CompletableFuture<Void> discardGivenUp(List<String> ids);

  /** Admits a monitor. If fewer than five vote, it votes once it has caught up. */
  CompletableFuture<Void> addMonitor(Member monitor);

  /** Monitors that run leave one at a time; see {@link #MUST_STAY}. */
  CompletableFuture<Void> removeMonitor(String name);

  /** Admits a monitor that takes the other's vote, in one step, once it has caught up. */
  CompletableFuture<Void> replaceMonitor(String name, Member replacement);
}

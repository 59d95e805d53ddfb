package io.causeline.simulation;

import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Changes;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetCompiler;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The parts of a ledger that only the HTTP API uses. */
abstract class UnusedLedgerParts implements Ledger {
  @Override
  public long roomWanted() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Runnable onChange(Consumer<View> listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public StoredFindings archiveFromNow() {
    throw new UnsupportedOperationException();
  }

  @Override
  public StoredFindings archiveAsHeld() {
    return archive();
  }

  @Override
  public StoredFindings archive() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> setLink(String name, String url) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> addWebhook(StoredWebhook webhook) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> markGroup(
      String group, GroupMark.@Nullable State state, long seconds, String note) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> removeWebhook(String id) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<StoredRules> editSet(SetEdit edit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<StoredRules> switchRule(String rule, boolean on) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> switchNode(String name, boolean on) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> switchFleet(boolean on) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Long> deleteReports(List<String> ids) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> retain(Retention retention) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> addMonitor(Member monitor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> removeMonitor(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> replaceMonitor(String name, Member replacement) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> recoverWithout(List<String> lostMonitors, long outage) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> setRefused(String consumer, long change, @Nullable String id) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> noteWallClocks(long aheadMillis) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> expectNode(String name, ContainerRun run, long agoMicros) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> noteRefusedAgent(String reason) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> standInFor(List<Integer> ids, long from) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> takeBackNode(int id, String run, String name) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean allowFounding() {
    return true;
  }

  @Override
  public long outage() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void revokeOnceReady(Author author, List<Revocation> certificates) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isRevoked(String serial) {
    return false;
  }

  @Override
  public void note(Author author, String action, String detail) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> revoke(List<Revocation> certificates) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Changes changes(Basis basis, Author author) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long latestChange() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> nameClauses(String text, List<StoredRules.Definition> rules) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> peerGone(String name, List<Gap> closed) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> noteEnd(int node, Origin.SeenEnd end) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void mergeGivenUp(SetCompiler compiler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> applyGivenUp(List<String> ids, @Nullable SetEdit edit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> discardGivenUp(List<String> ids) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> declareAllBack() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> declareGone(String name, List<NodeState> silent, long since) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, String> successors() {
    return Map.of();
  }

  @Override
  public void copiesAreWholeOn(Set<String> monitors) {}

  @Override
  public void askBeforeOneLeaves(Predicate<String> canSpare) {}

  @Override
  public void askWhoRuns(Predicate<String> runs) {}
}

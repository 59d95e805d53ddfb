package io.causeline.ledger.service;

import io.causeline.ledger.Changes;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Member;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns each of an operator's changes into a command, and names the thing that it changes. */
abstract class ChangeCommands implements Changes {

  /** What a command gave, and the state once it was stored. */
  record Done(long value, View view) {}

  abstract CompletableFuture<Done> change(String subject, Command command);

  @Override
  public CompletableFuture<StoredRules> editSet(SetEdit edit) {
    return change("set " + edit.set(), new Command.EditSet(edit))
        .thenApply(done -> done.view().rules());
  }

  @Override
  public CompletableFuture<Void> addWebhook(StoredWebhook webhook) {
    return make(webhook.subject(), new Command.AddWebhook(webhook));
  }

  @Override
  public CompletableFuture<Void> markGroup(
      String group, GroupMark.@Nullable State state, long seconds, String note) {
    return make("group " + group, new Command.MarkGroup(group, state, seconds, note));
  }

  @Override
  public CompletableFuture<Void> setLink(String name, String url) {
    return make("link " + name, new Command.SetLink(name, url));
  }

  @Override
  public CompletableFuture<Void> removeWebhook(String id) {
    return make("webhook " + id, new Command.RemoveWebhook(id));
  }

  @Override
  public CompletableFuture<StoredRules> switchRule(String rule, boolean on) {
    return change("rule " + rule, new Command.SwitchRule(rule, on))
        .thenApply(done -> done.view().rules());
  }

  @Override
  public CompletableFuture<Void> switchNode(String name, boolean on) {
    return make("node " + name, new Command.SwitchNode(name, on));
  }

  @Override
  public CompletableFuture<Void> switchFleet(boolean on) {
    return make("fleet", new Command.SwitchFleet(on));
  }

  @Override
  public CompletableFuture<Void> declareGone(String name, List<NodeState> silent, long since) {
    return make("gone " + name, new Command.DeclareGone(silent, since));
  }

  @Override
  public CompletableFuture<Void> peerGone(String name, List<Gap> closed) {
    return make("gone " + name, new Command.PeerGone(closed));
  }

  @Override
  public CompletableFuture<Void> revoke(List<Revocation> certificates) {
    String subject = "certificates " + Codec.digest(Codec.write(certificates));
    return make(subject, new Command.Revoke(certificates));
  }

  @Override
  public CompletableFuture<Void> noteEnd(int node, Origin.SeenEnd end) {
    return make("end of " + node, new Command.NoteEnd(node, end));
  }

  @Override
  public CompletableFuture<Void> expectNode(String name, ContainerRun run, long agoMicros) {
    return make("run of " + run.origin().text(), new Command.ExpectNode(name, run, agoMicros));
  }

  @Override
  public CompletableFuture<Void> declareAllBack() {
    return make("all back", new Command.AllBack());
  }

  @Override
  public CompletableFuture<Long> deleteReports(List<String> ids) {
    // No deletion undoes another, so each list is a subject of its own.
    return change("reports " + Codec.digest(Codec.write(ids)), new Command.DeleteReports(ids))
        .thenApply(Done::value);
  }

  @Override
  public CompletableFuture<Void> retain(Retention retention) {
    return make("retention", new Command.Retain(retention));
  }

  @Override
  public CompletableFuture<Void> applyGivenUp(List<String> ids, @Nullable SetEdit edit) {
    return make("given up", new Command.DecideGivenUp(ids, true, edit));
  }

  @Override
  public CompletableFuture<Void> discardGivenUp(List<String> ids) {
    return make("given up", new Command.DecideGivenUp(ids, false, null));
  }

  @Override
  public CompletableFuture<Void> addMonitor(Member monitor) {
    return make("monitor " + monitor.name(), new Command.Admit(monitor, null));
  }

  @Override
  public CompletableFuture<Void> removeMonitor(String name) {
    return make("monitor " + name, new Command.Dismiss(name));
  }

  @Override
  public CompletableFuture<Void> replaceMonitor(String name, Member replacement) {
    return make("monitor " + replacement.name(), new Command.Admit(replacement, name));
  }

  private CompletableFuture<Void> make(String subject, Command command) {
    return change(subject, command).thenAccept(done -> {});
  }
}

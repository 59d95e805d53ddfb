package io.causeline.ledger.layout;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Changes;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.PeerNews;
import io.causeline.report.ViolatedTrigger;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import io.causeline.wire.Sighting;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A write, as the Raft log holds it. Names and fields are part of the stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "do")
@JsonSubTypes({
  @JsonSubTypes.Type(Command.Barrier.class),
  @JsonSubTypes.Type(Command.Submit.class),
  @JsonSubTypes.Type(Command.RegisterNode.class),
  @JsonSubTypes.Type(Command.SetNodeStatus.class),
  @JsonSubTypes.Type(Command.NoteLate.class),
  @JsonSubTypes.Type(Command.NoteReaches.class),
  @JsonSubTypes.Type(Command.KeepShown.class),
  @JsonSubTypes.Type(Command.ApplyRules.class),
  @JsonSubTypes.Type(Command.EditSet.class),
  @JsonSubTypes.Type(Command.AddWebhook.class),
  @JsonSubTypes.Type(Command.RemoveWebhook.class),
  @JsonSubTypes.Type(Command.SetLink.class),
  @JsonSubTypes.Type(Command.MarkGroup.class),
  @JsonSubTypes.Type(Command.SwitchRule.class),
  @JsonSubTypes.Type(Command.SwitchNode.class),
  @JsonSubTypes.Type(Command.SwitchFleet.class),
  @JsonSubTypes.Type(Command.DeleteReports.class),
  @JsonSubTypes.Type(Command.AdvanceCursor.class),
  @JsonSubTypes.Type(Command.SetAside.class),
  @JsonSubTypes.Type(Command.SetRefused.class),
  @JsonSubTypes.Type(Command.NoteWallClocks.class),
  @JsonSubTypes.Type(Command.AllBack.class),
  @JsonSubTypes.Type(Command.Admit.class),
  @JsonSubTypes.Type(Command.Dismiss.class),
  @JsonSubTypes.Type(Command.Reports.class),
  @JsonSubTypes.Type(Command.Returned.class),
  @JsonSubTypes.Type(Command.Violated.class),
  @JsonSubTypes.Type(Command.Suspect.class),
  @JsonSubTypes.Type(Command.Retain.class),
  @JsonSubTypes.Type(Command.Expire.class),
  @JsonSubTypes.Type(Command.Assign.class),
  @JsonSubTypes.Type(Command.Flag.class),
  @JsonSubTypes.Type(Command.SetRoom.class),
  @JsonSubTypes.Type(Command.AddToCatalog.class),
  @JsonSubTypes.Type(Command.Change.class),
  @JsonSubTypes.Type(Command.Noted.class),
  @JsonSubTypes.Type(Command.Revoke.class),
  @JsonSubTypes.Type(Command.DeclareGone.class),
  @JsonSubTypes.Type(Command.NoteEnd.class),
  @JsonSubTypes.Type(Command.ExpectNode.class),
  @JsonSubTypes.Type(Command.TakeBackNode.class),
  @JsonSubTypes.Type(Command.StandInFor.class),
  @JsonSubTypes.Type(Command.NoteRefusedAgent.class),
  @JsonSubTypes.Type(Command.PeerGone.class),
  @JsonSubTypes.Type(Command.NotePeers.class),
  @JsonSubTypes.Type(Command.NameClauses.class),
  @JsonSubTypes.Type(Command.SetHolding.class),
  @JsonSubTypes.Type(Command.HandIn.class),
  @JsonSubTypes.Type(Command.BringBack.class),
  @JsonSubTypes.Type(Command.DecideGivenUp.class),
  @JsonSubTypes.Type(Command.Lost.class)
})
public sealed interface Command {

  /** Changes nothing. A monitor that has applied its own barrier has all that came before. */
  record Barrier() implements Command {}

  /** Only in format 1 does it hold reports. */
  record Submit(Findings findings) implements Command {}

  record Reports(List<PackedReport> reports) implements Command {}

  /** Reports that a recovery had given up, each as it was acknowledged then. */
  record Returned(List<Layout.StoredReport> reports) implements Command {}

  /** It goes ahead of these triggers' reports, so that none is stored and left uncounted. */
  record Violated(List<ViolatedTrigger> triggers) implements Command {
    public static final int TRIGGERS_MAX = 1_000;
  }

  /** It follows its gap, which a {@link Submit} states. */
  record Suspect(String gap, PackedReport report) implements Command {}

  record RegisterNode(
      String run,
      String name,
      long keyPrint,
      long begunAt,
      @Nullable String origin,
      @Nullable String service,
      @Nullable String version)
      implements Command {
    public RegisterNode {
      requireNonNull(run);
      requireNonNull(name);
    }

    public RegisterNode(
        String run, String name, long keyPrint, long begunAt, @Nullable String origin) {
      this(run, name, keyPrint, begunAt, origin, null, null);
    }
  }

  record SetNodeStatus(int node, NodeState.Status status, long since) implements Command {
    public SetNodeStatus {
      requireNonNull(status);
    }
  }

  record NoteLate(int node, long since) implements Command {}

  record NoteReaches(Map<Integer, Long> bySerial) implements Command {}

  /** Parts of the overdue gap, and what the monitor that showed them knew of it and of checking. */
  record KeepShown(List<Gap> parts, long closedAt, long checked) implements Command {
    public static KeepShown of(List<Gap> parts, View shownIn) {
      return new KeepShown(parts, shownIn.overdue().closedAt(), shownIn.overallCheckedThrough());
    }
  }

  /**
   * An operator's command, which {@code RecentChanges} may refuse. It has no author before format
   * 13.
   */
  record Change(Basis basis, String subject, Command command, @Nullable Author author)
      implements Command {}

  /** As {@code Ledger.note}. */
  record Noted(Author author, String action, String detail) implements Command {}

  record Revoke(List<Revocation> certificates) implements Command {}

  /** It holds only while the nodes are as given. */
  record DeclareGone(List<NodeState> silent, long since) implements Command {}

  record NoteEnd(int node, Origin.SeenEnd end) implements Command {
    public NoteEnd {
      requireNonNull(end);
    }
  }

  /** As {@link Changes#expectNode}. */
  record ExpectNode(String name, ContainerRun run, long agoMicros) implements Command {}

  /** As {@link Ledger#takeBackNode}. */
  record TakeBackNode(int id, String run, String name) implements Command {}

  /** As {@link Ledger#noteRefusedAgent}. */
  record NoteRefusedAgent(String reason) implements Command {}

  /** As {@link Ledger#standInFor}. */
  record StandInFor(List<Integer> ids, long from) implements Command {}

  record NotePeers(PeerNews news) implements Command {}

  /** A peer with no agent has stopped. These statements close its gaps. */
  record PeerGone(List<Gap> closed) implements Command {}

  /** As {@link ApplyRules}, but only while that text is the one installed. */
  record NameClauses(String text, List<StoredRules.Definition> rules) implements Command {}

  /** What formats 1 to 5 have in place of {@link EditSet}. */
  record ApplyRules(String text, List<StoredRules.Definition> rules) implements Command {}

  record EditSet(SetEdit edit) implements Command {}

  record AddWebhook(StoredWebhook webhook) implements Command {}

  record RemoveWebhook(String id) implements Command {}

  /** As {@link Changes#setLink}. */
  record SetLink(String name, String url) implements Command {}

  /** As {@link Changes#markGroup}. */
  record MarkGroup(String group, GroupMark.@Nullable State state, long seconds, String note)
      implements Command {}

  record SwitchRule(String rule, boolean on) implements Command {}

  record SwitchNode(String name, boolean on) implements Command {}

  record SwitchFleet(boolean on) implements Command {}

  record DeleteReports(List<String> ids) implements Command {}

  record AdvanceCursor(String consumer, long sequence) implements Command {}

  /** Only before format 12. */
  record SetAside(String consumer, long through, List<Long> changes) implements Command {}

  /** As {@link Ledger#setRefused}. It has no id before format 12. */
  record SetRefused(String consumer, long change, boolean refused, @Nullable String id)
      implements Command {}

  record NoteWallClocks(long aheadMillis) implements Command {}

  /** The operator's word that every JVM that ran through a recovery has joined again. */
  record AllBack() implements Command {}

  record Admit(Member monitor, @Nullable String replaces) implements Command {}

  record Dismiss(String name) implements Command {}

  record Retain(Retention retention) implements Command {}

  record Expire(List<String> reports, List<String> gaps, List<Integer> nodes) implements Command {
    public Expire {
      nodes = List.copyOf(nodes);
    }
  }

  record AddToCatalog(List<Sighting> sightings) implements Command {}

  /** {@code through} is 0 from format 11 on. */
  record Flag(List<Gap> gaps, long through) implements Command {}

  record Assign(List<String> workers) implements Command {}

  /** A monitor says whether its disk is low; see {@link DiskRoom}. */
  record SetRoom(String monitor, boolean low) implements Command {}

  /** A monitor says whether it has yet to hand in what a recovery gave up. */
  record SetHolding(String monitor, boolean holds) implements Command {}

  /** Given-up changes for a person to decide on, and the ids of some that later ones replace. */
  record HandIn(List<KeptChange> changes, List<String> replaced) implements Command {}

  /** Given-up edits that are known to have been committed, compiled together. */
  record BringBack(SetEdit edit, List<ReturningSet> sets) implements Command {}

  /**
   * The last given-up edit of one set.
   *
   * @param applies the times of the set's applies that the edit's history knew
   * @param certificates those of everyone who has edited the set since the histories parted
   */
  record ReturningSet(GivenUpChange edit, List<Long> applies, List<String> certificates) {}

  /** As {@link Changes#applyGivenUp} and {@link Changes#discardGivenUp}. */
  record DecideGivenUp(List<String> ids, boolean applies, @Nullable SetEdit edit)
      implements Command {}

  /** Stands for a write that could not be read. If that held findings, every rule gets a gap. */
  record Lost(boolean heldFindings, String cause) implements Command {}

  /** One process's commands. It sends the next batch only once this one is applied. */
  record Batch(long session, long number, List<Command> commands) {
    public Batch {
      commands = List.copyOf(commands);
    }
  }

  /**
   * One Raft entry, stamped with the leader's cluster time.
   *
   * @param format 0 in entries of format 1, which name no release either
   * @param listeningSince as in {@link LedgerConfig}; 0 before format 6
   */
  record Entry(
      int format, @Nullable String release, long time, long listeningSince, List<Batch> batches) {
    public Entry {
      batches = List.copyOf(batches);
    }
  }
}

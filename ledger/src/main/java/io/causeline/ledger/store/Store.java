package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Lineage;
import io.causeline.ledger.Member;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.ledger.Views;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.group.Forks;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.ledger.store.Head.Outcome;
import io.causeline.ledger.store.Head.Receipt;
import io.causeline.report.OpenSince;
import io.causeline.wire.Keys;
import io.causeline.wire.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The replicated state: what a prefix of the committed entries adds up to. It reads no clock, so
 * every monitor gets the same. One thread writes at a time; any may query.
 */
public final class Store implements AutoCloseable {
  /** Fewer deletions than this wait for the database to write out its memory by itself. */
  static final int DELETIONS_WORTH_A_FLUSH = 20_000;

  /** Many more than there are monitors, since each start of one is a new session. */
  private static final int SESSIONS_MAX = 128;

  /** How many changes a lost part of the log is taken to have used. */
  private static final long LOST_CHANGES = 1_000_000_000;

  /** More than a feed can use, and few enough for JavaScript's numbers until the year 2255. */
  private static final long POSITIONS_PER_MILLI = 1_000;

  /** An immutable picture of the store. */
  public record Summary(
      Position applied,
      Membership membership,
      Map<Long, Receipt> sessions,
      long rosterChangedAt,
      long lastChange,
      Forks forks,
      View view) {}

  private final Database database;
  private final State state;

  /** The last change of the feed that was known to be committed when the store was opened. */
  private final long committedAtOpening;

  private volatile long deletionsCommitted;
  private long deletionsReclaimed;

  /** For files that are new, or were verified a moment ago. */
  public Store(Path dir, boolean create) throws RocksDBException {
    this(new Database(dir, create));
  }

  /** For a copy that shares its files with another store. */
  public static Store ofCopy(Path dir) throws RocksDBException {
    return new Store(new Database(dir, Database.Use.PREPARE));
  }

  private Store(Database database) {
    this.database = database;
    state = database.read(State::new);
    Head head = state.head;
    boolean isAtStart = head.applied.index() < 0 && head.committedAtStart != 0;
    committedAtOpening = isAtStart ? head.committedAtStart : head.sequence;
  }

  /** Opens a store and checks every block of it. */
  public static Store verified(Path dir) throws RocksDBException {
    return verified(dir, Database.Use.SERVE);
  }

  public static Store verified(Path dir, Database.Use use) throws RocksDBException {
    Database database = new Database(dir, use);
    try {
      database.verify();
      return new Store(database);
    } catch (RocksDBException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Makes this the starting state of a new Raft group. */
  public void beginGeneration(Proposal proposal, List<Member> founders, long now) {
    Head head = state.head;
    Database.Writing writing = database.write();
    long lastPosition = head.sequence;
    int lastNode = head.lastNode;
    if (head.clusterId == 0 || proposal.forced()) {
      RecentChanges.beginAfresh(proposal.generation(), head, writing);
      // Generations follow the wall clock, so no reader's place from before lies within this feed.
      head.sequence = Math.max(head.sequence, proposal.generation() * POSITIONS_PER_MILLI);
    }
    if (head.clusterId == 0) {
      head.clusterId = proposal.clusterId();
      head.time = now;
      head.founding = true;
      head.checkedThrough = Collections.nCopies(Keys.PARTITIONS, now);
      head.membership = new Membership(founders, Map.of(), List.of());
    }
    if (proposal.forced()) {
      Map<Long, Position> forcedFrom = new HashMap<>(head.forcedFrom);
      forcedFrom.put(proposal.generation(), head.applied);
      head.forcedFrom = Map.copyOf(forcedFrom);
      Map<Long, Long> forcedAfter = new HashMap<>(head.forcedAfter);
      // Other copies may have other entries in place of a log's tail, at the same places of the
      // feed.
      forcedAfter.put(proposal.generation(), committedAtOpening);
      head.forcedAfter = Map.copyOf(forcedAfter);
      head.lastNode += Lineage.LOST_IDS;
      head.sequence += LOST_CHANGES;
      head.skipped = head.skipped.with(lastPosition, head.sequence);
      state.rules = state.rules.skipping(Lineage.LOST_IDS);
    }
    if (proposal.lossy()) {
      UnheardTime.beginLineage(head, proposal.generation(), lastNode);
      head.lastNode += Lineage.idsSkippedBy(proposal.generation(), head.lastNode);
    }
    head.committedAtStart = committedAtOpening;
    head.applied = new Position(proposal.generation(), 0, -1);
    Membership membership = head.membership.without(proposal.dismissed());
    for (Member monitor : proposal.enlisted()) {
      membership = membership.without(Set.of(monitor.name())).admit(monitor, null);
    }
    head.membership = membership.withVoters(proposal.voters());
    writing.put(Layout.RULES, state.rules);
    commit(writing);
  }

  /** How many entries its record of changes has. */
  public long recordedChanges() {
    return state.head.auditEntries;
  }

  /** Its changes that the cluster lacks, given how many of all are known to be committed. */
  public GivenUpReader.Found givenUpBy(StoredFindings cluster, long committed) {
    return database.read(reading -> new GivenUpReader(reading, state, committed).find(cluster));
  }

  /** Gives each report that has changed since, as it is stored. */
  public void reportsAfter(long sequence, Consumer<Layout.StoredReport> consumer) {
    database.read(
        reading -> {
          reading.ascend(
              Layout.REPORT_CHANGES,
              Layout.sortable(sequence + 1),
              (change, id) -> {
                var stored =
                    reading.get(
                        Layout.report(Codec.read(id, String.class)), Layout.StoredReport.class);
                consumer.accept(Objects.requireNonNull(stored));
                return true;
              });
          return reading;
        });
  }

  /** Whether this release has written it last. */
  public boolean isOfCurrentFormat() {
    return state.head.format == Format.CURRENT;
  }

  /** Applies the next entry, unless the store already has it. */
  public void apply(LogEntryProto entry) {
    if (entry.getIndex() <= state.head.applied.index()) {
      return;
    }
    Database.Writing writing = database.write();
    if (entry.hasConfigurationEntry()) {
      state.head.membership =
          state.head.membership.withVoters(Voter.allOf(entry.getConfigurationEntry()));
    } else if (entry.hasStateMachineLogEntry()) {
      byte[] json = entry.getStateMachineLogEntry().getLogData().toByteArray();
      Command.Entry commands = Entries.read(json);
      state.head.entryFormat = commands.format();
      if (OldEntries.derivesLateness(commands)) {
        OldOverloadGap.end(state.head, writing);
        OverdueWriter.follow(commands, state.head, () -> summary().view(), writing);
      } else {
        OldOverloadGap.follow(Math.max(state.head.time, commands.time()), state, writing);
      }
      new StoredPeers(state, writing).takeInOldGaps();
      OpenSince openBefore = state.head.openSince;
      commands.batches().forEach(batch -> apply(batch, commands, writing));
      if (state.head.overdue.isOpen() && !state.head.openSince.equals(openBefore)) {
        OverdueWriter.widen(state.head, summary().view(), writing);
      }
      state.head.entryFormat = Format.CURRENT;
    }
    state.head.applied =
        new Position(state.head.applied.generation(), entry.getTerm(), entry.getIndex());
    commit(writing);
  }

  public Summary summary() {
    Head head = state.head;
    View view =
        new View(
            head.clusterId,
            head.time,
            state.rules.current(),
            state.rules.earlier(),
            state.webhooks.all(),
            state.roster.list(),
            state.roster.idByRun(),
            head.checkedThrough,
            head.openSince,
            head.reviews,
            head.overdue,
            ViolatedMarks.counts(head, state.rules),
            head.meters,
            head.fleetOff,
            head.nodesOff,
            head.sequence,
            head.reports,
            head.gaps,
            head.openGaps - head.furtherOpenParts,
            head.openLosses,
            head.cursors,
            head.membership.members(),
            head.workers,
            head.storage(state.peers.knowers()),
            Views.STARTING);
    return new Summary(
        head.applied,
        head.membership,
        Map.copyOf(head.sessions),
        head.rosterChangedAt,
        head.lastChange,
        new Forks(head.forcedFrom, head.forcedAfter),
        view);
  }

  public <T> T query(Function<StoredFindings, T> query) {
    return database.read(reading -> query.apply(new ArchiveReader(reading)));
  }

  public Command.@Nullable Expire expired(View view) {
    return database.read(reading -> Expiry.find(view, reading));
  }

  public void sync() {
    database.sync();
  }

  /** Starts to give back the space of what was deleted since the last call. */
  public void reclaim() {
    long deletions = deletionsCommitted;
    if (deletions - deletionsReclaimed >= DELETIONS_WORTH_A_FLUSH) {
      deletionsReclaimed = deletions;
      database.flush();
    }
  }

  public void copyTo(Path dir) throws IOException {
    database.copyTo(dir);
  }

  @Override
  public void close() {
    database.close();
  }

  private void apply(Command.Batch batch, Command.Entry entry, Database.Writing writing) {
    Receipt last = state.head.sessions.get(batch.session());
    if (last != null && last.number() >= batch.number() && batch.number() > 0) {
      return;
    }
    Map<Integer, Outcome> outcomes = new HashMap<>();
    for (int i = 0; i < batch.commands().size(); i++) {
      Command command = batch.commands().get(i);
      if (command instanceof Command.Barrier) {
        continue;
      }
      UnheardTime.flagUpTo(entry, state, writing);
      ViolatedMarks.begin(entry, state);
      state.head.time = Math.max(state.head.time + 1, entry.time());
      Outcome outcome = state.apply(command, writing);
      if (outcome.value() != 0 || outcome.refusal() != null) {
        outcomes.put(i, outcome);
      }
    }
    state.head.sessions.remove(batch.session());
    state.head.sessions.put(batch.session(), new Receipt(batch.number(), outcomes));
    if (state.head.sessions.size() > SESSIONS_MAX) {
      state.head.sessions.remove(state.head.sessions.keySet().iterator().next());
    }
  }

  private void commit(Database.Writing writing) {
    state.head.format = Format.CURRENT;
    state.head.release = Release.NAME;
    writing.put(Layout.HEAD, state.head);
    writing.commit();
    deletionsCommitted = state.deletions;
  }

  /** As the record of changes lists them. */
  public static String namesOf(List<Revocation> certificates) {
    return Deed.namesOf(certificates);
  }
}

package io.causeline.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.ledger.Head.Outcome;
import io.causeline.ledger.Head.Receipt;
import io.causeline.ledger.RuleSet.Installed;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import io.causeline.wire.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated state: what a prefix of the committed entries adds up to. It reads no clock, so
 * every monitor gets the same. One thread writes at a time; any may query.
 */
final class Store implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  /** Many more than there are monitors, since each start of one is a new session. */
  private static final int SESSIONS_MAX = 128;

  /** How many node ids, rule numbers and changes a lost part of the log is taken to have used. */
  private static final int LOST_IDS = 10_000;

  private static final long LOST_CHANGES = 1_000_000_000;

  /** An immutable picture of the store. */
  record Summary(Position applied, Membership membership, Map<Long, Receipt> sessions, View view) {}

  private final Database database;
  private final Roster roster;
  private final AtomicBoolean deleted = new AtomicBoolean();
  private boolean deleting;
  private Head head;
  private RuleBook rules;

  /** For files that are new, or were verified a moment ago. */
  Store(Path dir, boolean create) throws RocksDBException {
    this(new Database(dir, create));
  }

  private Store(Database database) {
    this.database = database;
    head = database.read(Store::readHead);
    rules =
        database.read(
            at -> Objects.requireNonNullElse(at.get(Layout.RULES, RuleBook.class), RuleBook.EMPTY));
    roster = database.read(Roster::new);
  }

  /** Opens a store and checks every block of it. */
  static Store verified(Path dir) throws RocksDBException {
    Database database = new Database(dir, false);
    try {
      database.verify();
      return new Store(database);
    } catch (RocksDBException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  private static Head readHead(Database.Reading stored) {
    JsonNode head = stored.get(Layout.HEAD, JsonNode.class);
    if (head == null) {
      return new Head();
    }
    Format.requireReadable(
        "the ledger's database", head.path("format").asInt(), head.path("release").textValue());
    return Objects.requireNonNull(stored.get(Layout.HEAD, Head.class));
  }

  /** Makes this the starting state of a new Raft group. */
  void beginGeneration(Proposal proposal, List<Member> founders, long now) {
    if (head.clusterId == 0) {
      head.clusterId = proposal.clusterId();
      head.time = now;
      head.checkedThrough = Collections.nCopies(Keys.PARTITIONS, now);
      head.membership = new Membership(founders, Map.of(), List.of());
    }
    if (proposal.forced()) {
      head.lastNode += LOST_IDS;
      head.sequence += LOST_CHANGES;
      rules = rules.skipping(LOST_IDS);
    }
    head.applied = new Position(proposal.generation(), 0, -1);
    Membership membership = head.membership.without(proposal.dismissed());
    for (Member monitor : proposal.enlisted()) {
      membership = membership.without(Set.of(monitor.name())).admit(monitor, null);
    }
    head.membership = membership.withVoters(proposal.voters());
    try (Database.Writing writing = database.write()) {
      writing.put(Layout.RULES, rules);
      commit(writing);
    }
  }

  /** Applies the next entry, unless the store already has it. */
  void apply(LogEntryProto entry) {
    if (entry.getIndex() <= head.applied.index()) {
      return;
    }
    try (Database.Writing writing = database.write()) {
      if (entry.hasConfigurationEntry()) {
        head.membership = head.membership.withVoters(Voter.allOf(entry.getConfigurationEntry()));
      } else if (entry.hasStateMachineLogEntry()) {
        byte[] json = entry.getStateMachineLogEntry().getLogData().toByteArray();
        Command.Entry commands = Entries.read(json);
        commands.batches().forEach(batch -> apply(batch, commands.time(), writing));
      }
      head.applied = new Position(head.applied.generation(), entry.getTerm(), entry.getIndex());
      commit(writing);
    }
  }

  Summary summary() {
    View view =
        new View(
            head.clusterId,
            head.time,
            rules.current(),
            rules.earlier(),
            roster.list(),
            roster.idByRun(),
            head.checkedThrough,
            head.openSince,
            head.counts,
            head.fleetOff,
            head.nodesOff,
            head.sequence,
            head.reports,
            head.gaps,
            head.openGaps,
            head.openLosses,
            head.cursors,
            head.membership.members(),
            head.workers,
            head.storage(),
            Views.STARTING);
    return new Summary(head.applied, head.membership, Map.copyOf(head.sessions), view);
  }

  <T> T query(Function<Archive, T> query) {
    return database.read(reading -> query.apply(new ArchiveReader(reading)));
  }

  void sync() {
    database.sync();
  }

  /** Starts to give back the space of what was deleted since the last call. */
  void reclaim() {
    if (deleted.getAndSet(false)) {
      database.flush();
    }
  }

  void copyTo(Path dir) throws IOException {
    database.copyTo(dir);
  }

  @Override
  public void close() {
    database.close();
  }

  private void apply(Command.Batch batch, long leaderTime, Database.Writing writing) {
    Receipt last = head.sessions.get(batch.session());
    if (last != null && last.number() >= batch.number() && batch.number() > 0) {
      return;
    }
    Map<Integer, Outcome> outcomes = new HashMap<>();
    for (int i = 0; i < batch.commands().size(); i++) {
      Command command = batch.commands().get(i);
      if (command instanceof Command.Barrier) {
        continue;
      }
      head.time = Math.max(head.time + 1, leaderTime);
      Outcome outcome = attempt(() -> command, writing);
      if (outcome.refusal() != null && command instanceof Command.Submit submit) {
        storeWhatIsSound(submit.findings(), writing);
      } else if (outcome.value() != 0 || outcome.refusal() != null) {
        outcomes.put(i, outcome);
      }
    }
    head.sessions.remove(batch.session());
    head.sessions.put(batch.session(), new Receipt(batch.number(), outcomes));
    if (head.sessions.size() > SESSIONS_MAX) {
      head.sessions.remove(head.sessions.keySet().iterator().next());
    }
  }

  private void commit(Database.Writing writing) {
    head.format = Format.CURRENT;
    head.release = Release.NAME;
    writing.put(Layout.HEAD, head);
    writing.commit();
    deleted.compareAndSet(false, deleting);
    deleting = false;
  }

  /**
   * Runs a command whole or not at all. Only the disk's failure gets out: any other happens alike
   * on every monitor and at each restart, so it would stop the cluster for good.
   */
  private Outcome attempt(Supplier<Command> command, Database.Writing writing) {
    Head headBefore = head.clone();
    RuleBook rulesBefore = rules;
    try {
      return new Outcome(writing.atomically(() -> execute(command.get(), writing)), null);
    } catch (Database.Failure e) {
      throw e;
    } catch (RuntimeException e) {
      head = headBefore;
      rules = rulesBefore;
      if (e instanceof RefusedException) {
        return new Outcome(0, e.getMessage());
      }
      LOG.error("the ledger was given a malformed write", e);
      return new Outcome(0, "the ledger was given a malformed write");
    }
  }

  /** Stores refused findings part by part, with a gap for each part that fails again. */
  private void storeWhatIsSound(Findings all, Database.Writing writing) {
    boolean covered = all != null && all.reports() != null;
    if (covered) {
      for (Report report : all.reports()) {
        covered &=
            stores(() -> only(List.of(report), List.of()), writing)
                || stores(
                    () -> only(List.of(), List.of(SubstituteGaps.forReport(report))), writing);
      }
      covered &=
          stores(
              () ->
                  new Findings(
                      List.of(),
                      all.gaps(),
                      all.cleared(),
                      all.checkedThrough(),
                      all.counts(),
                      all.openSince()),
              writing);
    }
    if (!covered) {
      execute(new Command.Lost(true, "they are malformed"), writing);
    }
  }

  private boolean stores(Supplier<Findings> findings, Database.Writing writing) {
    return attempt(() -> new Command.Submit(findings.get()), writing).refusal() == null;
  }

  private static Findings only(List<Report> reports, List<Gap> gaps) {
    return new Findings(reports, gaps, List.of(), Map.of(), Map.of());
  }

  private long execute(Command command, Database.Writing writing) {
    GapWriter gaps = new GapWriter(head, writing);
    if (command instanceof Command.Submit submit) {
      FindingsWriter.add(submit.findings(), rules, head, writing);
    } else if (command instanceof Command.Lost lost) {
      LOG.error("the ledger cannot read a write: {}", lost.cause());
      if (!lost.heldFindings()) {
        throw new RefusedException("the ledger cannot read this write");
      }
      rules
          .current()
          .rules()
          .forEach(rule -> gaps.add(SubstituteGaps.forUnknownFindings(rule, head.time)));
    } else if (command instanceof Command.Assign assign) {
      head.workers = List.copyOf(assign.workers());
    } else if (command instanceof Command.SetRoom room) {
      Map<String, Long> lowSince = new HashMap<>(head.lowSince);
      lowSince.putIfAbsent(room.monitor(), head.time);
      lowSince.keySet().removeIf(name -> !room.low() && name.equals(room.monitor()));
      head.lowSince = Map.copyOf(lowSince);
    } else if (command instanceof Command.RegisterNode node) {
      if (rules.current().keyPrint() == 0 && node.keyPrint() != 0) {
        rules = rules.hashingWith(node.keyPrint());
        writing.put(Layout.RULES, rules);
      }
      return roster.register(node.run(), node.name(), node.keyPrint(), head, writing);
    } else if (command instanceof Command.SetNodeStatus change) {
      // A silence ends with this entry: until a monitor has seen it, it counts on the open gap.
      long since = change.status() == NodeState.Status.LIVE ? head.time : change.since();
      roster.setStatus(change.node(), change.status(), since, writing);
    } else if (command instanceof Command.ApplyRules file) {
      install(rules.apply(file.text(), file.rules(), head.time), gaps, writing);
    } else if (command instanceof Command.SwitchRule wish) {
      install(rules.switched(wish.rule(), wish.on(), head.time), gaps, writing);
    } else if (command instanceof Command.SwitchNode wish) {
      Set<String> off = new HashSet<>(head.nodesOff);
      if (wish.on() ? off.remove(wish.name()) : off.add(wish.name())) {
        head.nodesOff = Set.copyOf(off);
      }
    } else if (command instanceof Command.SwitchFleet wish) {
      head.fleetOff = !wish.on();
    } else if (command instanceof Command.DeleteReports doomed) {
      deleting = true;
      return doomed.ids().stream().filter(new ReportWriter(head, writing, gaps)::delete).count();
    } else if (command instanceof Command.AdvanceCursor cursor) {
      Map<String, Long> cursors = new HashMap<>(head.cursors);
      cursors.merge(cursor.consumer(), cursor.sequence(), Math::max);
      head.cursors = Map.copyOf(cursors);
    } else if (command instanceof Command.Admit admit) {
      head.membership = head.membership.admit(admit.monitor(), admit.replaces());
    } else if (command instanceof Command.Dismiss dismiss) {
      head.membership = head.membership.dismiss(dismiss.name());
    }
    return 0;
  }

  private void install(RuleBook next, GapWriter gaps, Database.Writing writing) {
    Map<String, RuleCounts> counts = new HashMap<>(head.counts);
    for (Installed old : rules.current().rules()) {
      Installed kept = next.find(old.name()).filter(r -> r.serial() == old.serial()).orElse(null);
      if (kept == null) {
        counts.remove(old.name());
      }
      if (kept == null && !old.on()) {
        gaps.add(offGap(old, head.time, Times.instant(head.time)));
      } else if (kept != null && old.on() && !kept.on()) {
        long unchecked = Math.max(old.installedAt(), Collections.min(head.checkedThrough));
        gaps.add(offGap(old, Math.min(unchecked, head.time), null));
      }
    }
    head.counts = Map.copyOf(counts);
    // Hashes under two keys never match, so the key may change only where no rule could meet both.
    boolean mayChangeKey = next.lastVersion() > rules.lastVersion() && next.startsAfresh();
    rules =
        mayChangeKey ? next.hashingWith(roster.commonKeyPrint(next.current().keyPrint())) : next;
    writing.put(Layout.RULES, rules);
  }

  private static Gap offGap(Installed rule, long from, @Nullable Instant to) {
    return new Gap(
        "rule-off-" + rule.serial(),
        List.of(rule.name()),
        Times.instant(from),
        to,
        "the operator switched the rule off",
        null,
        null,
        null,
        List.of());
  }
}

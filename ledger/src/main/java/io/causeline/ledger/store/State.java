package io.causeline.ledger.store;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.AgentNotes;
import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.MissedNews;
import io.causeline.ledger.NamedSet;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.OldHead;
import io.causeline.ledger.layout.SubstituteGaps;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.ledger.store.Head.Outcome;
import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.NodeState;
import io.causeline.report.PeerBook;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ledger's small state, and what each command does to it and to the database. */
public final class State {
  private static final Logger LOG = LoggerFactory.getLogger(State.class);

  public final Roster roster;
  final PeerBook peers;
  public Head head;
  public RuleBook rules;
  WebhookList webhooks;

  /**
   * Grows with each deleted report or gap, and by much with each deletion that an operator asks
   * for.
   */
  long deletions;

  State(Database.Reading stored) {
    head = readHead(stored);
    rules = Objects.requireNonNullElse(stored.get(Layout.RULES, RuleBook.class), RuleBook.EMPTY);
    webhooks =
        Objects.requireNonNullElse(
            stored.get(Layout.WEBHOOKS, WebhookList.class), WebhookList.EMPTY);
    roster = new Roster(stored, this::followNode);
    peers = StoredPeers.read(stored);
  }

  /** Findings are never refused: what cannot be stored leaves a gap. */
  Outcome apply(Command command, Database.Writing writing) {
    Outcome outcome = attempt(() -> command, writing);
    if (outcome.refusal() != null && command instanceof Command.Submit submit) {
      storeWhatIsSound(submit.findings(), writing);
    } else if (outcome.refusal() != null && command instanceof Command.Reports) {
      execute(new Command.Lost(true, "its reports are malformed"), writing);
    } else if (!(command instanceof Command.Suspect || command instanceof Command.Violated)) {
      return outcome;
    }
    return new Outcome(0, null);
  }

  private static Head readHead(Database.Reading stored) {
    ObjectNode json = stored.get(Layout.HEAD, ObjectNode.class);
    if (json == null) {
      return new Head();
    }
    Format.requireReadable(
        "the ledger's database", json.path("format").asInt(), json.path("release").textValue());
    OldHead.complete(json);
    return Codec.read(Codec.write(json), Head.class);
  }

  /**
   * Runs a command whole or not at all. Only the disk's failure gets out: any other happens alike
   * on every monitor and at each restart, so it would stop the cluster for good.
   */
  private Outcome attempt(Supplier<Command> command, Database.Writing writing) {
    Head headBefore = head.clone();
    RuleBook rulesBefore = rules;
    WebhookList webhooksBefore = webhooks;
    try {
      return new Outcome(writing.atomically(() -> execute(command.get(), writing)), null);
    } catch (Database.Failure e) {
      throw e;
    } catch (RuntimeException e) {
      head = headBefore;
      rules = rulesBefore;
      webhooks = webhooksBefore;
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
      covered &= stores(() -> all.with(List.of(), all.gaps(), all.cleared()), writing);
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

  /** Makes a change that is neither late nor a repeat, if its author may. */
  long carryOut(Command.Change change, Database.Writing writing) {
    LongSupplier effect =
        () -> {
          if (change.command() instanceof Command.DecideGivenUp wish) {
            new GivenUpWriter(this, writing).decide(wish, change);
            return 0;
          }
          return execute(change.command(), writing);
        };
    return OperatorsChange.carryOut(change, effect, this, writing);
  }

  private long execute(Command command, Database.Writing writing) {
    GapWriter gaps = new GapWriter(head, writing);
    if (command instanceof Command.Change change) {
      return RecentChanges.carryOut(change, () -> carryOut(change, writing), this, writing);
    } else if (command instanceof Command.SetHolding news) {
      new GivenUpWriter(this, writing).noteHolding(news);
    } else if (command instanceof Command.HandIn given) {
      new GivenUpWriter(this, writing).takeIn(given);
    } else if (command instanceof Command.BringBack back) {
      new GivenUpWriter(this, writing).bringBack(back);
    } else if (command instanceof Command.Noted noted) {
      Audit.addOnce(noted, head, writing);
    } else if (command instanceof Command.Revoke revoke) {
      OperatorsChange.revoke(revoke.certificates(), head);
    } else if (command instanceof Command.Submit submit) {
      Findings findings = UnheardTime.withoutLostProgress(submit.findings(), head);
      Map<Integer, Judged> coverage = findings.coverageBeyond(head.checkedThrough::get);
      FindingsWriter.add(findings, rules, head, writing);
      new CoverageWriter(roster, head, writing).add(coverage);
      submit.findings().cleared().stream()
          .filter(id -> id.startsWith(AgentNotes.GAP))
          .forEach(id -> gaps.withdraw(id, webhooks.audiences(), rules.current()));
    } else if (command instanceof Command.NotePeers told) {
      peers.note(told.news(), new StoredPeers(this, writing));
    } else if (command instanceof Command.PeerGone gone) {
      peers.stopped(gone.closed(), new StoredPeers(this, writing));
      UnheardTime.notePeerGone(gone.closed(), head);
      FindingsWriter.add(only(List.of(), gone.closed()), rules, head, writing);
    } else if (command instanceof Command.Reports found) {
      new ReportWriter(rules, head, writing, gaps).addAll(found.reports());
    } else if (command instanceof Command.Returned back) {
      back.reports().forEach(new ReportWriter(rules, head, writing, gaps)::takeBack);
    } else if (command instanceof Command.Violated violated) {
      ViolatedMarks.add(violated.triggers(), rules, head, writing);
    } else if (command instanceof Command.Suspect suspect) {
      gaps.addSuspect(suspect.gap(), suspect.report());
    } else if (command instanceof Command.Retain retain) {
      retain.retention().requireSound();
      head.retention = retain.retention();
    } else if (command instanceof Command.Expire old) {
      var audiences = webhooks.audiences();
      new ReportWriter(rules, head, writing, gaps).delete(old.reports(), audiences);
      old.gaps().forEach(id -> gaps.deleteIfClosed(id, audiences, rules.current()));
      deletions += (long) old.reports().size() + old.gaps().size();
      old.nodes().forEach(node -> roster.forget(node, head, writing));
    } else if (command instanceof Command.Lost lost) {
      LOG.error("the ledger cannot read a write: {}", lost.cause());
      if (!lost.heldFindings()) {
        throw new RefusedException("the ledger cannot read this write");
      }
      rules
          .current()
          .rules()
          .forEach(rule -> gaps.add(SubstituteGaps.forUnknownFindings(rule, head.time)));
    } else if (command instanceof Command.AddToCatalog seen) {
      StoredCatalog.add(seen.sightings(), head, writing);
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
      StandIns.makeWayFor(node, this, writing);
      return roster.register(node, head, writing);
    } else if (command instanceof Command.TakeBackNode node) {
      roster.takeBack(node, head, writing);
    } else if (command instanceof Command.StandInFor nodes) {
      nodes.ids().forEach(id -> roster.standIn(id, nodes.from(), head, writing));
    } else if (command instanceof Command.NoteRefusedAgent refused) {
      UnheardTime.noteRefusedAgent(refused.reason(), this, writing);
    } else if (command instanceof Command.ExpectNode wish) {
      StandIns.expect(wish, this, writing);
    } else if (command instanceof Command.SetNodeStatus change) {
      // A silence ends with this entry: until a monitor has seen it, it counts on the open gap.
      long since = change.status() == NodeState.Status.LIVE ? head.time : change.since();
      roster.setStatus(change.node(), change.status(), since, head, writing);
    } else if (command instanceof Command.NoteLate late) {
      roster.noteLate(late.node(), late.since(), head, writing);
    } else if (command instanceof Command.NoteReaches noted) {
      OverdueWriter.noteReaches(noted.bySerial(), rules, head);
    } else if (command instanceof Command.KeepShown shown) {
      OverdueWriter.keep(shown, head, writing);
    } else if (command instanceof Command.DeclareGone gone) {
      roster.declareGone(gone.silent(), gone.since(), head, writing);
    } else if (command instanceof Command.NoteEnd seen) {
      roster.noteEnd(seen, head, writing);
    } else if (command instanceof Command.AllBack) {
      UnheardTime.noteAllBack(head);
    } else if (command instanceof Command.NameClauses file) {
      if (rules.current().texts().equals(Map.of(NamedSet.DEFAULT, file.text()))) {
        edit(SetEdit.ofOnlySet(file.text(), file.rules()), writing);
      }
    } else if (command instanceof Command.ApplyRules file) {
      edit(SetEdit.ofOnlySet(file.text(), file.rules()), writing);
    } else if (command instanceof Command.EditSet set) {
      String name = set.edit().set();
      if (OldEntries.keepsRepeats(head.entryFormat)) {
        SetApplies.of(name, writing).plus(head.time).store(name, writing);
      }
      edit(set.edit(), writing);
    } else if (command instanceof Command.MarkGroup wish) {
      GroupMarks.mark(wish, rules.current(), head, writing);
      // A reader who watches the position, as the web page does, then asks for the groups again.
      head.sequence++;
    } else if (command instanceof Command.SetLink link) {
      StoredLinks.set(link, head, writing);
    } else if (command instanceof Command.AddWebhook add) {
      keep(webhooks.with(add.webhook()), writing);
    } else if (command instanceof Command.RemoveWebhook remove) {
      keep(webhooks.without(remove.id()), writing);
    } else if (command instanceof Command.SwitchRule wish) {
      RuleBook next = rules.switched(wish.rule(), wish.on(), head.time);
      GroupMarks.follow(rules.current(), next.current(), head, writing);
      install(next, wish.on(), gaps, writing);
    } else if (command instanceof Command.SwitchNode wish) {
      Set<String> off = new HashSet<>(head.nodesOff);
      if (wish.on() ? off.remove(wish.name()) : off.add(wish.name())) {
        head.nodesOff = Set.copyOf(off);
      }
    } else if (command instanceof Command.SwitchFleet wish) {
      head.fleetOff = !wish.on();
    } else if (command instanceof Command.DeleteReports doomed) {
      deletions += Store.DELETIONS_WORTH_A_FLUSH;
      return new ReportWriter(rules, head, writing, gaps)
          .delete(doomed.ids(), webhooks.audiences());
    } else if (command instanceof Command.SetAside aside) {
      if (!webhooks.isOfRemoved(aside.consumer())) {
        head.noteAside(aside);
      }
    } else if (command instanceof Command.SetRefused item) {
      String key = Layout.refusedBy(item.consumer()) + Layout.sortable(item.change());
      if (item.refused() && !webhooks.isOfRemoved(item.consumer())) {
        writing.putBytes(
            key, Objects.requireNonNullElse(item.id(), "").getBytes(StandardCharsets.UTF_8));
      } else {
        writing.delete(key);
      }
    } else if (command instanceof Command.NoteWallClocks clocks) {
      head.wallClocksAheadMs = clocks.aheadMillis();
    } else if (command instanceof Command.AdvanceCursor cursor) {
      if (!webhooks.isOfRemoved(cursor.consumer())) {
        head.advance(cursor.consumer(), cursor.sequence());
        head.dropAsideBehind(cursor);
      }
    } else if (command instanceof Command.Flag flag
        && flag.through() == OldOverloadGap.UNTIL_CAUGHT_UP) {
      OldOverloadGap.open(flag.gaps(), this, writing);
    } else if (command instanceof Command.Flag flag) {
      flag.gaps().forEach(gaps::add);
      if (!UnheardTime.isLost(flag.through(), head)) {
        head.advance(View.FLAGGED, flag.through());
      }
    } else if (command instanceof Command.Admit admit) {
      head.membership = head.membership.admit(admit.monitor(), admit.replaces());
      if (!OldEntries.keepsReplacedMembers(head.entryFormat)) {
        head.membership = head.membership.without(head.membership.leaving().keySet());
      }
    } else if (command instanceof Command.Dismiss dismiss) {
      head.membership = head.membership.dismiss(dismiss.name());
    }
    return 0;
  }

  private void followNode(NodeState before, NodeState after, Database.Writing writing) {
    if (OldEntries.listsPeers(head.entryFormat)) {
      peers.follow(before, after, new StoredPeers(this, writing));
    }
  }

  private void keep(WebhookList next, Database.Writing writing) {
    for (StoredWebhook old : webhooks.all()) {
      if (next.isOfRemoved(old.cursor())) {
        for (String list : List.of(old.cursor(), old.cursor() + StoredWebhook.FAILED)) {
          String refused = Layout.refusedBy(list);
          writing.keysUnder(refused).forEach(change -> writing.delete(refused + change));
        }
        long missed = MissedNews.of(old.cursor(), head.cursors, head.missed);
        if (missed > 0 && OldEntries.countsRemovedWebhooks(head.entryFormat)) {
          long before = head.cursors.getOrDefault(MissedNews.OF_REMOVED, 0L);
          head.advance(MissedNews.OF_REMOVED, before + missed);
        }
      }
    }
    head.dropConsumers(next::isOfRemoved);
    writing.put(Layout.WEBHOOKS, next);
    webhooks = next;
  }

  int nextVersionOf(String set, Database.Source stored) {
    return set.equals(NamedSet.DEFAULT)
        ? rules.lastVersion() + 1
        : SetHistory.nextVersion(stored, set);
  }

  void edit(SetEdit edit, Database.Writing writing) {
    GapWriter gaps = new GapWriter(head, writing);
    boolean keepsAlerts = OldEntries.keepsAlertsThroughEdits(head.entryFormat);
    RuleBook next =
        rules.apply(edit, set -> nextVersionOf(set, writing), head.time, head.entryFormat);
    if (keepsAlerts) {
      GroupMarks.tieToClauses(rules, head, writing);
      GroupMarks.follow(rules.current(), next.current(), head, writing);
    }
    edit.texts()
        .forEach(
            (set, text) -> {
              if (!text.equals(rules.current().textOf(set))) {
                int version = nextVersionOf(set, writing);
                List<String> names = next.current().rulesOf(set);
                var made = new SetVersion(version, Times.instant(head.time), names, text);
                boolean dates = OldEntries.datesTexts(head.entryFormat);
                SetHistory.add(
                    writing, set, dates ? made.thatMade(next.current().version()) : made);
              }
            });
    UnorderedReaches.follow(edit.rules(), rules.current(), next.current(), head);
    List<String> newlyHeard =
        next.current().rules().stream()
            .map(Installed::name)
            .filter(it -> next.current().tagsOf(it).alertsOthersThan(rules.current().tagsOf(it)))
            .toList();
    install(next, /* switchesOn= */ false, gaps, writing);
    if (keepsAlerts && !newlyHeard.isEmpty()) {
      gaps.repeatUnended(newlyHeard);
    }
  }

  private void install(
      RuleBook next, boolean switchesOn, GapWriter gaps, Database.Writing writing) {
    Map<String, RuleCounts> counts = new HashMap<>(head.counts);
    for (Installed old : rules.current().rules()) {
      Installed kept = next.find(old.name()).orElse(null);
      if (kept == null || kept.installedAt() != old.installedAt()) {
        counts.remove(old.name());
      }
      if (!old.on() && (kept == null || kept.on())) {
        gaps.add(offGap(old, head.time, Times.instant(head.time)));
      } else if (kept != null && old.on() && !kept.on()) {
        long unchecked = Math.max(old.installedAt(), Collections.min(head.checkedThrough));
        gaps.add(offGap(old, Math.min(unchecked, head.time), null));
      }
    }
    head.counts = Map.copyOf(counts);
    rules = next.lastVersion() > rules.lastVersion() ? withCommonKey(next, switchesOn) : next;
    rules = rules.checkedThrough(Collections.min(head.checkedThrough));
    writing.put(Layout.RULES, rules);
    if (OldEntries.listsPeers(head.entryFormat)) {
      peers.rulesChanged(new StoredPeers(this, writing));
    }
  }

  /**
   * Hashes under two keys never match, so the key may change only where no rule could meet both.
   */
  private RuleBook withCommonKey(RuleBook next, boolean switchesOn) {
    boolean retires = OldEntries.retiresHashKeys(head.entryFormat);
    long inUse = next.current().keyPrint();
    if (!next.startsAfresh()
        && !(retires
            && switchesOn
            && !roster.mayHaveHashedWith(inUse, next.remembersFrom(), head))) {
      return next;
    }
    long common = roster.commonKeyPrint(inUse, head.retiredKeyPrints);
    if (retires && common != inUse && inUse != 0) {
      Set<Long> retired = new HashSet<>(head.retiredKeyPrints);
      retired.add(inUse);
      head.retiredKeyPrints = Set.copyOf(retired);
    }
    return next.hashingWith(common);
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
            List.of())
        .causedBy(Cause.RULE_OFF);
  }
}

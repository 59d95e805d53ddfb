package io.causeline.ledger.store;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Author;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.KeptChange;
import io.causeline.ledger.layout.Layout;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds in a copy that a recovery gave up the changes that the cluster never had. */
public final class GivenUpReader {
  public static final String UNCONFIRMED = "it may have got no answer";
  private static final String SETTING = "only edits of rules come back by themselves";
  private static final String OF_EARLIER_RELEASE = "an earlier release stored it";

  /** What these say of nodes and outages holds only in their own history. */
  private static final List<String> NO_SETTINGS =
      List.of("nodes ", "monitors init", "monitors recover", Deed.GIVEN_UP, "revoke");

  /**
   * What the copy has to hand in.
   *
   * @param changes of each topic the last that is known to be committed, and any later ones
   * @param replaced the ids of those that a later, committed one has replaced
   * @param edits by set, its last edit. They come back together or not at all
   * @param obstacle why they may not come back by themselves, as far as the copy can tell
   */
  public record Found(
      List<Revocation> revocations,
      List<KeptChange> changes,
      List<String> replaced,
      Map<String, Command.ReturningSet> edits,
      @Nullable String obstacle) {}

  private final Database.Reading stored;
  private final State state;
  private final long committedEntries;
  private final Map<String, KeptChange> byId = new LinkedHashMap<>();
  private final Map<String, String> committedByTopic = new HashMap<>();
  private final List<String> replaced = new ArrayList<>();
  private final Map<String, Command.ReturningSet> edits = new LinkedHashMap<>();
  private final Map<String, String> namesBySerial = new HashMap<>();
  private @Nullable String obstacle;

  /** So many of the entries in its record of changes are known to be committed. */
  GivenUpReader(Database.Reading stored, State state, long committedEntries) {
    this.stored = stored;
    this.state = state;
    this.committedEntries = committedEntries;
  }

  /** The id of the change that was made at this time, with this number in the record. */
  public static String idOf(Instant at, long number) {
    return Long.toString(Times.micros(at), Character.MAX_RADIX) + "-" + number;
  }

  Found find(StoredFindings cluster) {
    stored.ascend(
        Layout.AUDIT,
        Layout.sortable(lastSharedWith(cluster) + 1),
        (number, json) -> {
          take(Codec.read(json, AuditEntry.class));
          return true;
        });
    List<KeptChange> changes = new ArrayList<>(byId.values());
    // An earlier recovery left these waiting, and the cluster may have lost them with this one.
    stored.ascend(
        Layout.GIVEN_UP, "", (id, json) -> changes.add(Codec.read(json, KeptChange.class)));
    stored.ascend(Layout.settled(""), "", (id, none) -> replaced.add(id));
    List<Revocation> revocations =
        state.head.revoked.entrySet().stream()
            .map(
                it ->
                    new Revocation(
                        it.getKey(),
                        namesBySerial.getOrDefault(it.getKey(), "a certificate"),
                        Times.instant(it.getValue())))
            .toList();
    return new Found(revocations, changes, replaced, edits, obstacle);
  }

  /** Entries bear their time, so two records agree up to their parting and nowhere after it. */
  private long lastSharedWith(StoredFindings cluster) {
    long shared = 0;
    for (long unshared = state.head.auditEntries + 1; unshared - shared > 1; ) {
      long number = (shared + unshared) / 2;
      if (Audit.read(stored, null, number + 1, 1).equals(cluster.audit(null, number + 1, 1))) {
        shared = number;
      } else {
        unshared = number;
      }
    }
    return shared;
  }

  private void take(AuditEntry made) {
    Repeats.Repeat repeat = stored.get(Layout.repeatOf(made.number()), Repeats.Repeat.class);
    if (repeat != null && repeat.command() instanceof Command.Revoke revoke) {
      revoke.certificates().forEach(it -> namesBySerial.put(it.serial(), it.name()));
    }
    if (NO_SETTINGS.stream().anyMatch(made.action()::startsWith)
        || (made.by().equals(Author.MONITORS.name()) && made.set() == null)) {
      return;
    }
    boolean committed = made.number() <= committedEntries;
    KeptChange kept =
        made.action().startsWith("rules ") ? edit(made, repeat != null) : setting(made, repeat);
    String id = kept.change().id();
    byId.put(id, committed ? kept : kept.because(UNCONFIRMED));
    String earlier = committed ? committedByTopic.put(kept.topic(), id) : null;
    if (earlier != null) {
      byId.remove(earlier);
      replaced.add(earlier);
    }
  }

  private KeptChange edit(AuditEntry made, boolean isOfThisFormat) {
    String set = Objects.requireNonNull(made.set());
    String text =
        SetHistory.read(stored, set, 0).stream()
            .filter(it -> it.appliedAt().equals(made.at()))
            .flatMap(it -> SetHistory.read(stored, set, it.version()).stream())
            .map(SetVersion::text)
            .filter(Objects::nonNull)
            .findAny()
            .orElse(null);
    var change = new GivenUpChange(idOf(made.at(), made.number()), made, "", text, text != null);
    if (made.number() > committedEntries) {
      obstacle = "an edit of the set " + set + " may have got no answer";
    } else if (!isOfThisFormat) {
      // Those releases did not note it when someone applied the installed text again.
      obstacle = OF_EARLIER_RELEASE;
    }
    Command.ReturningSet earlier = edits.get(set);
    Collection<String> before = earlier == null ? List.of() : earlier.certificates();
    List<String> certificates =
        Stream.concat(before.stream(), Stream.ofNullable(made.certificate())).distinct().toList();
    edits.put(
        set, new Command.ReturningSet(change, SetApplies.of(set, stored).times(), certificates));
    return new KeptChange(change, Repeats.topicOfSet(set), null);
  }

  private KeptChange setting(AuditEntry made, Repeats.@Nullable Repeat repeat) {
    String id = idOf(made.at(), made.number());
    Command command = repeat == null ? null : repeat.command();
    if (repeat != null && command instanceof Command.AddWebhook add) {
      command =
          Repeats.webhookOf(repeat.topic(), state)
              .map(
                  it ->
                      new StoredWebhook(
                          it.id(), it.url().split("#", 2)[0] + add.webhook().url(), it.set()))
              .map(Command.AddWebhook::new)
              .orElse(null);
    }
    return new KeptChange(
        new GivenUpChange(id, made, SETTING, null, command != null),
        repeat == null ? id : repeat.topic(),
        command);
  }
}

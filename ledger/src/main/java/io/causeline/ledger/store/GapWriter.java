package io.causeline.ledger.store;

import io.causeline.ledger.Audience;
import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.UnendedGaps;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.report.coverage.LateChecks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges one entry's gaps into the database, at a cost that follows what is new in each statement
 * and not what the gap already holds. A repeat changes nothing.
 */
public final class GapWriter {
  private final Head head;
  private final Database.Writing writing;
  private final IncidentWriter incidents;
  private final SuspectFeed feed;

  public GapWriter(Head head, Database.Writing writing) {
    this.head = head;
    this.writing = writing;
    incidents = new IncidentWriter(head, writing);
    feed = new SuspectFeed(head, writing);
  }

  public void add(Gap gap) {
    StoredGap old = writing.get(Layout.gap(gap.id()), StoredGap.class);
    Gap bare = gap.withSuspects(List.of()).withKeys(gap.keys() == null ? null : List.of());
    Gap merged = old == null ? incidents.add(bare) : old.gap().widenedBy(bare);
    List<String> keyLists = new ArrayList<>(old == null ? List.of() : old.keyLists());
    boolean gainsKeys = false;
    if (gap.keys() == null || merged.keys() == null) {
      keyLists.forEach(list -> writing.delete(Layout.keysOf(gap.id()) + list));
      keyLists.clear();
    } else if (!gap.keys().isEmpty()) {
      gainsKeys = addKeys(gap.id(), gap.keys(), keyLists);
    }
    if (old != null && proves()) {
      Gap known = gainsKeys ? old.gap().withCheckedLate(Map.of()) : old.trusted();
      merged = known.mergedWith(bare);
    }
    boolean derives = OldEntries.derivesLateChecks(head.entryFormat) && merged.to() != null;
    boolean isUndone = derives && old != null && LateChecks.isUndoneByRepeat(merged);
    merged = isUndone ? merged.withCheckedLate(Map.of()) : merged;
    boolean changes = old == null || gainsKeys || !merged.equals(asKnown(old));
    if (changes) {
      store(old, merged, keyLists);
    }
    if (derives && (changes || isUndone)) {
      countStatement(gap.id());
    }
    // Only an entry of format 1 holds suspects in their gap.
    gap.suspects().forEach(suspect -> addSuspect(gap.id(), PackedReport.of(suspect)));
  }

  /** Only coverage that is made after this may speak of the gap. */
  private void countStatement(String id) {
    StoredGap it = Objects.requireNonNull(writing.get(Layout.gap(id), StoredGap.class));
    head.reviews = head.reviews.plusOne(LateChecks.concernsAll(it.gap(), it.lookedAgain()));
    writing.put(
        Layout.gap(id),
        new StoredGap(
            it.sequence(),
            it.gap(),
            it.keyLists(),
            it.changedAt(),
            it.proved(),
            head.reviews.statements(),
            it.lookedAgain()));
  }

  void mark(String id, Map<Integer, Long> checkedLate) {
    StoredGap old = Objects.requireNonNull(writing.get(Layout.gap(id), StoredGap.class));
    store(old, old.gap().withCheckedLate(checkedLate), old.keyLists());
  }

  private boolean proves() {
    return OldEntries.provesLateChecks(head.entryFormat);
  }

  private Gap asKnown(StoredGap stored) {
    return proves() ? stored.trusted() : stored.gap();
  }

  /** Moves these rules' unended gaps to the feed's end, for webhooks that had passed them over. */
  void repeatUnended(List<String> rules) {
    for (StoredGap stored : UnendedGaps.all(head.time, writing)) {
      if (!Collections.disjoint(stored.gap().rules(), rules)) {
        store(stored, asKnown(stored), stored.keyLists());
      }
    }
  }

  /** Ends any suspect with the id of this report, which no webhook will get. */
  void confirmQuietly(PackedReport report) {
    List<String> gaps = writing.texts(Layout.gapsOf(report.id()));
    dropSuspect(report.id());
    if (!gaps.isEmpty()) {
      feed.confirm(report, gaps.get(0));
    }
  }

  void clear(String suspect) {
    writing.mark(Layout.cleared(suspect));
    List<String> gaps = writing.texts(Layout.gapsOf(suspect));
    PackedReport shown =
        gaps.isEmpty() ? null : writing.get(Layout.suspect(suspect), PackedReport.class);
    dropSuspect(suspect);
    if (shown != null) {
      feed.clear(shown, gaps.get(0));
    }
  }

  void deleteIfClosed(String id, Function<String, Audience> byCursor, StoredRules rules) {
    StoredGap old = writing.get(Layout.gap(id), StoredGap.class);
    if (old == null || old.gap().to() == null) {
      return;
    }
    remove(id, old);
    head.deleted(
        old.gap().rules(),
        Times.micros(old.gap().to()),
        old.gap().isOfMissingRecords(),
        old.sequence(),
        new View.Missed(0, 1),
        cursor -> byCursor.apply(cursor).wantsGap(old.gap(), rules));
  }

  /** Takes back a closed gap that hid nothing. Readers and webhooks still get its end. */
  void withdraw(String id, Function<String, Audience> byCursor, StoredRules rules) {
    StoredGap old = writing.get(Layout.gap(id), StoredGap.class);
    if (old == null || old.gap().to() == null) {
      return;
    }
    if (OldEntries.keepsEndsOfWithdrawnGaps(head.entryFormat)) {
      remove(id, old);
      boolean isNews = OldEntries.givesAWithdrawalItsOwnPosition(head.entryFormat);
      WithdrawnGaps.keep(old.gap(), isNews ? ++head.sequence : old.sequence(), writing);
    } else if (head.cursors.keySet().stream()
        .noneMatch(
            it ->
                head.isUnread(old.sequence(), it)
                    && byCursor.apply(it).wantsGap(old.gap(), rules))) {
      remove(id, old);
    }
  }

  private void remove(String id, StoredGap old) {
    head.agentNotes = head.agentNotes.withoutGap(id);
    for (String suspect : writing.keysUnder(Layout.suspectsOf(id))) {
      writing.delete(Layout.suspectsOf(id) + suspect);
      List<String> others = new ArrayList<>(writing.texts(Layout.gapsOf(suspect)));
      others.remove(id);
      if (others.isEmpty()) {
        writing.delete(Layout.gapsOf(suspect));
        deleteBody(suspect);
      } else {
        writing.put(Layout.gapsOf(suspect), others);
      }
    }
    feed.removeClearedIn(id);
    old.keyLists().forEach(list -> writing.delete(Layout.keysOf(id) + list));
    writing.delete(Layout.GAP_CHANGES + Layout.sortable(old.sequence()));
    writing.delete(Layout.gap(id));
    UnendedGaps.forget(id, writing);
    incidents.remove(old.gap());
  }

  void dropSuspect(String suspect) {
    for (String gap : writing.texts(Layout.gapsOf(suspect))) {
      writing.delete(Layout.gapsOf(suspect));
      writing.delete(Layout.suspectsOf(gap) + suspect);
      deleteBody(suspect);
      StoredGap stored = Objects.requireNonNull(writing.get(Layout.gap(gap), StoredGap.class));
      store(stored, asKnown(stored), stored.keyLists());
    }
  }

  private void store(@Nullable StoredGap old, Gap gap, List<String> keyLists) {
    if (old != null) {
      writing.delete(Layout.GAP_CHANGES + Layout.sortable(old.sequence()));
      head.openGaps -= old.gap().to() == null ? 1 : 0;
    }
    head.openGaps += gap.to() == null ? 1 : 0;
    if (OldEntries.countsOpenIncidents(head.entryFormat)) {
      incidents.noteWhetherOpen(gap);
    }
    head.agentNotes = head.agentNotes.with(gap);
    if (gap.isOfDeclaredLoss() && head.openLosses.contains(gap.id()) != (gap.to() == null)) {
      Set<String> open = new TreeSet<>(head.openLosses);
      if (!open.remove(gap.id())) {
        open.add(gap.id());
      }
      head.openLosses = Collections.unmodifiableSet(open);
    }
    Gap dated = gap.withWallClocksAhead(head.wallClocksAheadMs);
    long statement = old == null ? 0 : old.statement();
    boolean lookedAgain =
        OldEntries.derivesLateChecks(head.entryFormat)
            && (!gap.checkedLate().isEmpty() || (old != null && old.lookedAgain()));
    writing.put(
        Layout.gap(gap.id()),
        new StoredGap(
            ++head.sequence, dated, keyLists, head.time, proves(), statement, lookedAgain));
    writing.put(Layout.GAP_CHANGES + Layout.sortable(head.sequence), gap.id());
    if (OldEntries.keepsAlertsThroughEdits(head.entryFormat)) {
      UnendedGaps.note(gap, head.time, writing);
    }
  }

  private boolean addKeys(String gap, List<Map<String, Object>> keys, List<String> keyLists) {
    byte[] json = Codec.write(new Layout.KeyList(keys));
    String digest = UUID.nameUUIDFromBytes(json).toString();
    if (keyLists.contains(digest)) {
      return false;
    }
    keyLists.add(digest);
    writing.put(Layout.keysOf(gap) + digest, Codec.raw(json));
    return true;
  }

  void addSuspect(String gap, PackedReport suspect) {
    PackedReport known = writing.get(Layout.suspect(suspect.id()), PackedReport.class);
    if (known != null) {
      new FurtherKeys(Layout.OF_SUSPECTS, head, writing).add(known, suspect);
    }
    StoredGap stored = writing.get(Layout.gap(gap), StoredGap.class);
    List<String> gaps = new ArrayList<>(writing.texts(Layout.gapsOf(suspect.id())));
    if (stored == null
        || (OldEntries.listsSuspectsOnce(head.entryFormat) ? !gaps.isEmpty() : gaps.contains(gap))
        || writing.has(Layout.cleared(suspect.id()))
        || writing.has(Layout.report(suspect.id()))
        || mayBeDeleted(suspect)) {
      return;
    }
    gaps.add(gap);
    writing.put(Layout.gapsOf(suspect.id()), gaps);
    writing.mark(Layout.suspectsOf(gap) + suspect.id());
    store(stored, asKnown(stored), stored.keyLists());
    if (!writing.has(Layout.suspect(suspect.id()))) {
      writing.put(Layout.suspect(suspect.id()), suspect);
      indexKeys(suspect).forEach(writing::mark);
      feed.add(suspect.id());
    }
  }

  private boolean mayBeDeleted(PackedReport suspect) {
    DeletedReports deleted = new DeletedReports(head, writing);
    return deleted.has(suspect) || deleted.mayHave(suspect);
  }

  private void deleteBody(String id) {
    PackedReport suspect = writing.get(Layout.suspect(id), PackedReport.class);
    if (suspect != null) {
      writing.delete(Layout.suspect(id));
      feed.remove(id);
      indexKeys(suspect).forEach(writing::delete);
      new FurtherKeys(Layout.OF_SUSPECTS, head, writing).delete(id);
    }
  }

  private static Stream<String> indexKeys(PackedReport suspect) {
    return Layout.indexKeys(suspect, suspect.group()).stream().map(Layout.OF_SUSPECTS::concat);
  }
}

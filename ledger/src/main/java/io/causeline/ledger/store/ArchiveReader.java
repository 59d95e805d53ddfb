package io.causeline.ledger.store;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.KeptChange;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.ledger.layout.Layout.StoredReport;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.SearchIndexes;
import io.causeline.ledger.layout.SuspectReader;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.Report;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.wire.Keys;
import io.causeline.wire.Sighting;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers from one moment of one database, whether or not it is current. */
final class ArchiveReader implements StoredFindings {
  /** A page ends once so much has been read, so that a client gets it well within its timeout. */
  private static final long PAGE_BYTES = 1 << 20;

  private final Database.Reading reading;
  private final SuspectReader suspects;

  /** What was read only to find a page's items. */
  private long bytesSkipped;

  /** What unpacking has added to the bytes read. */
  private long bytesUnpacked;

  ArchiveReader(Database.Reading reading) {
    this.reading = reading;
    suspects = new SuspectReader(reading);
  }

  @Override
  public Optional<Report> report(String id) {
    return stored(id).map(StoredReport::shown);
  }

  @Override
  public Optional<Gap> gap(String id) {
    return gap(id, null);
  }

  @Override
  public Optional<Gap> gapOf(String suspect) {
    return reading.texts(Layout.gapsOf(suspect)).stream()
        .findFirst()
        .flatMap(id -> gap(id, suspect));
  }

  private Optional<Gap> gap(String id, @Nullable String wanted) {
    return Optional.ofNullable(reading.get(Layout.gap(id), StoredGap.class))
        .map(stored -> withKeys(stored).withSuspects(suspects.of(id, wanted)));
  }

  @Override
  public Optional<Report> suspect(String id) {
    return suspects.whole(id);
  }

  @Override
  public List<Change<Report>> reportsAfter(long sequence, int limit) {
    return load(after(Layout.REPORT_CHANGES, sequence, limit, this::report));
  }

  @Override
  public List<Change<Gap>> gapsAfter(long sequence, int limit) {
    return load(gapChanges(sequence, limit, this::gap, gap -> gap));
  }

  @Override
  public List<Change<BriefGap>> briefGapsAfter(long sequence, int limit) {
    return load(gapChanges(sequence, limit, this::briefGap, gap -> new BriefGap(gap, 0)));
  }

  private <T> List<Change<Supplier<T>>> gapChanges(
      long sequence,
      int limit,
      Function<String, Optional<? extends T>> byId,
      Function<Gap, T> ofWithdrawn) {
    List<Change<Supplier<T>>> all =
        new ArrayList<>(after(Layout.GAP_CHANGES, sequence, limit, byId));
    for (Change<Gap> end : WithdrawnGaps.after(sequence, limit, reading)) {
      all.add(new Change<>(end.sequence(), () -> ofWithdrawn.apply(end.value())));
    }
    return all.stream().sorted(Comparator.comparingLong(Change::sequence)).limit(limit).toList();
  }

  private Optional<BriefGap> briefGap(String id) {
    return Optional.ofNullable(reading.get(Layout.gap(id), StoredGap.class))
        .map(stored -> new BriefGap(stored.trusted(), suspects.idsOf(id).size()));
  }

  @Override
  public List<Change<Written>> jsonAfter(long sequence, int limit, Set<Written.Kind> kinds) {
    List<Change<Supplier<Written>>> all = new ArrayList<>();
    if (kinds.contains(Written.Kind.REPORT)) {
      all.addAll(after(Layout.REPORT_CHANGES, sequence, limit, this::reportAsJson));
    }
    if (kinds.contains(Written.Kind.GAP)) {
      all.addAll(
          gapChanges(
              sequence, limit, id -> gap(id).map(ArchiveReader::asJson), ArchiveReader::asJson));
    }
    if (kinds.contains(Written.Kind.SUSPECT)) {
      all.addAll(after(Layout.SUSPECT_CHANGES, sequence, limit, this::suspectAsJson));
    }
    if (kinds.contains(Written.Kind.CONFIRMED)) {
      all.addAll(after(Layout.CONFIRMATIONS, sequence, limit, this::confirmationAsJson));
    }
    return load(
        all.stream().sorted(Comparator.comparingLong(Change::sequence)).limit(limit).toList());
  }

  private Optional<Written> reportAsJson(String id) {
    return stored(id).map(stored -> new Written(Written.Kind.REPORT, stored.json()));
  }

  private Optional<Written> suspectAsJson(String id) {
    return Optional.of(SuspectFeed.read(reading, suspects, id));
  }

  private Optional<Written> confirmationAsJson(String id) {
    return Optional.of(SuspectFeed.readConfirmation(reading, id));
  }

  private static Written asJson(Gap gap) {
    return new Written(Written.Kind.GAP, Codec.text(gap));
  }

  @Override
  public JsonPage searchJson(ReportSearch search, @Nullable String page, int limit) {
    List<String> found = new ArrayList<>();
    String next =
        search(
            reportIndexes(), search, page, limit, id -> found.add(stored(id).orElseThrow().json()));
    return new JsonPage(found, next);
  }

  @Override
  public Page suspects(ReportSearch search, @Nullable String page, int limit) {
    List<Report> found = new ArrayList<>();
    String next =
        search(suspectIndexes(), search, page, limit, id -> found.add(suspect(id).orElseThrow()));
    return new Page(found, next);
  }

  private SearchIndexes suspectIndexes() {
    return new SearchIndexes(reading, Layout.OF_SUSPECTS, this::suspect);
  }

  private SearchIndexes reportIndexes() {
    return new SearchIndexes(reading, "", this::report);
  }

  /** Has each id of one page read, and gives the next page. */
  private @Nullable String search(
      SearchIndexes indexes,
      ReportSearch search,
      @Nullable String page,
      int limit,
      Consumer<String> read) {
    if (page != null && !page.matches("[0-9a-f]{16}.+")) {
      throw new RefusedException("the page is not one that an earlier answer gave as its next");
    }
    List<String> places = indexes.places(indexes.withWholeGroup(search), page, limit + 1);
    bytesSkipped = bytesRead();
    for (int at = 0; at < places.size(); at++) {
      if (at == limit || (at > 0 && isPageFull())) {
        return places.get(at);
      }
      read.accept(Layout.idAt(places.get(at)));
    }
    return null;
  }

  @Override
  public List<Group> groupsOf(ReportSearch search) {
    return new GroupReader(reading, reportIndexes()).ofReports(search);
  }

  @Override
  public Optional<Group> groupOf(String report) {
    return stored(report)
        .flatMap(it -> groupsOf(ReportSearch.ALL.inGroup(it.group())).stream().findAny());
  }

  @Override
  public List<Group> suspectGroups(ReportSearch search) {
    return new GroupReader(reading, suspectIndexes()).ofSuspects(search, suspects);
  }

  @Override
  public Map<String, String> links() {
    return StoredLinks.read(reading);
  }

  @Override
  public List<String> setsWithHistory() {
    List<String> names = new ArrayList<>();
    reading.ascend(Layout.SET_VERSIONS, "", (name, versions) -> names.add(name));
    return names;
  }

  @Override
  public List<GivenUpChange> givenUp(String after) {
    List<GivenUpChange> page = new ArrayList<>();
    long before = reading.bytesRead();
    reading.ascend(
        Layout.GIVEN_UP,
        after + " ",
        (id, json) ->
            page.add(Codec.read(json, KeptChange.class).change())
                && reading.bytesRead() - before < PAGE_BYTES);
    return page;
  }

  @Override
  public List<AuditEntry> audit(@Nullable String set, long before, int limit) {
    return Audit.read(reading, set, before, limit);
  }

  @Override
  public List<SetVersion> versionsOf(String set, int textOf) {
    return SetHistory.read(reading, set, textOf);
  }

  @Override
  public List<Change<String>> refusedBy(String consumer, long after, int limit) {
    List<Change<String>> changes = new ArrayList<>();
    reading.ascend(
        Layout.refusedBy(consumer),
        Layout.sortable(after + 1),
        (change, id) ->
            changes.add(new Change<>(Layout.number(change), new String(id, StandardCharsets.UTF_8)))
                && changes.size() < limit);
    return changes;
  }

  @Override
  public LeftTriggers leftTriggers() {
    return LeftTriggers.of(coverage().values(), Keys.PARTITIONS);
  }

  @Override
  public Map<Integer, Judged> coverage() {
    return CoverageWriter.read(reading);
  }

  @Override
  public List<Sighting> catalog() {
    return StoredCatalog.read(reading);
  }

  private Optional<StoredReport> stored(String id) {
    StoredReport stored = reading.get(Layout.report(id), StoredReport.class);
    PackedReport packed = stored == null ? null : stored.packed();
    bytesUnpacked += packed == null ? 0 : packed.jsonBytes() - packed.deflated().length;
    return Optional.ofNullable(stored);
  }

  private boolean isPageFull() {
    return bytesRead() - bytesSkipped > PAGE_BYTES;
  }

  private long bytesRead() {
    return reading.bytesRead() + bytesUnpacked + suspects.bytesUnpacked();
  }

  private Gap withKeys(StoredGap stored) {
    Set<Map<String, Object>> keys = new LinkedHashSet<>();
    for (String list : stored.keyLists()) {
      String at = Layout.keysOf(stored.gap().id()) + list;
      keys.addAll(Objects.requireNonNull(reading.get(at, Layout.KeyList.class)).keys());
    }
    return keys.isEmpty() ? stored.trusted() : stored.trusted().withKeys(List.copyOf(keys));
  }

  /** The next changes in one index, not yet loaded. */
  private <T> List<Change<Supplier<T>>> after(
      String changes, long sequence, int limit, Function<String, Optional<? extends T>> find) {
    List<Change<Supplier<T>>> found = new ArrayList<>();
    reading.ascend(
        changes,
        Layout.sortable(sequence) + Database.LAST,
        (number, id) ->
            found.size() < limit
                && found.add(
                    new Change<>(
                        Layout.number(number),
                        () -> find.apply(Codec.read(id, String.class)).orElseThrow())));
    return found;
  }

  private <T> List<Change<T>> load(List<Change<Supplier<T>>> changes) {
    List<Change<T>> page = new ArrayList<>();
    for (Change<Supplier<T>> change : changes) {
      page.add(new Change<>(change.sequence(), change.value().get()));
      if (isPageFull()) {
        break;
      }
    }
    return page;
  }
}

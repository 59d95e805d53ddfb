package io.causeline.ledger.store;

import io.causeline.ledger.RefusedException;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.store.Layout.StoredGap;
import io.causeline.ledger.store.Layout.StoredGroup;
import io.causeline.ledger.store.Layout.StoredReport;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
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
    return load(after(Layout.GAP_CHANGES, sequence, limit, this::gap));
  }

  @Override
  public List<Change<Written>> jsonAfter(long sequence, int limit, Set<Written.Kind> kinds) {
    List<Change<Supplier<Written>>> all = new ArrayList<>();
    if (kinds.contains(Written.Kind.REPORT)) {
      all.addAll(after(Layout.REPORT_CHANGES, sequence, limit, this::reportAsJson));
    }
    if (kinds.contains(Written.Kind.GAP)) {
      all.addAll(after(Layout.GAP_CHANGES, sequence, limit, this::gapAsJson));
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

  private Optional<Written> gapAsJson(String id) {
    return gap(id).map(gap -> new Written(Written.Kind.GAP, Codec.text(gap)));
  }

  @Override
  public Page search(ReportSearch search, @Nullable String page, int limit) {
    return search(reportIndexes(), search, page, limit);
  }

  @Override
  public Page suspects(ReportSearch search, @Nullable String page, int limit) {
    return search(suspectIndexes(), search, page, limit);
  }

  private SearchIndexes suspectIndexes() {
    return new SearchIndexes(reading, Layout.OF_SUSPECTS, this::suspect);
  }

  private SearchIndexes reportIndexes() {
    return new SearchIndexes(reading, "", this::report);
  }

  private Page search(
      SearchIndexes indexes, ReportSearch search, @Nullable String page, int limit) {
    if (page != null && !page.matches("[0-9a-f]{16}.+")) {
      throw new RefusedException("the page is not one that an earlier answer gave as its next");
    }
    List<String> places = indexes.places(indexes.withWholeGroup(search), page, limit + 1);
    bytesSkipped = bytesRead();
    List<Report> reports = new ArrayList<>();
    for (String place : places) {
      if (reports.size() == limit || (!reports.isEmpty() && isPageFull())) {
        return new Page(reports, place);
      }
      reports.add(indexes.at(place));
    }
    return new Page(reports, null);
  }

  @Override
  public List<Group> groupsOf(ReportSearch given) {
    ReportSearch search = reportIndexes().withWholeGroup(given);
    List<Group> groups = new ArrayList<>();
    if (search.isNarrow()) {
      groups.addAll(count(search, this::groupAt));
    } else {
      reading.ascend(
          Layout.GROUPS,
          "",
          (id, json) -> {
            groups.addAll(count(search, id, Codec.read(json, StoredGroup.class)));
            return true;
          });
    }
    groups.sort(Comparator.comparingLong(Group::count).reversed());
    return groups;
  }

  /** A group's own index spares the reading of its reports. */
  private List<Group> count(ReportSearch search, String id, StoredGroup stored) {
    if ((search.rule() != null && !search.rule().equals(stored.rule()))
        || (search.group() != null && !search.group().equals(id))) {
      return List.of();
    }
    return search.from() == null && search.to() == null
        ? List.of(wholeGroup(id, stored))
        : count(new ReportSearch(null, null, null, id, search.from(), search.to()), place -> id);
  }

  private List<Group> count(ReportSearch search, Function<String, String> groupOf) {
    return count(
        reportIndexes(),
        search,
        groupOf,
        (id, place) -> Objects.requireNonNull(reading.get(Layout.GROUPS + id, StoredGroup.class)));
  }

  /** Suspects come and go, so no count of them is stored. Their groups' indexes are read. */
  @Override
  public List<Group> suspectGroups(ReportSearch given) {
    SearchIndexes indexes = suspectIndexes();
    ReportSearch search = indexes.withWholeGroup(given);
    BiFunction<String, String, StoredGroup> describe =
        (id, place) -> StoredGroup.emptyLike(indexes.at(place));
    List<Group> groups = new ArrayList<>();
    if (search.isNarrow()) {
      groups.addAll(
          count(indexes, search, place -> suspects.groupOf(Layout.idAt(place)), describe));
    } else {
      for (String id : search.group() != null ? List.of(search.group()) : indexes.groupIds()) {
        groups.addAll(count(indexes, search.inGroup(id), place -> id, describe));
      }
    }
    groups.sort(Comparator.comparingLong(Group::count).reversed());
    return groups;
  }

  /** {@code describe} is given a group's id, and the place of its latest member. */
  private List<Group> count(
      SearchIndexes indexes,
      ReportSearch search,
      Function<String, String> groupOf,
      BiFunction<String, String, StoredGroup> describe) {
    record Tally(long count, String first, String last) {}
    Map<String, Tally> tallies = new TreeMap<>();
    indexes.forEachPlace(
        search.fromTheEarliest(),
        place ->
            tallies.merge(
                groupOf.apply(place),
                new Tally(1, place, place),
                (old, next) -> new Tally(old.count + 1, old.first, next.last)));
    List<Group> groups = new ArrayList<>();
    tallies.forEach(
        (id, tally) ->
            groups.add(
                group(id, describe.apply(id, tally.last), tally.count, tally.first, tally.last)));
    return groups;
  }

  private String groupAt(String place) {
    return Objects.requireNonNull(
            reading.get(Layout.report(Layout.idAt(place)), StoredReport.class))
        .group();
  }

  @Override
  public List<String> setsWithHistory() {
    List<String> names = new ArrayList<>();
    reading.ascend(Layout.SET_VERSIONS, "", (name, versions) -> names.add(name));
    return names;
  }

  @Override
  public List<SetVersion> versionsOf(String set, int textOf) {
    return SetHistory.read(reading, set, textOf);
  }

  @Override
  public List<Long> refusedBy(String consumer, long after, int limit) {
    List<Long> changes = new ArrayList<>();
    reading.ascend(
        Layout.refusedBy(consumer),
        Layout.sortable(after + 1),
        (change, mark) -> changes.add(Layout.number(change)) && changes.size() < limit);
    return changes;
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

  private Group wholeGroup(String id, StoredGroup stored) {
    List<String> ends = new ArrayList<>();
    reading.ascend(Layout.byGroup(id), "", (place, none) -> !ends.add(place));
    reading.descend(Layout.byGroup(id), Database.LAST, (place, none) -> !ends.add(place));
    return group(id, stored, stored.count(), ends.get(0), ends.get(1));
  }

  private Group group(String id, StoredGroup stored, long count, String first, String last) {
    GroupMarks marks = GroupMarks.of(stored.rule(), reading);
    StoredGroup described =
        marks.all().isEmpty()
            ? stored
            : stored(Layout.idAt(last))
                .map(it -> marks.described(stored, it.asPacked()))
                .orElse(stored);
    return new Group(
        id,
        stored.rule(),
        stored.clause(),
        stored.shape(),
        Objects.requireNonNullElse(stored.matches(), List.of()),
        count,
        Layout.timeAt(first),
        Layout.timeAt(last),
        Layout.idAt(last),
        marks.shown(described, this::now));
  }

  private long now() {
    return Objects.requireNonNull(reading.get(Layout.HEAD, Head.class)).time;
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

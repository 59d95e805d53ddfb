package io.causeline.ledger.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.causeline.ledger.GroupMark;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings.Group;
import io.causeline.ledger.store.Layout.StoredGroup;
import io.causeline.ledger.store.Layout.StoredReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts the reports, or the suspects, that fit a search by their groups. */
final class GroupReader {
  /** How often a bug comes is told from so many of its latest reports. */
  private static final int LATEST = 50;

  private final Database.Reading reading;
  private final SearchIndexes indexes;
  private final VersionsReader versions;

  /** How many fit, and the places of the earliest and the latest. */
  private record Tally(long count, String first, String last) {}

  GroupReader(Database.Reading reading, SearchIndexes indexes) {
    this.reading = reading;
    this.indexes = indexes;
    versions = new VersionsReader(reading);
  }

  List<Group> ofReports(ReportSearch given) {
    ReportSearch search = indexes.withWholeGroup(given);
    List<Group> groups = new ArrayList<>();
    if (search.isNarrow()) {
      groups.addAll(count(search, place -> reportAt(place).group(), (id, place) -> stored(id)));
    } else if (search.group() != null) {
      StoredGroup stored = reading.get(Layout.GROUPS + search.group(), StoredGroup.class);
      groups.addAll(stored == null ? List.of() : count(search, search.group(), stored));
    } else {
      reading.ascend(
          Layout.GROUPS,
          "",
          (id, json) -> {
            groups.addAll(count(search, id, Codec.read(json, StoredGroup.class)));
            return true;
          });
    }
    return largestFirst(groups);
  }

  /** Suspects come and go, so no count of them is stored. Their groups' indexes are read. */
  List<Group> ofSuspects(ReportSearch given, SuspectReader suspects) {
    ReportSearch search = indexes.withWholeGroup(given);
    BiFunction<String, String, StoredGroup> describe =
        (id, place) -> StoredGroup.emptyLike(indexes.at(place));
    List<Group> groups = new ArrayList<>();
    if (search.isNarrow()) {
      groups.addAll(count(search, place -> suspects.groupOf(Layout.idAt(place)), describe));
    } else {
      for (String id : search.group() != null ? List.of(search.group()) : indexes.groupIds()) {
        groups.addAll(count(search.inGroup(id), place -> id, describe));
      }
    }
    return largestFirst(groups);
  }

  private static List<Group> largestFirst(List<Group> groups) {
    groups.sort(Comparator.comparingLong(Group::count).reversed());
    return groups;
  }

  /** A group's own index spares the reading of its reports. */
  private List<Group> count(ReportSearch search, String id, StoredGroup stored) {
    if (search.rule() != null && !search.rule().equals(stored.rule())) {
      return List.of();
    }
    ReportSearch own = new ReportSearch(null, null, null, id, search.from(), search.to());
    if (search.from() != null || search.to() != null) {
      return count(own, place -> id, (same, place) -> stored);
    }
    String first = indexes.places(own.fromTheEarliest(), null, 1).get(0);
    String last = indexes.places(own, null, 1).get(0);
    return List.of(group(id, stored, new Tally(stored.count(), first, last)));
  }

  /** {@code describe} is given a group's id, and the place of its latest member. */
  private List<Group> count(
      ReportSearch search,
      Function<String, String> groupOf,
      BiFunction<String, String, StoredGroup> describe) {
    Map<String, Tally> tallies = new TreeMap<>();
    indexes.forEachPlace(
        search.fromTheEarliest(),
        place ->
            tallies.merge(
                groupOf.apply(place),
                new Tally(1, place, place),
                (old, next) -> new Tally(old.count + 1, old.first, next.last)));
    List<Group> groups = new ArrayList<>();
    tallies.forEach((id, tally) -> groups.add(group(id, describe.apply(id, tally.last), tally)));
    return groups;
  }

  private StoredGroup stored(String id) {
    return requireNonNull(reading.get(Layout.GROUPS + id, StoredGroup.class));
  }

  private StoredReport reportAt(String place) {
    return requireNonNull(reading.get(Layout.report(Layout.idAt(place)), StoredReport.class));
  }

  private Group group(String id, StoredGroup stored, Tally tally) {
    return new Group(
        id,
        stored.rule(),
        stored.clause(),
        stored.shape(),
        requireNonNullElse(stored.matches(), List.of()),
        tally.count,
        Layout.timeAt(tally.first),
        Layout.timeAt(tally.last),
        Layout.idAt(tally.last),
        markOf(stored, tally.last),
        everyMs(id),
        versions.of(id, stored));
  }

  private @Nullable GroupMark markOf(StoredGroup stored, String last) {
    GroupMarks marks = GroupMarks.of(stored.rule(), reading);
    StoredReport latest =
        marks.all().isEmpty()
            ? null
            : reading.get(Layout.report(Layout.idAt(last)), StoredReport.class);
    return marks.shown(
        latest == null ? stored : marks.described(stored, latest.asPacked()),
        () -> requireNonNull(reading.get(Layout.HEAD, Head.class)).time);
  }

  private @Nullable Long everyMs(String id) {
    List<String> latest = indexes.places(ReportSearch.ALL.inGroup(id), null, LATEST);
    int steps = latest.size() - 1;
    return steps < 1
        ? null
        : (Layout.number(latest.get(0)) - Layout.number(latest.get(steps))) / steps / 1_000;
  }
}

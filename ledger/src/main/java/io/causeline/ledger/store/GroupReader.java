package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.causeline.ledger.Codec;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings.Group;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import io.causeline.ledger.layout.Layout.StoredReport;
import io.causeline.ledger.layout.SearchIndexes;
import io.causeline.ledger.layout.SuspectReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private record Tally(long count, String first, String last) {
    Tally plus(Tally more) {
      return new Tally(
          count + more.count,
          first.compareTo(more.first) < 0 ? first : more.first,
          last.compareTo(more.last) > 0 ? last : more.last);
    }
  }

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
        if (search.rule() == null || indexes.isOfRule(id, search.rule())) {
          tally(search, id, null)
              .ifPresent(it -> groups.add(group(search, id, describe.apply(id, it.last), it)));
        }
      }
    }
    return largestFirst(groups);
  }

  private static List<Group> largestFirst(List<Group> groups) {
    groups.sort(Comparator.comparingLong(Group::count).reversed().thenComparing(Group::id));
    return groups;
  }

  /** A group's own index spares the reading of its reports. */
  private List<Group> count(ReportSearch search, String id, StoredGroup stored) {
    if (search.rule() != null && !search.rule().equals(stored.rule())) {
      return List.of();
    }
    return tally(search, id, stored.count()).map(it -> group(search, id, stored, it)).stream()
        .toList();
  }

  /**
   * Of one group, within the search's time. {@code total} is the whole group's count, if that is
   * known.
   */
  private Optional<Tally> tally(ReportSearch search, String id, @Nullable Long total) {
    ReportSearch own = new ReportSearch(null, null, null, id, search.from(), search.to());
    List<String> earliest = indexes.places(own.fromTheEarliest(), null, 1);
    if (earliest.isEmpty()) {
      return Optional.empty();
    }
    String first = earliest.get(0);
    String last = indexes.places(own, null, 1).get(0);
    boolean isWhole = search.from() == null && search.to() == null;
    long count = isWhole && total != null ? total : indexes.count(id, first, last);
    return Optional.of(new Tally(count, first, last));
  }

  /** {@code describe} is given a group's id, and the place of its latest member. */
  private List<Group> count(
      ReportSearch search,
      Function<String, String> groupOf,
      BiFunction<String, String, StoredGroup> describe) {
    Map<String, Tally> tallies = new HashMap<>();
    // Probing for the rule at each place would cost more than counting all groups.
    ReportSearch anyRule =
        new ReportSearch(
            null,
            search.key(),
            search.actor(),
            search.group(),
            search.from(),
            search.to(),
            true,
            search.trace());
    indexes.forEachPlace(
        anyRule,
        (place, group) -> {
          if (group.length > 0 || isOfRule(place, search)) {
            String id = group.length > 0 ? new String(group, UTF_8) : groupOf.apply(place);
            tallies.merge(id, new Tally(1, place, place), Tally::plus);
          }
        });
    List<Group> groups = new ArrayList<>();
    tallies.forEach(
        (id, tally) -> {
          if (isOfRule(tally.last, search)) {
            groups.add(group(search, id, describe.apply(id, tally.last), tally));
          }
        });
    return groups;
  }

  private boolean isOfRule(String place, ReportSearch search) {
    return search.rule() == null || indexes.isAtRule(place, search.rule());
  }

  private StoredGroup stored(String id) {
    return requireNonNull(reading.get(Layout.GROUPS + id, StoredGroup.class));
  }

  private StoredReport reportAt(String place) {
    return requireNonNull(reading.get(Layout.report(Layout.idAt(place)), StoredReport.class));
  }

  private Group group(ReportSearch search, String id, StoredGroup stored, Tally tally) {
    boolean isWhole =
        tally.count == stored.count()
            || (!search.isNarrow() && search.from() == null && search.to() == null);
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
        isWhole ? everyMs(id) : null,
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

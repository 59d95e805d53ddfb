package io.causeline.ledger.store;

import io.causeline.ledger.RefusedException;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SoughtKey;
import io.causeline.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the places that fit a search, in the indexes of the reports or of the suspects. */
final class SearchIndexes {
  private static final int PLACES_AT_ONCE = 5_000;
  private static final int GROUP_DIGITS = 32;
  private static final int GROUP_DIGITS_LEAST = 6;

  private final Database.Reading reading;
  private final String space;
  private final Function<String, Optional<Report>> find;

  SearchIndexes(Database.Reading reading, String space, Function<String, Optional<Report>> find) {
    this.reading = reading;
    this.space = space;
    this.find = find;
  }

  Report at(String place) {
    return find.apply(Layout.idAt(place)).orElseThrow();
  }

  /** The indexes hold values in their normal form, and a search gives them as the user has them. */
  List<String> places(ReportSearch search, @Nullable String page, int limit) {
    SoughtKey key = search.key() == null ? null : SoughtKey.of(search.key());
    String text = key == null ? null : key.text();
    String number = key == null ? null : key.number();
    Comparator<String> order =
        search.earliestFirst() ? Comparator.naturalOrder() : Comparator.reverseOrder();
    Set<String> places = new TreeSet<>(order);
    places.addAll(walk(search, text, page, limit, place -> true));
    if (number != null && !number.equals(text)) {
      // 1.10 is the number 1.1, but not the text "1.1", which the index spells alike.
      places.addAll(walk(search, number, page, limit, place -> hasNumber(at(place), number)));
    }
    return places.stream().limit(limit).toList();
  }

  /** The same search, with the whole id of the group of which it has the first digits. */
  ReportSearch withWholeGroup(ReportSearch search) {
    String start = search.group();
    if (start == null || start.isEmpty() || start.length() >= GROUP_DIGITS) {
      return search;
    }
    List<String> ids = groupIds().stream().filter(id -> id.startsWith(start)).toList();
    if (ids.isEmpty()) {
      return search;
    } else if (ids.size() > 1 || start.length() < GROUP_DIGITS_LEAST) {
      throw new RefusedException(
          "give more digits of the group's id, and at least " + GROUP_DIGITS_LEAST);
    }
    return search.inGroup(ids.get(0));
  }

  /** It reads one key of each group. */
  List<String> groupIds() {
    List<String> ids = new ArrayList<>();
    for (int known = -1; known < ids.size(); ) {
      known = ids.size();
      String after =
          known == 0
              ? ""
              : Layout.byGroup(ids.get(known - 1)).substring(Layout.BY_GROUP.length())
                  + Database.LAST;
      reading.ascend(
          space + Layout.BY_GROUP, after, (key, none) -> !ids.add(key.split("/", -1)[1]));
    }
    return ids;
  }

  /** Holds only a page of them at a time. */
  void forEachPlace(ReportSearch search, Consumer<String> visitor) {
    String page = null;
    do {
      List<String> places = places(search, page, PLACES_AT_ONCE + 1);
      places.stream().limit(PLACES_AT_ONCE).forEach(visitor);
      page = places.size() > PLACES_AT_ONCE ? places.get(PLACES_AT_ONCE) : null;
    } while (page != null);
  }

  /** Walks the index that is likely to be the shortest, and probes the others. */
  private List<String> walk(
      ReportSearch search,
      @Nullable String key,
      @Nullable String page,
      int limit,
      Predicate<String> fits) {
    List<String> indexes = new ArrayList<>();
    Optional.ofNullable(search.trace()).map(Layout::byTrace).ifPresent(indexes::add);
    Optional.ofNullable(key).map(Layout::byKey).ifPresent(indexes::add);
    Optional.ofNullable(search.actor())
        .map(actor -> Layout.byActor(withNormalId(actor)))
        .ifPresent(indexes::add);
    Optional.ofNullable(search.group()).map(Layout::byGroup).ifPresent(indexes::add);
    Optional.ofNullable(search.rule()).map(Layout::byRule).ifPresent(indexes::add);
    String walked = space + (indexes.isEmpty() ? Layout.BY_TIME : indexes.remove(0));
    String latest = (search.to() == null ? "" : Layout.sortable(search.to())) + Database.LAST;
    String earliest = search.from() == null ? "" : Layout.sortable(search.from());
    List<String> places = new ArrayList<>();
    BiPredicate<String, byte[]> visitor =
        (place, none) -> {
          if (place.compareTo(earliest) < 0 || place.compareTo(latest) > 0) {
            return false;
          }
          if (indexes.stream().allMatch(index -> reading.has(space + index + place))
              && fits.test(place)) {
            places.add(place);
          }
          return places.size() < limit;
        };
    if (search.earliestFirst()) {
      reading.ascend(
          walked, page != null && page.compareTo(earliest) > 0 ? page : earliest, visitor);
    } else {
      reading.descend(walked, page != null && page.compareTo(latest) < 0 ? page : latest, visitor);
    }
    return places;
  }

  private static String withNormalId(String actor) {
    int id = actor.indexOf('/') + 1;
    return actor.substring(0, id) + SoughtKey.of(actor.substring(id)).text();
  }

  /** One of its {@link FurtherKeys} is not among its bindings, and may be a number. */
  private static boolean hasNumber(Report report, String number) {
    List<Object> alike =
        report.bindings().values().stream()
            .filter(it -> number.equals(String.valueOf(it)))
            .toList();
    return alike.isEmpty() || alike.stream().anyMatch(Number.class::isInstance);
  }
}

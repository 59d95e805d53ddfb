package io.causeline.ledger.layout;

import io.causeline.ledger.RefusedException;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SoughtKey;
import io.causeline.ledger.disk.Database;
import io.causeline.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the places that fit a search, in the indexes of the reports or of the suspects. */
public final class SearchIndexes {
  private static final int GROUP_DIGITS = 32;
  private static final int GROUP_DIGITS_LEAST = 6;

  private final Database.Reading reading;
  private final String space;
  private final Function<String, Optional<Report>> find;

  public SearchIndexes(
      Database.Reading reading, String space, Function<String, Optional<Report>> find) {
    this.reading = reading;
    this.space = space;
    this.find = find;
  }

  public Report at(String place) {
    return find.apply(Layout.idAt(place)).orElseThrow();
  }

  /** The indexes hold values in their normal form, and a search gives them as the user has them. */
  public List<String> places(ReportSearch search, @Nullable String page, int limit) {
    Comparator<String> order =
        search.earliestFirst() ? Comparator.naturalOrder() : Comparator.reverseOrder();
    Set<String> places = new TreeSet<>(order);
    for (Spelling spelling : spellings(search)) {
      List<String> own = new ArrayList<>();
      walk(search, spelling, page, (place, group) -> own.add(place) && own.size() < limit);
      places.addAll(own);
    }
    return places.stream().limit(limit).toList();
  }

  /** One way in which the index may have the search's key. No place fits two. */
  private record Spelling(@Nullable String key, Predicate<String> fits) {}

  private List<Spelling> spellings(ReportSearch search) {
    SoughtKey key = search.key() == null ? null : SoughtKey.of(search.key());
    Spelling asText = new Spelling(key == null ? null : key.text(), place -> true);
    String number = key == null ? null : key.number();
    if (key == null || number == null || number.equals(key.text())) {
      return List.of(asText);
    }
    // 1.10 is the number 1.1, but not the text "1.1", which the index spells alike.
    Predicate<String> onlyAsNumber =
        place ->
            !reading.has(space + Layout.byKey(key.text()) + place) && hasNumber(at(place), number);
    return List.of(asText, new Spelling(number, onlyAsNumber));
  }

  /** The same search, with the whole id of the group of which it has the first digits. */
  public ReportSearch withWholeGroup(ReportSearch search) {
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
  public List<String> groupIds() {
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

  /**
   * In no order. Each comes with its group's id in bytes if the index has that, and else with none.
   */
  public void forEachPlace(ReportSearch search, BiConsumer<String, byte[]> visitor) {
    for (Spelling spelling : spellings(search)) {
      walk(
          search.fromTheEarliest(),
          spelling,
          null,
          (place, group) -> {
            visitor.accept(place, group);
            return true;
          });
    }
  }

  /** How many of a group's places lie from one of them to another. */
  public long count(String group, String first, String last) {
    String index = space + Layout.byGroup(group);
    return reading.count(index + first, index + last) + 1;
  }

  /** A group has one rule, so any of its members tells. */
  public boolean isOfRule(String group, String rule) {
    return places(ReportSearch.ALL.inGroup(group), null, 1).stream()
        .anyMatch(place -> isAtRule(place, rule));
  }

  public boolean isAtRule(String place, String rule) {
    return reading.has(space + Layout.byRule(rule) + place);
  }

  /** Walks the index that is likely to be the shortest, and probes the others. */
  private void walk(
      ReportSearch search,
      Spelling spelling,
      @Nullable String page,
      BiPredicate<String, byte[]> taker) {
    if (search.group() != null
        && search.rule() != null
        && !isOfRule(search.group(), search.rule())) {
      return;
    }
    List<String> indexes = new ArrayList<>();
    Optional.ofNullable(search.trace()).map(Layout::byTrace).ifPresent(indexes::add);
    Optional.ofNullable(spelling.key).map(Layout::byKey).ifPresent(indexes::add);
    Optional.ofNullable(search.actor())
        .map(actor -> Layout.byActor(withNormalId(actor)))
        .ifPresent(indexes::add);
    Optional.ofNullable(search.group()).map(Layout::byGroup).ifPresent(indexes::add);
    Optional.ofNullable(search.rule()).map(Layout::byRule).ifPresent(indexes::add);
    String walked = space + (indexes.isEmpty() ? Layout.BY_TIME : indexes.remove(0));
    String latest = (search.to() == null ? "" : Layout.sortable(search.to())) + Database.LAST;
    String earliest = search.from() == null ? "" : Layout.sortable(search.from());
    BiPredicate<String, byte[]> visitor =
        (place, group) -> {
          if (place.compareTo(earliest) < 0 || place.compareTo(latest) > 0) {
            return false;
          }
          for (String index : indexes) {
            if (!reading.has(space + index + place)) {
              return true;
            }
          }
          return !spelling.fits.test(place) || taker.test(place, group);
        };
    if (search.earliestFirst()) {
      reading.ascend(
          walked, page != null && page.compareTo(earliest) > 0 ? page : earliest, visitor);
    } else {
      reading.descend(walked, page != null && page.compareTo(latest) < 0 ? page : latest, visitor);
    }
  }

  private static String withNormalId(String actor) {
    int id = actor.indexOf('/') + 1;
    return actor.substring(0, id) + SoughtKey.of(actor.substring(id)).text();
  }

  /** One of its {@code FurtherKeys} is not among its bindings, and may be a number. */
  private static boolean hasNumber(Report report, String number) {
    List<Object> alike =
        report.bindings().values().stream()
            .filter(it -> number.equals(String.valueOf(it)))
            .toList();
    return alike.isEmpty() || alike.stream().anyMatch(Number.class::isInstance);
  }
}

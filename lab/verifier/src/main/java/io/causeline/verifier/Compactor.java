package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Shrinks reports and gaps as they are read. A watcher keeps every version of each, and a version
 * repeats nearly all of the one before. Threads may share it.
 */
public final class Compactor {
  private final Map<Map<String, Object>, Map<String, Object>> keys = new ConcurrentHashMap<>();
  private final Map<String, Report> latestById = new ConcurrentHashMap<>();

  /** An equal report, which shares its events and links with the version that came before. */
  public Report compact(Report report) {
    return latestById.merge(report.id(), report, Compactor::sharing);
  }

  private static Report sharing(Report earlier, Report report) {
    return earlier.equals(report)
        ? earlier
        : report.withChain(
            report.complete(),
            report.matches(),
            sharing(earlier.events(), report.events()),
            sharing(earlier.links(), report.links()));
  }

  private static <T> List<T> sharing(List<T> earlier, List<T> items) {
    Map<T, T> known = new HashMap<>();
    earlier.forEach(item -> known.put(item, item));
    return items.stream().map(item -> known.getOrDefault(item, item)).toList();
  }

  /** For a gap as it stands. A suspect that came without its chain cannot be judged. */
  public Gap compactWithSuspects(Gap gap) {
    return compact(gap)
        .withSuspects(
            gap.suspects().stream()
                .filter(it -> !it.events().isEmpty())
                .map(this::compact)
                .toList());
  }

  /** The same triggers in less room, with no suspects. */
  public Gap compact(Gap gap) {
    Gap bare = gap.withSuspects(List.of());
    return gap.keys() == null
        ? bare
        : bare.withKeys(
            gap.keys().stream()
                .map(key -> keys.computeIfAbsent(small(key), first -> first))
                .toList());
  }

  /** The JDK's immutable maps are a third the size of the parser's, but cannot hold a null. */
  private static Map<String, Object> small(Map<String, Object> key) {
    return key.values().stream().anyMatch(Objects::isNull) ? key : Map.copyOf(key);
  }
}

package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Shrinks reports and gaps as they are read. A watcher keeps every version of each, and a version
 * repeats nearly all of the one before. For one thread.
 */
public final class Compactor {
  private final Map<Object, Object> firstCopies = new HashMap<>();

  /** An equal report, which shares its events and links with those that came before. */
  public Report compact(Report report) {
    return report.withChain(
        report.complete(),
        report.matches(),
        report.events().stream().map(this::shared).toList(),
        report.links().stream().map(this::shared).toList());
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
        : bare.withKeys(gap.keys().stream().map(key -> shared(small(key))).toList());
  }

  /** The JDK's immutable maps are a third the size of the parser's, but cannot hold a null. */
  private static Map<String, Object> small(Map<String, Object> key) {
    return key.values().stream().anyMatch(Objects::isNull) ? key : Map.copyOf(key);
  }

  @SuppressWarnings("unchecked") // Events, links and keys are equal only to their own kind.
  private <T> T shared(T item) {
    return (T) firstCopies.computeIfAbsent(item, first -> first);
  }
}

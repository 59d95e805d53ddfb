package io.causeline.api;

import io.causeline.ledger.AgentNotes;
import io.causeline.report.Gap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Every gap, for an overview. A lost machine can leave millions of keys and thousands of suspects,
 * so only the first gaps are read with theirs.
 */
public final class GapSurvey {
  private static final int KEYS_READ = 20_000;
  private static final int SUSPECTS_READ = 200;

  private final Map<String, Gap> gaps = new LinkedHashMap<>();

  /** For each gap that was read in brief, how many suspects it has. */
  private final Map<String, Integer> brief = new HashMap<>();

  private long keys;
  private long suspects;

  boolean hasEnoughDetail() {
    return keys > KEYS_READ || suspects > SUSPECTS_READ;
  }

  void add(Change change) {
    Gap gap = change.brief() == null ? Objects.requireNonNull(change.gap()) : change.brief().gap();
    gaps.put(gap.id(), gap);
    keys += gap.keys() == null ? 0 : gap.keys().size();
    suspects += gap.suspects().size();
    if (change.brief() != null) {
      brief.put(gap.id(), change.brief().suspects());
    }
  }

  /** Earliest first. */
  public List<Gap> gaps() {
    return gaps.values().stream()
        .filter(gap -> !AgentNotes.isWithdrawn(gap))
        .sorted(Comparator.comparing(Gap::from))
        .toList();
  }

  /** Whether a gap lists keys that were not read. */
  public boolean lacksKeysOf(Gap gap) {
    return gap.keys() != null && brief.containsKey(gap.id());
  }

  /** How many suspects a gap has that were not read. */
  public int unreadSuspectsOf(Gap gap) {
    return brief.getOrDefault(gap.id(), 0);
  }
}

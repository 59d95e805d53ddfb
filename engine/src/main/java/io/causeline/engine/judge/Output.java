package io.causeline.engine.judge;

import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.gap.Unjudged;
import io.causeline.engine.plan.Check;
import io.causeline.report.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one partition has found since its findings were last collected. */
public final class Output {
  /** What is counted for each clause. */
  public enum Count {
    TRIGGERS,
    HELD,
    VIOLATED,
    UNCHECKED,
    ASSUMED
  }

  public static final int COUNTS = Count.values().length;

  public final List<Report> reports = new ArrayList<>();
  public final List<Unchecked> unchecked = new ArrayList<>();
  public final List<Unjudged> unjudged = new ArrayList<>();
  public final List<String> cleared = new ArrayList<>();

  /** By the frontier at which they were made, and then by clause and {@link Count}. */
  public final NavigableMap<Long, long[]> counts = new TreeMap<>();

  private long[] current = new long[0];
  private long currentFrontier;

  /** Joins a stretch to an earlier one for the same rules and reason. */
  public void addUnjudged(Unjudged stretch) {
    for (int at = 0; at < unjudged.size(); at++) {
      Unjudged known = unjudged.get(at);
      if (known.reason().equals(stretch.reason()) && known.rules().equals(stretch.rules())) {
        long from = Math.min(known.from(), stretch.from());
        long to = Math.max(known.to(), stretch.to());
        unjudged.set(at, new Unjudged(from, to, known.rules(), known.reason()));
        return;
      }
    }
    unjudged.add(stretch);
  }

  void count(long frontier, Check check, Count what) {
    int at = check.index * COUNTS + what.ordinal();
    if (frontier != currentFrontier || at >= current.length) {
      currentFrontier = frontier;
      current = counts.getOrDefault(frontier, new long[0]);
      current =
          at < current.length ? current : Arrays.copyOf(current, 2 * (check.index + 8) * COUNTS);
      counts.put(frontier, current);
    }
    current[at]++;
  }

  /** Removes and returns the counts that were made up to a time. */
  public NavigableMap<Long, long[]> takeCounts(long through) {
    if (counts.isEmpty()) {
      return new TreeMap<>();
    }
    NavigableMap<Long, long[]> taken = new TreeMap<>(counts.headMap(through, true));
    counts.headMap(through, true).clear();
    currentFrontier = 0;
    return taken;
  }
}

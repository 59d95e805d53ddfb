package io.causeline.api.webhook;

import io.causeline.report.Gap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a lasting loss be posted when it begins and when it ends. The ledger may restate it each
 * second: as an open gap, as a closed gap that grows, or as a run of short gaps.
 */
final class LastingGaps {
  static final Duration ENDED_AFTER = Duration.ofSeconds(15);

  /** These two bound what waits in memory during a loss that never ends. */
  private static final Duration HELD_LONGEST = Duration.ofHours(1);

  private static final int HELD_MOST = 5_000;

  private record Cause(String reason, List<String> rules, @Nullable List<String> nodes) {}

  private static final class Run {
    final Map<String, News.OfGap> held = new LinkedHashMap<>();
    final Map<String, Gap> posted = new HashMap<>();
    long postedAt;
    long statedAt;
    Instant through = Instant.MIN;

    void forget(String id) {
      held.remove(id);
      posted.remove(id);
    }
  }

  private final Set<String> open = new HashSet<>();
  private final Map<Cause, Run> runs = new HashMap<>();

  /** Whether to post this now. If not, it is old news, or {@link #due} will give it later. */
  boolean admit(News.OfGap news, long nanos) {
    Gap gap = news.gap();
    if (gap.to() == null) {
      runs.values().forEach(run -> run.forget(gap.id()));
      return open.add(gap.id());
    }
    // The node's own gap has told of the loss, so all that it touches can be posted together.
    boolean follows = !gap.isOfDeclaredLoss() && gap.incidentOrId().startsWith(Gap.DECLARED_LOSS);
    Cause cause =
        follows
            ? new Cause(gap.incidentOrId(), List.of(), null)
            : new Cause(gap.reason(), gap.rules(), gap.nodes());
    boolean begins = !runs.containsKey(cause);
    Run run = runs.computeIfAbsent(cause, it -> new Run());
    boolean goesOn = gap.to().isAfter(run.through);
    boolean known = run.posted.containsKey(gap.id()) || run.held.containsKey(gap.id());
    // A gap that gains rules or nodes moves to another run. No earlier version may follow this one.
    run.held.remove(gap.id());
    runs.values().stream().filter(other -> !other.equals(run)).forEach(it -> it.forget(gap.id()));
    run.statedAt = nanos;
    run.through = goesOn ? gap.to() : run.through;
    if (begins) {
      run.postedAt = nanos;
    }
    if (!follows && (open.remove(gap.id()) || begins || !(goesOn || known))) {
      run.posted.put(gap.id(), gap);
      return true;
    }
    if (!gap.equals(run.posted.get(gap.id()))) {
      run.held.put(gap.id(), news);
    }
    return false;
  }

  /** The gaps that were held back and are now to be posted. */
  List<News.OfGap> due(long nanos) {
    List<News.OfGap> due = new ArrayList<>();
    for (Run run : runs.values()) {
      if (hasEnded(run, nanos)
          || nanos - run.postedAt >= HELD_LONGEST.toNanos()
          || run.held.size() + run.posted.size() >= HELD_MOST) {
        due.addAll(run.held.values());
        run.held.clear();
        run.posted.clear();
        run.postedAt = nanos;
      }
    }
    runs.values().removeIf(run -> hasEnded(run, nanos));
    return due;
  }

  LongStream heldPositions() {
    return runs.values().stream()
        .flatMap(run -> run.held.values().stream())
        .mapToLong(News::position);
  }

  private static boolean hasEnded(Run run, long nanos) {
    return nanos - run.statedAt >= ENDED_AFTER.toNanos();
  }
}

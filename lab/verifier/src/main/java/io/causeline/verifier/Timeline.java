package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.verifier.Coverage.Span;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The monitors' claims on the log's clock: which concern this run, and when each was first seen.
 */
final class Timeline {
  /** Claims further than this from the log are about another run on the same cluster. */
  private static final long MARGIN_MICROS = 1_000_000;

  /** A loss shows as a gap for the triggers that come up to this long after it. */
  private static final long LOSS_REACH_MICROS = 10_000_000;

  final long clusterAhead;
  final boolean watched;
  final List<Report> reports;

  /** The gaps as they stand. */
  final List<Span> gaps = new ArrayList<>();

  /** Every version of a gap that was seen, and those that stand. */
  final List<Span> gapVersions = new ArrayList<>();

  private final Run run;
  private final Claims claims;
  private final long watchedUntil;
  private final SpanTree gapsByTime;
  private final long[] checkedThrough;
  private final Map<String, Long> firstSeen = new HashMap<>();

  Timeline(Run run, Claims claims) {
    this.run = run;
    this.claims = claims;
    List<Sighting> sightings = claims.sightings();
    clusterAhead = Sighting.medianClusterAhead(sightings);
    watched = !sightings.isEmpty();
    watchedUntil = sightings.stream().mapToLong(Sighting::at).max().orElse(-Window.NEVER);
    for (Sighting seen : sightings) {
      if (seen.report() != null) {
        firstSeen.merge(seen.report().id(), seen.at(), Math::min);
      } else if (seen.gap() != null) {
        gapVersions.add(Span.of(seen.gap(), clusterAhead, seen.at()));
      }
    }
    reports = claims.reports().stream().filter(this::concernsRun).toList();
    claims.gaps().stream()
        .map(gap -> Span.of(gap, clusterAhead, watchedUntil))
        .filter(span -> overlapsRun(span.from(), span.to()))
        .forEach(gaps::add);
    gapVersions.addAll(gaps);
    endOpenVersions();
    // A loss always hides triggers whose keys nobody knows, so a list of keys is no sign of one.
    gapsByTime = new SpanTree(gaps.stream().filter(span -> span.gap().keys() == null).toList());
    Map<String, Instant> byNode = claims.checkedThrough();
    checkedThrough =
        run.nodes.stream()
            .mapToLong(
                node ->
                    byNode == null
                        ? Window.NEVER
                        : Times.micros(byNode.getOrDefault(node.name(), Instant.EPOCH))
                            - clusterAhead
                            + MARGIN_MICROS)
            .toArray();
  }

  /** A gap that was seen open says nothing once it has been seen closed. */
  private void endOpenVersions() {
    Map<String, NavigableSet<Long>> seenClosed = new HashMap<>();
    for (Span version : gapVersions) {
      if (version.to() != Window.NEVER) {
        seenClosed.computeIfAbsent(version.gap().id(), id -> new TreeSet<>()).add(version.seenAt());
      }
    }
    gapVersions.replaceAll(
        version -> {
          NavigableSet<Long> times = seenClosed.get(version.gap().id());
          Long closed = times == null ? null : times.higher(version.seenAt());
          return version.to() != Window.NEVER || closed == null
              ? version
              : new Span(version.gap(), version.from(), closed, version.seenAt(), closed);
        });
  }

  /** Whether the monitors never got as far as this event, or never heard from its node. */
  boolean isBeyondChecking(int event) {
    return run.time(event) > checkedThrough[run.node(event)];
  }

  /**
   * What no watcher saw was seen no sooner than it was acknowledged, or than the watching ended.
   */
  long seenAt(Report report) {
    var acknowledged =
        report.acknowledgedAt() == null ? report.settledAt() : report.acknowledgedAt();
    long unseen = Math.max(watchedUntil, Times.micros(acknowledged) - clusterAhead);
    return firstSeen.getOrDefault(report.id(), unseen);
  }

  long installedAt(String rule, int clause) {
    Instant ofRule = claims.installedAt().getOrDefault(rule, Instant.EPOCH);
    return Times.micros(claims.installedAt().getOrDefault(Claims.nameOf(rule, clause), ofRule))
        - clusterAhead;
  }

  boolean mayBeLost(long micros) {
    return claims.recordsLost()
        || gapsByTime.overlaps(micros - MARGIN_MICROS, micros + LOSS_REACH_MICROS);
  }

  private boolean concernsRun(Report report) {
    return report.events().stream()
        .filter(event -> event.id().equals(report.trigger()))
        .mapToLong(event -> Times.micros(event.time()) - clusterAhead)
        .allMatch(time -> overlapsRun(time, time));
  }

  private boolean overlapsRun(long from, long to) {
    return to >= run.startMicros - MARGIN_MICROS && from <= run.endMicros + MARGIN_MICROS;
  }
}

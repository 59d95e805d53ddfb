package io.causeline.cli.lab;

import io.causeline.api.ApiClient;
import io.causeline.api.Status;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Compactor;
import io.causeline.verifier.Sighting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;

/** Asks the monitors what they say of a run. */
final class ClusterClaims {
  private ClusterClaims() {}

  /** Waits for checking to pass the log's end. The folder has what watchers saw. */
  static Claims fetch(ApiClient client, Path truth, long logEnd, long waitSeconds)
      throws IOException, InterruptedException {
    System.err.println("Fetching reports and gaps");
    var compactor = new Compactor();
    List<Sighting> sightings = Sighting.readAll(truth, compactor);
    Instant end = Times.instant(logEnd + Sighting.medianClusterAhead(sightings));
    long giveUp = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    if (!Watcher.awaitChecked(client, end, Duration.ofSeconds(waitSeconds))) {
      System.err.println("Checking has not reached the log's end after " + waitSeconds + " s.");
    }
    awaitLateChecking(client, giveUp);
    Status status = client.status();
    // Gaps first: a gap can narrow in favour of a report, but a gap never replaces a report.
    List<Gap> gaps = client.gaps().stream().map(compactor::compactWithSuspects).toList();
    Map<String, Instant> installedAt = new HashMap<>();
    for (Status.Rule rule : status.rules()) {
      installedAt.put(rule.name(), rule.since());
      for (int clause = 1; clause <= rule.clausesSince().size(); clause++) {
        installedAt.put(Claims.nameOf(rule.name(), clause), rule.clausesSince().get(clause - 1));
      }
    }
    List<Report> reports = client.reports().stream().map(compactor::compact).toList();
    return new Claims(reports, gaps, sightings, false, installedAt, checkedThrough(status));
  }

  /** {@code checkedThrough} also passes the time that is under a gap and still to be checked. */
  private static void awaitLateChecking(ApiClient client, long giveUp) throws InterruptedException {
    // It pauses once more at the end, for the last findings to be stored.
    for (int quiet = isCheckingLate(client.status()) ? 0 : 2; quiet < 2; ) {
      if (System.nanoTime() - giveUp >= 0) {
        System.err.println("Late checking is still under way.");
        return;
      }
      Thread.sleep(1_000);
      quiet = isCheckingLate(client.status()) ? 0 : quiet + 1;
    }
  }

  private static boolean isCheckingLate(Status status) {
    return status.monitors().stream()
        .filter(Status.Monitor::up)
        .map(Status.Monitor::figures)
        .anyMatch(figures -> figures.getOrDefault("partitionsCheckedLate", 0).longValue() > 0);
  }

  /** A node that has ended was checked only up to its end. An earlier run may have had its name. */
  private static Map<String, Instant> checkedThrough(Status status) {
    Instant all = Objects.requireNonNullElse(status.checkedThrough(), Instant.EPOCH);
    Map<String, Instant> byNode = new HashMap<>();
    for (Status.Node node : status.nodes()) {
      Instant heard = Objects.requireNonNullElse(node.watermark(), node.since());
      Instant through = node.state().equals("live") || all.isBefore(heard) ? all : heard;
      byNode.merge(node.name(), through, BinaryOperator.maxBy(Comparator.naturalOrder()));
    }
    return byNode;
  }
}

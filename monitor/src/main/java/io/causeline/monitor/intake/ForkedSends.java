package io.causeline.monitor.intake;

import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredFindings.Group;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.outline.Outline;
import io.causeline.wire.ForkedSend;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Learns from the stored reports which sends have been forks, or have had another part in a
 * verdict, so that agents can give them their lines. Each such send costs a record, so only the
 * groups that somebody may be working on count.
 */
final class ForkedSends {
  private static final long LOOK_EVERY_MICROS = 2_000_000;

  /** While reports only join the groups that are known. */
  private static final long SAME_GROUPS_LOOK_EVERY_MICROS = 6_000_000;

  private static final long UNCHANGED_LOOK_EVERY_MICROS = 60_000_000;
  private static final Duration KEPT = Duration.ofDays(7);
  private static final int GROUPS_MAX = 64;

  private final Ledger ledger;
  private final Executor reader;
  private CompletableFuture<?> look = CompletableFuture.completedFuture(null);
  private long lookedAt;
  private long reports;

  /** Only the reader uses this. */
  private Map<String, List<ForkedSend>> byGroup = Map.of();

  private volatile long everyMicros = LOOK_EVERY_MICROS;
  private volatile List<ForkedSend> known = List.of();

  /** {@code reader} may wait for the ledger. */
  ForkedSends(Ledger ledger, Executor reader) {
    this.ledger = ledger;
    this.reader = reader;
  }

  /** Returns those that are known so far, and looks for more if it is time. It never waits. */
  List<ForkedSend> latest(long storedReports, long now) {
    long every = storedReports == reports ? UNCHANGED_LOOK_EVERY_MICROS : everyMicros;
    if (look.isDone() && Math.abs(now - lookedAt) >= every && storedReports + reports > 0) {
      lookedAt = now;
      reports = storedReports;
      look = CompletableFuture.runAsync(() -> read(Times.instant(now).minus(KEPT)), reader);
    }
    return known;
  }

  private void read(Instant since) {
    StoredFindings stored = ledger.archiveAsHeld();
    Map<String, List<ForkedSend>> found = new HashMap<>();
    stored.groups().stream()
        .filter(group -> group.last().isAfter(since) && isOpen(group))
        .sorted(Comparator.comparing(Group::last).reversed())
        .limit(GROUPS_MAX)
        .forEach(group -> found.put(group.id(), forksOf(group, stored)));
    everyMicros =
        found.keySet().equals(byGroup.keySet()) ? SAME_GROUPS_LOOK_EVERY_MICROS : LOOK_EVERY_MICROS;
    byGroup = found;
    known =
        found.values().stream()
            .flatMap(List::stream)
            .distinct()
            .sorted(Comparator.comparing(ForkedSend::toString))
            .toList();
  }

  private static boolean isOpen(Group group) {
    return group.mark() == null || group.mark().state() == GroupMark.State.REGRESSED;
  }

  private List<ForkedSend> forksOf(Group group, StoredFindings stored) {
    List<ForkedSend> forks = byGroup.get(group.id());
    return forks != null
        ? forks
        : stored.report(group.example()).map(ForkedSends::of).orElse(List.of());
  }

  /** Also where a receive has a part in the verdict, the line to change is that of its send. */
  private static List<ForkedSend> of(Report report) {
    Set<String> wanted = new HashSet<>();
    Outline.of(report).rows().stream()
        .filter(row -> !row.parts().isEmpty())
        .forEach(row -> wanted.add(row.event()));
    Set<String> marked = Set.copyOf(wanted);
    report.links().stream()
        .filter(link -> link.kind() == Link.Kind.MESSAGE && marked.contains(link.to()))
        .forEach(link -> wanted.add(link.from()));
    return report.events().stream()
        .filter(event -> wanted.contains(event.id()) && event.kind() == Event.Kind.SEND)
        .map(
            send ->
                new ForkedSend(
                    Objects.requireNonNullElse(send.actorClass(), ""),
                    Objects.requireNonNullElse(send.message(), "")))
        .toList();
  }
}

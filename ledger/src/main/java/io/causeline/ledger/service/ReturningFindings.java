package io.causeline.ledger.service;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.raft.Outbox;
import io.causeline.ledger.store.Store;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Hands in given-up reports and gaps, a bounded number of bytes at a time. They merge by their ids.
 */
final class ReturningFindings {
  /** So many unpacked events, links and keys take some megabytes of heap. */
  private static final int PARTS_AT_ONCE = 20_000;

  private static final int ITEMS_AT_ONCE = 1_000;
  private static final int GAPS_READ_AT_ONCE = 100;
  private static final String MERGED = "merged-";

  private final Consumer<Findings> cluster;
  private final Consumer<Command> ledger;
  private final List<Layout.StoredReport> stored = new ArrayList<>();
  private final List<Report> reports = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private long storedBytes;
  private long parts;

  /** Each consumer returns once what it is given is acknowledged. */
  ReturningFindings(Consumer<Findings> cluster, Consumer<Command> ledger) {
    this.ledger = ledger;
    this.cluster = cluster;
  }

  /** Adds all that changed after this place in the copy's feed. */
  void addFrom(Store copy, long sequence, StoredFindings known) {
    copy.reportsAfter(sequence, this::add);
    String prefix = MERGED + copy.summary().applied().generation() + "-";
    Instant end = Times.instant(copy.summary().view().rosterTime());
    var page = copy.query(it -> it.gapsAfter(sequence, GAPS_READ_AT_ONCE));
    while (!page.isEmpty()) {
      page.stream()
          .map(StoredFindings.Change::value)
          .filter(gap -> known.gap(gap.id()).filter(gap::equals).isEmpty())
          .forEach(gap -> add(apart(gap, prefix, end)));
      long last = page.get(page.size() - 1).sequence();
      page = copy.query(it -> it.gapsAfter(last, GAPS_READ_AT_ONCE));
    }
  }

  /** It stays packed, unless it has grown too large for a command, and must be shortened. */
  private void add(Layout.StoredReport report) {
    int bytes = Codec.write(report).length;
    if (bytes >= Outbox.COMMAND_BYTES_MAX - Outbox.BATCH_BYTES) {
      add(report.whole());
      return;
    }
    stored.add(report);
    storedBytes += bytes;
    flushIfFull();
  }

  void add(Report report) {
    reports.add(report);
    parts += report.events().size() + report.links().size();
    flushIfFull();
  }

  void add(Gap gap) {
    gaps.add(gap);
    parts += gap.keys() == null ? 0 : gap.keys().size();
    flushIfFull();
  }

  void flush() {
    if (!stored.isEmpty()) {
      ledger.accept(new Command.Returned(List.copyOf(stored)));
      stored.clear();
      storedBytes = 0;
    }
    parts = 0;
    if (!reports.isEmpty() || !gaps.isEmpty()) {
      cluster.accept(
          new Findings(List.copyOf(reports), List.copyOf(gaps), List.of(), Map.of(), Map.of()));
      reports.clear();
      gaps.clear();
    }
  }

  private void flushIfFull() {
    if (stored.size() + reports.size() + gaps.size() >= ITEMS_AT_ONCE
        || parts >= PARTS_AT_ONCE
        || storedBytes >= Outbox.BATCH_BYTES / 2) {
      flush();
    }
  }

  /** It gets a new id, since the cluster may have another of that id, and nobody can close it. */
  private static Gap apart(Gap old, String newPrefix, Instant end) {
    String prefix = old.id().startsWith(MERGED) ? "" : newPrefix;
    Gap own =
        new Gap(
                prefix + old.id(),
                old.rules(),
                old.from(),
                Objects.requireNonNullElse(old.to(), end.isAfter(old.from()) ? end : old.from()),
                old.reason(),
                old.nodes(),
                old.keys(),
                old.keyRanges(),
                List.of())
            .causedBy(old.cause())
            .partOf(prefix + old.incidentOrId());
    return old.beforeJoining() ? own.onlyBeforeJoining() : own;
  }
}

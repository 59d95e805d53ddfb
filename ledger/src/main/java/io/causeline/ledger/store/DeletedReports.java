package io.causeline.ledger.store;

import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.PackedReport;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a deleted report from being stored again when late checking or a takeover finds it anew.
 *
 * <p>Each has a mark, in one of two rounds. When the newer round is full, the older one's marks are
 * replaced by one time for each rule. A report from before that time may or may not have been
 * deleted, so a gap is stored in its place.
 */
final class DeletedReports {
  static final int MARKS_PER_ROUND = 50_000;

  /** Each map has the latest settling time by rule: of this round, the last, and all before. */
  record Rounds(
      long round,
      int marks,
      Map<String, Long> newer,
      Map<String, Long> older,
      Map<String, Long> closed) {}

  private final Head head;
  private final Database.Writing writing;
  private Rounds rounds;

  DeletedReports(Head head, Database.Writing writing) {
    this.head = head;
    this.writing = writing;
    Rounds stored = writing.get(Layout.DELETION_ROUNDS, Rounds.class);
    rounds = stored == null ? new Rounds(0, 0, Map.of(), Map.of(), Map.of()) : stored;
  }

  boolean has(PackedReport report) {
    return (rounds.newer.containsKey(report.rule()) && isMarked(rounds.round, report))
        || (rounds.older.containsKey(report.rule()) && isMarked(rounds.round - 1, report));
  }

  /** Whether it is from a time whose marks are gone. */
  boolean mayHave(PackedReport report) {
    return report.settledAt() <= rounds.closed.getOrDefault(report.rule(), Long.MIN_VALUE);
  }

  void add(PackedReport report) {
    long checked = Collections.min(head.checkedThrough);
    Map<String, Long> own = Map.of(report.rule(), report.settledAt());
    // Reports that are still coming in for the first time must not become gaps.
    if (rounds.marks >= MARKS_PER_ROUND
        && rounds.older.values().stream().allMatch(t -> t < checked)) {
      String prefix = Layout.deletedIn(rounds.round - 1);
      writing.keysUnder(prefix).forEach(id -> writing.delete(prefix + id));
      rounds =
          new Rounds(
              rounds.round + 1, 0, Map.of(), rounds.newer, latest(rounds.closed, rounds.older));
    }
    writing.mark(Layout.deletedIn(rounds.round) + report.id());
    rounds =
        new Rounds(
            rounds.round, rounds.marks + 1, latest(rounds.newer, own), rounds.older, rounds.closed);
  }

  /** Call it after the last {@link #add} of a command. */
  void save() {
    writing.put(Layout.DELETION_ROUNDS, rounds);
  }

  private boolean isMarked(long round, PackedReport report) {
    return writing.has(Layout.deletedIn(round) + report.id());
  }

  private static Map<String, Long> latest(Map<String, Long> some, Map<String, Long> more) {
    Map<String, Long> all = new HashMap<>(some);
    more.forEach((rule, time) -> all.merge(rule, time, Math::max));
    return all;
  }
}

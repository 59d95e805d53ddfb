package io.causeline.ledger.layout;

import io.causeline.ledger.disk.Database;
import io.causeline.report.Triage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The queue of reports whose {@link Triage} awaits the end of their growth, in the database.
 *
 * @param first the number of the one that has waited longest
 * @param next the number that the next will get
 */
public record WaitingReports(long first, long next) {
  /** A report grows for this long after its verdict. */
  public static final long GROWS_MICROS = 10_000_000;

  /** The news of that takes a little longer. */
  public static final long WAIT_MICROS = 15_000_000;

  /** After an outage, all of a flood's waits are over together, and would hold up the ledger. */
  public static final int ENDED_AT_ONCE = 500;

  record Entry(String id, long until) {}

  public static void add(String id, long now, Database.Writing writing) {
    WaitingReports queue = read(writing);
    writing.put(Layout.waiting(queue.next), new Entry(id, now + WAIT_MICROS));
    writing.put(Layout.WAITING, new WaitingReports(queue.first, queue.next + 1));
  }

  /** Removes the first of those whose wait is over, and gives their ids. */
  public static List<String> takeDue(long now, int most, Database.Writing writing) {
    WaitingReports queue = read(writing);
    List<String> due = new ArrayList<>();
    for (long at = queue.first; at < queue.next && due.size() < most; at++) {
      Entry entry = Objects.requireNonNull(writing.get(Layout.waiting(at), Entry.class));
      if (entry.until > now) {
        break;
      }
      due.add(entry.id);
      writing.delete(Layout.waiting(at));
    }
    if (!due.isEmpty()) {
      writing.put(Layout.WAITING, new WaitingReports(queue.first + due.size(), queue.next));
    }
    return due;
  }

  private static WaitingReports read(Database.Source stored) {
    return Objects.requireNonNullElse(
        stored.get(Layout.WAITING, WaitingReports.class), new WaitingReports(0, 0));
  }
}

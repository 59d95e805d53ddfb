package io.causeline.monitor;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Overdue;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.MajorityWord;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.report.Gap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a monitor shows of the {@link Overdue} gap without waiting for the ledger, as in an
 * election. It rests on acknowledged progress alone, and the ledger's next entry stores the same.
 *
 * @param stored the parts that the ledger has, whose last lies at {@code position} in the feed
 * @param unstored those that it lacks, or has too narrow
 * @param checkedThrough every violation that was settled by then has a report or a gap
 */
public record ShownOverdue(
    List<Gap> stored, long position, List<Gap> unstored, long checkedThrough) {

  /** Any thread may ask. */
  static ShownOverdue of(Surroundings around, View view, long listeningSince, MajorityWord word) {
    Peers peers = around.peers();
    long clock = around.clock().now();
    // One that is out of touch may only be cut off, so it goes by what a majority has just said.
    long now = peers.inTouchFor(Timing.QUICK_RETRY) ? clock : Math.min(clock, word.through());
    // A view that only trails the others' says nothing of how late checking is.
    long checked = Math.max(view.overallCheckedThrough(), peers.checkedThrough());
    long outageEnd = word.since() == 0 ? listeningSince : Math.min(listeningSince, word.since());
    Overdue overdue = view.overdue();
    boolean isDue =
        view.clusterId() != 0
            && view.lineageId() == peers.lineage()
            && around.clock().known()
            && clock - now <= Timing.MONITOR_SILENT
            && now - Math.max(checked, overdue.isOpen() ? 0 : outageEnd) >= Overdue.SHOWN_MICROS;
    if (!isDue) {
      return new ShownOverdue(List.of(), 0, List.of(), view.toldThrough());
    }
    List<Gap> unstored = overdue.partsToShow(view, now);
    // With no gap to stand on, a node may have joined of which this view knows nothing.
    boolean stands = overdue.isOpen() || !unstored.isEmpty();
    boolean awaitsReplay = now - Math.min(overdue.outageEnd(), outageEnd) < Overdue.SHOWN_MICROS;
    long told = stands && !awaitsReplay ? now - Overdue.SHOWN_MICROS : 0;
    return new ShownOverdue(
        overdue.parts(), overdue.position(), unstored, Math.max(view.toldThrough(), told));
  }

  /** The parts that a reader of the feed, who has come this far, has yet to get. */
  public List<Gap> after(long readersPosition) {
    Map<String, Gap> parts = new LinkedHashMap<>();
    if (readersPosition < position) {
      stored.forEach(part -> parts.put(part.id(), part));
    }
    unstored.forEach(part -> parts.put(part.id(), part));
    return List.copyOf(parts.values());
  }

  /** Whether it is open here, and not yet in the ledger. */
  boolean isOnlyShown() {
    return stored.isEmpty() && !unstored.isEmpty();
  }

  /** The parts that are open here, and not yet in the ledger at all. */
  List<Gap> newParts() {
    return unstored.stream()
        .filter(part -> stored.stream().noneMatch(it -> it.id().equals(part.id())))
        .toList();
  }
}

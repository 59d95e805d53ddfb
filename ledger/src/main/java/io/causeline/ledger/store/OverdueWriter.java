package io.causeline.ledger.store;

import io.causeline.ledger.Overdue;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Opens, widens and closes the {@link Overdue} gap. Once closed, it keeps only the time whose
 * answers came too late, which is often none.
 */
final class OverdueWriter {
  private static final long PROMISE_MICROS = 10_000_000;

  /** Progress that was stored later than this may have come after the gap was shown. */
  private static final long MAYBE_SHOWN_MICROS = Overdue.SHOWN_MICROS - 200_000;

  private OverdueWriter() {}

  /** Call it before an entry's commands. Its time is about when the entry before it was stored. */
  static void follow(
      Command.Entry entry, Head head, Supplier<View> view, Database.Writing writing) {
    long now = Math.max(head.shownAt, Math.max(head.time, entry.time()));
    long checked = Collections.min(head.checkedThrough);
    long checkedBefore = head.checkedBefore == 0 ? checked : head.checkedBefore;
    head.checkedBefore = checked;
    long listening = entry.listeningSince();
    long lateFrom = OldEntries.opensOverdueGapAfterOutage(head.entryFormat) ? 0 : listening;
    boolean wasOpen = head.overdue.isOpen();
    boolean isOfOutage = now - listening < Overdue.OPENS_MICROS;
    if (wasOpen || now - Math.max(checked, lateFrom) >= Overdue.OPENS_MICROS) {
      state(head.overdue.partsToState(view.get(), head.checkedThrough, now), head, writing);
    } else if (now - Math.max(checkedBefore, lateFrom) >= MAYBE_SHOWN_MICROS) {
      List<Long> before = Collections.nCopies(Keys.PARTITIONS, checkedBefore);
      state(head.overdue.partsToState(view.get(), before, now), head, writing);
    }
    if (!head.overdue.isOpen()) {
      return;
    }
    // What an outage has made late has its gap at once. But it gets the usual time from the
    // outage's
    // end before the gap keeps any of it, or readers are told that they need wait no longer.
    long outageEnd = wasOpen ? head.overdue.outageEnd() : isOfOutage ? listening : 0;
    outageEnd = outageEnd == Long.MAX_VALUE ? listening : outageEnd;
    head.overdue = head.overdue.afterOutage(outageEnd);
    if (now - Math.max(checkedBefore, outageEnd) > PROMISE_MICROS) {
      head.lateThrough = now - PROMISE_MICROS;
    }
    if (now - checked < Overdue.CLOSES_MICROS) {
      close(now, head, writing);
    } else if (now - outageEnd >= Overdue.OPENS_MICROS) {
      head.advance(View.UNDER_OPEN_GAP, now - Overdue.CLOSES_MICROS);
    }
  }

  /**
   * Call it after commands that have changed the oldest open matches. A late pass opens old matches
   * and calls their gaps checked in one write, so the open gap must take them in with that write.
   */
  static void widen(Head head, View view, Database.Writing writing) {
    long now = Math.max(head.shownAt, head.time);
    state(head.overdue.partsToState(view, head.checkedThrough, now), head, writing);
  }

  /** It adds something only if the stall in which they were shown has kept them from the ledger. */
  static void keep(Command.KeepShown shown, Head head, Database.Writing writing) {
    if (shown.closedAt() != head.overdue.closedAt()) {
      return;
    }
    boolean isFirstWord = !head.overdue.isOpen() || head.overdue.outageEnd() != 0;
    if (isFirstWord && head.time - shown.checked() > PROMISE_MICROS) {
      head.lateThrough = head.time - PROMISE_MICROS;
    }
    head.overdue = head.overdue.afterOutage(0);
    // The first entries after an outage may not know the time, and must not close it at once.
    head.shownAt = Math.max(head.shownAt, shown.checked() + Overdue.SHOWN_MICROS);
    List<String> stored = head.overdue.parts().stream().map(Gap::id).toList();
    state(shown.parts().stream().filter(it -> !stored.contains(it.id())).toList(), head, writing);
  }

  private static void state(List<Gap> changed, Head head, Database.Writing writing) {
    if (changed.isEmpty()) {
      return;
    }
    Overdue before = head.overdue;
    Map<String, Gap> parts = new LinkedHashMap<>();
    Stream.concat(before.parts().stream(), changed.stream()).forEach(it -> parts.put(it.id(), it));
    changed.forEach(new GapWriter(head, writing)::add);
    head.overdue =
        new Overdue(
            before.reaches(),
            List.copyOf(parts.values()),
            head.sequence,
            changed.get(0).incidentOrId(),
            before.closedAt(),
            before.outageEnd());
  }

  private static void close(long now, Head head, Database.Writing writing) {
    Overdue open = head.overdue;
    for (Gap part : open.parts()) {
      long to = Math.max(Times.micros(part.from()), head.lateThrough);
      new GapWriter(head, writing).add(part.endingAt(Times.instant(to)));
    }
    head.lateThrough = 0;
    long closedAt = Math.max(now, open.closedAt() + 1);
    boolean isOfSilence =
        open.incident().startsWith(Gap.SILENCE) && writing.has(Layout.gap(open.incident()));
    head.overdue =
        new Overdue(open.reaches(), List.of(), 0, isOfSilence ? "" : open.incident(), closedAt, 0);
  }

  /** It keeps those of the rules that are installed, or lately were. */
  static void noteReaches(Map<Integer, Long> bySerial, RuleBook rules, Head head) {
    Overdue before = head.overdue;
    Map<Integer, Long> reaches = new HashMap<>(before.reaches());
    reaches.putAll(bySerial);
    reaches
        .keySet()
        .retainAll(
            Stream.concat(Stream.of(rules.current()), rules.earlier().stream())
                .flatMap(version -> version.rules().stream())
                .map(StoredRules.Installed::serial)
                .toList());
    head.overdue =
        new Overdue(
            Map.copyOf(reaches),
            before.parts(),
            before.position(),
            before.incident(),
            before.closedAt(),
            before.outageEnd());
  }
}

package io.causeline.engine;

import io.causeline.report.Report;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Holds an {@link Engine}'s reports back while they can still grow, as the ledger's do. */
public final class GrowingReports {
  /** A report can grow for ten seconds; it is handed on once it cannot. */
  public static final long GROWTH_MICROS = 15_000_000;

  private record Growing(Report report, long since) {}

  private final Map<String, Growing> growing = new LinkedHashMap<>();
  private final Consumer<Report> onReport;
  private final long eventsMost;
  private long events;

  /** With more events than {@code eventsMost} in its chains, it hands the oldest on early. */
  public GrowingReports(long eventsMost, Consumer<Report> onReport) {
    this.eventsMost = eventsMost;
    this.onReport = onReport;
  }

  /** {@code isNew} is false if a report with its id has been added before. */
  public void add(Report report, boolean isNew, long time) {
    Growing old = growing.get(report.id());
    if (old != null || isNew) {
      var next =
          old == null
              ? new Growing(report, time)
              : new Growing(old.report.grownWhileStored(report), old.since);
      growing.put(report.id(), next);
      events += next.report.events().size() - (old == null ? 0 : old.report.events().size());
    }
  }

  /** Hands on those that can no longer grow at this time. */
  public void advance(long time) {
    for (Iterator<Growing> oldestFirst = growing.values().iterator(); oldestFirst.hasNext(); ) {
      Growing next = oldestFirst.next();
      if (next.since > time - GROWTH_MICROS && events <= eventsMost) {
        return;
      }
      oldestFirst.remove();
      events -= next.report.events().size();
      onReport.accept(next.report);
    }
  }
}

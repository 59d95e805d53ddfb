package io.causeline.engine.host;

import io.causeline.report.Event;
import io.causeline.report.Report;

/** What a chain counts as in the allowances, where an event with long texts counts as several. */
public final class ChainSize {
  /** Roughly the heap that a usual event takes. */
  public static final int EVENT_BYTES = 1_000;

  /** A chain is taken to have this many events before it is made, and costs no less to store. */
  public static final int EVENTS_USUAL = 25;

  private static final int FIELD_BYTES = 60;

  private ChainSize() {}

  public static int eventsOf(Report report) {
    return report.events().stream().mapToInt(event -> 1 + fieldBytes(event) / EVENT_BYTES).sum();
  }

  private static int fieldBytes(Event event) {
    int bytes = 0;
    for (Object value : event.fields().values()) {
      bytes += FIELD_BYTES + (value instanceof String text ? text.length() : 0);
    }
    return bytes;
  }
}

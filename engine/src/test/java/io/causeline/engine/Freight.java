package io.causeline.engine;

import io.causeline.report.Report;
import java.util.List;

/** The messages and rules that the engine's tests share. */
final class Freight {
  static final String PAID =
      """
      rule paid {
        when Dock sends Release(shipment: s)
        must be preceded by Payment(s) sends Ack(shipment: s) within 48h
      }
      """;

  static final String CONFIRMED =
      """
      rule confirmed {
        when Dock sends Release(shipment: s)
        must be followed by Truck(s) sends Confirm(shipment: s) within 5 steps or 1h
      }
      """;

  record Ack(long shipment) {}

  record Release(long shipment) {}

  record Confirm(long shipment) {}

  private Freight() {}

  static List<Object> shipments(List<Report> reports) {
    return reports.stream().map(report -> report.bindings().get("s")).toList();
  }

  /** Each event as, for example, "Dock/1 SEND Release". */
  static List<String> chain(Report report) {
    return report.events().stream()
        .map(
            event ->
                "%s %s %s"
                    .formatted(
                        event.actor() == null ? event.thread() : event.actor(),
                        event.kind(),
                        event.message()))
        .toList();
  }
}

package io.causeline.api.export;

import io.causeline.report.Json;
import io.causeline.report.Report;

/** The forms in which a report leaves for other tools. */
public enum Export {
  JSON,
  MERMAID,
  OTLP;

  public String of(Report report) {
    return of(report, /* full= */ false);
  }

  /** Unless it is {@code full}, the chain is folded as for a terminal. JSON never is. */
  public String of(Report report, boolean full) {
    return switch (this) {
      case JSON -> Json.MAPPER.valueToTree(report).toString();
      case MERMAID -> Mermaid.of(report, full);
      case OTLP -> Otlp.of(report, full).toString();
    };
  }

  public String mediaType() {
    return this == MERMAID ? "text/plain; charset=utf-8" : "application/json";
  }
}

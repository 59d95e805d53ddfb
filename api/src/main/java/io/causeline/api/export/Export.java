package io.causeline.api.export;

import io.causeline.report.Json;
import io.causeline.report.Report;

/** The forms in which a report leaves for other tools. */
public enum Export {
  JSON,
  MERMAID,
  OTLP;

  public String of(Report report) {
    return switch (this) {
      case JSON -> Json.MAPPER.valueToTree(report).toString();
      case MERMAID -> Mermaid.of(report);
      case OTLP -> Otlp.of(report).toString();
    };
  }

  public String mediaType() {
    return this == MERMAID ? "text/plain; charset=utf-8" : "application/json";
  }
}

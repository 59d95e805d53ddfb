package io.causeline.api.export;

import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;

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
      case JSON -> json(report);
      case MERMAID -> Mermaid.of(report, full);
      case OTLP -> Otlp.of(report, full).toString();
    };
  }

  private static String json(Report report) {
    try {
      return Json.MAPPER.writeValueAsString(report);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String mediaType() {
    return this == MERMAID ? "text/plain; charset=utf-8" : "application/json";
  }
}

package io.causeline.report;

import org.jspecify.annotations.Nullable;

/** One version of one service, as its nodes' agents name it. */
public record ServiceVersion(@Nullable String service, String version) {
  /** Null for a node that names no version. */
  public static @Nullable ServiceVersion of(@Nullable String service, @Nullable String version) {
    return version == null ? null : new ServiceVersion(service, version);
  }
}

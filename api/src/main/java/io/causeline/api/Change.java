package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import org.jspecify.annotations.Nullable;

/** A report or a gap that is new or has changed. Exactly one of the two is present. */
public record Change(long position, @Nullable Report report, @Nullable Gap gap) {
  static Change of(long position, Record value) {
    return value instanceof Report report
        ? new Change(position, report, null)
        : new Change(position, null, (Gap) value);
  }
}

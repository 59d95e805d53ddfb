package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import org.jspecify.annotations.Nullable;

/** A report or a gap that is new or has changed. Exactly one of the two is present. */
public record Change(long position, @Nullable Report report, @Nullable Gap gap) {

  public static Change of(long position, Report report) {
    return new Change(position, report, null);
  }

  public static Change of(long position, Gap gap) {
    return new Change(position, null, gap);
  }
}

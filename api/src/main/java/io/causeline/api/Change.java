package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import org.jspecify.annotations.Nullable;

/** A report or a gap that is new or has changed. Exactly one of the two is present. */
public record Change(long position, @Nullable Report report, @Nullable Gap gap) {}

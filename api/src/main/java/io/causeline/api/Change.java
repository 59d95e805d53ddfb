package io.causeline.api;

import io.causeline.ledger.StoredFindings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import org.jspecify.annotations.Nullable;

/** Something that is new or has changed. Exactly one of the six is present. */
public record Change(
    long position,
    @Nullable Report report,
    @Nullable Gap gap,
    StoredFindings.@Nullable BriefGap brief,
    @Nullable Report suspect,
    StoredFindings.@Nullable Cleared cleared,
    StoredFindings.@Nullable Confirmed confirmed) {
  public static Change of(long position, Record value) {
    return new Change(
        position,
        value instanceof Report report ? report : null,
        value instanceof Gap gap ? gap : null,
        value instanceof StoredFindings.BriefGap brief ? brief : null,
        value instanceof StoredFindings.Suspect suspect ? suspect.report() : null,
        value instanceof StoredFindings.Cleared cleared ? cleared : null,
        value instanceof StoredFindings.Confirmed confirmed ? confirmed : null);
  }
}

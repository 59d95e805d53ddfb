package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** What the ledger made of a report, from its rule and its group's mark. Most reports have none. */
public enum Triage {
  /** Its rule was a shadow rule. */
  @JsonProperty("shadow")
  SHADOW,
  @JsonProperty("muted")
  MUTED,
  /** It was settled before its group was resolved. */
  @JsonProperty("resolved")
  RESOLVED,
  /** A late match may yet move it to a group in which it would be quiet. */
  @JsonProperty("waiting")
  WAITING,
  /** It was settled after its group was resolved. */
  @JsonProperty("regressed")
  REGRESSED;

  /** Whether a report with this triage alerts nobody. */
  public static boolean isQuiet(@Nullable Triage triage) {
    return triage != null && triage != REGRESSED;
  }
}

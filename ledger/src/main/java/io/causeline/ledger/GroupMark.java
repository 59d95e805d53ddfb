package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has said of a group of reports.
 *
 * @param until when a mute ends by itself, if it does
 * @param note such as a ticket's number
 */
public record GroupMark(State state, Instant since, @Nullable Instant until, String note) {
  /** A resolved group is regressed while it has a report that was settled since. */
  public enum State {
    @JsonProperty("muted")
    MUTED,
    @JsonProperty("resolved")
    RESOLVED,
    @JsonProperty("regressed")
    REGRESSED
  }
}

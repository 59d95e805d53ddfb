package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * How a match stands to the trigger.
 *
 * @param fork the id of the latest event of the match's chain that happened before the trigger by
 *     way of the trigger's chain; null if there is none, or if the two events are in order
 * @param text the same in words
 */
public record Standing(Order order, @Nullable String fork, String text) {
  /** Where the match lies. */
  public enum Order {
    /** The chain has a path from the match to the trigger. */
    @JsonProperty("before")
    BEFORE,
    /** The chain has a path from the trigger to the match. */
    @JsonProperty("after")
    AFTER,
    /** The verdict shows that there is no path either way. */
    @JsonProperty("concurrent")
    CONCURRENT,
    /** It is earlier on the clock, and the chain has no path. One that does not count may exist. */
    @JsonProperty("earlier")
    EARLIER,
    /** It is later on the clock, and the chain has no path. */
    @JsonProperty("later")
    LATER
  }
}

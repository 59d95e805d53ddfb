package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * How a match stands to the trigger.
 *
 * @param fork the id of the application's own send that set the match off, and that the trigger did
 *     not wait for. Null if there is none, or if the two events are in an order that counts
 * @param text the same in words
 * @param parting the id of the latest event of the match's chain that happened before the trigger
 *     by way of the trigger's chain. Null if that is the fork itself
 * @param leaves the id of the first event that {@code through} does not allow, on a path between
 *     the two
 */
public record Standing(
    Order order,
    @Nullable String fork,
    String text,
    @Nullable String parting,
    @Nullable String leaves) {

  public Standing(Order order, @Nullable String fork, String text) {
    this(order, fork, text, null, null);
  }

  /** Where the two events' causes part, or null. */
  public @Nullable String partsAt() {
    return parting == null ? fork : parting;
  }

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

package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/** An ordering between two events of a chain, named by their ids. */
public record Link(String from, String to, Kind kind) {

  /** Why the first event comes before the second. */
  public enum Kind {
    @JsonProperty("message")
    MESSAGE,
    /** Earlier in one actor's or one continuation's own order; other events may lie between. */
    @JsonProperty("same-actor")
    SAME_ACTOR,
    /** From an actor's end to the next event of whoever found it gone. It is never a cause. */
    @JsonProperty("found-gone")
    FOUND_GONE
  }
}

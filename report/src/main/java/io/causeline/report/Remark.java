package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What a report says of one event that is no match.
 *
 * @param text a sentence, or for {@link Kind#CUT} and {@link Kind#MEANT_FOR} a phrase
 */
public record Remark(Kind kind, String text) {
  /** What it is about. */
  public enum Kind {
    /** The chain is incomplete here. */
    @JsonProperty("cut")
    CUT,
    /** The trigger's request got this far. */
    @JsonProperty("furthest")
    FURTHEST,
    /** A stop that explains a dead letter or a missing event. */
    @JsonProperty("end")
    END,
    /** Said of the trigger, such as that a node had stopped before the missing event was due. */
    @JsonProperty("note")
    NOTE,
    /** Whom a dead letter did not reach. */
    @JsonProperty("meant-for")
    MEANT_FOR
  }
}

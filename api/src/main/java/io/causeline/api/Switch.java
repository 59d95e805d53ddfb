package io.causeline.api;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Something whose checking can be switched off.
 *
 * @param name the rule's or node's name; empty for the fleet
 */
public record Switch(Scope scope, String name) {
  public static final Switch FLEET = new Switch(Scope.FLEET, "");

  /** What a switch covers. */
  public enum Scope {
    @JsonProperty("rule")
    RULE,
    @JsonProperty("node")
    NODE,
    @JsonProperty("fleet")
    FLEET
  }
}

package io.causeline.engine.order;

/** Why a search could not tell, where that is not lost records. */
public enum Obstacle {
  NONE,
  BUDGET,
  /** The earlier event is older than the step log. */
  EXPIRY,
  /** The clocks cannot order two incarnations of an entity. */
  HAND_OFF,
  /** An actor's id has expired, is absent, or is hashed in two ways. */
  ID
}

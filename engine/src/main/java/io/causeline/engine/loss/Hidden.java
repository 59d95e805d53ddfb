package io.causeline.engine.loss;

/** What a loss can hide. The order is part of a checkpoint's format. */
public enum Hidden {
  /** Any record of a node, and so an event that a rule names. */
  EVENTS,
  /** Those of a node's records that no rule names. */
  STEPS,
  /** The cause of a record that was seen. */
  CAUSES,
  /** The stops of entities whose node has exited. */
  STOPS,
  /** The ids by which an entity's incarnations are joined. */
  ENTITY_IDS,
  /** The ids by which the steps of actors of the subject's kind are counted. */
  STEP_IDS,
  /** Slices that the partition did not take, and of which it knows nothing at all. */
  SLICES,
  /** Events that the partition had, and no longer has. */
  STATE,
  /** The same, of the subject's slot alone. */
  STATE_OF_SLOT,
  /**
   * What a killed node still owed: steps that no rule names, and events recorded after the fact.
   */
  OWED,
  /** Beside {@link #OWED}, if that may include steps. Only they bring an order into an actor. */
  OWED_STEPS,
  /** Beside {@link #OWED}, if that may include the receive of a reply. */
  OWED_RECEIVES;

  /** Whether open matches must be held against a new loss. The others only weaken searches. */
  boolean touchesOpenMatches() {
    return this != CAUSES && this != STOPS && this != ENTITY_IDS;
  }
}

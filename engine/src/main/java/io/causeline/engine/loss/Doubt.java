package io.causeline.engine.loss;

/** Why something is not known, from least to most final. */
public enum Doubt {
  NONE,
  /** A node's records are a little late. Waiting will tell. */
  PENDING,
  /** It must be flagged. */
  LOST;

  public Doubt or(Doubt other) {
    return compareTo(other) >= 0 ? this : other;
  }
}

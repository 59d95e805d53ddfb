package io.causeline.rules;

/** How a clause's event must stand to the trigger. */
public enum Relation {
  PRECEDED_BY,
  CAUSED_BY,
  FOLLOWED_BY,
  CAUSES,
  CONCURRENT_WITH;

  /** Whether the clause's event comes before the trigger. */
  public boolean backward() {
    return this == PRECEDED_BY || this == CAUSED_BY;
  }

  /** Whether the clause's event comes after the trigger. */
  public boolean forward() {
    return this == FOLLOWED_BY || this == CAUSES;
  }

  /** Whether only a path of causes counts, rather than any happened-before path. */
  public boolean causal() {
    return this == CAUSED_BY || this == CAUSES;
  }
}

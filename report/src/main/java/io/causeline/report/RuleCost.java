package io.causeline.report;

/**
 * What a rule costs one monitor, or several together.
 *
 * @param cpuMicros its share of the processor time for judging, so far
 * @param stateBytes its share of the open matches and look-back events, at present
 * @param questions those that its searches and chains have asked, so far
 */
public record RuleCost(long cpuMicros, long stateBytes, long questions) {
  public static final RuleCost NONE = new RuleCost(0, 0, 0);

  public RuleCost plus(RuleCost more) {
    return new RuleCost(
        cpuMicros + more.cpuMicros, stateBytes + more.stateBytes, questions + more.questions);
  }

  /** This cost after a further while, whose state takes the place of this one's. */
  public RuleCost then(RuleCost since) {
    return new RuleCost(cpuMicros, 0, questions).plus(since);
  }
}

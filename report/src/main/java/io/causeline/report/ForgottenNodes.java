package io.causeline.report;

/**
 * The time in which nodes may have run that retention has taken off the roster. Their events can
 * still matter to a rule. Times are microseconds of cluster time.
 */
public record ForgottenNodes(long firstJoin, long lastEnd) {
  public static final ForgottenNodes NONE = new ForgottenNodes(Long.MAX_VALUE, Long.MIN_VALUE);

  public ForgottenNodes with(NodeState ended) {
    return new ForgottenNodes(
        Math.min(firstJoin, ended.joinedAt()), Math.max(lastEnd, ended.since()));
  }

  public boolean mayHaveRun(long from, long to) {
    return firstJoin <= to && lastEnd >= from;
  }
}

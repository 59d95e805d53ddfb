package io.causeline.engine.loss;

/** A time in which a node may have lost records, widened by the clocks' error. */
public record Loss(int node, long from, long to) {
  /** In place of a node: some peer that has no agent. */
  public static final int PEER = 0;
}

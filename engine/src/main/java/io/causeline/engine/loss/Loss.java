package io.causeline.engine.loss;

/**
 * A time in which something may be missing.
 *
 * @param node the one whose events or steps are hidden; other losses are any node's
 * @param subject as {@link Hidden} says; otherwise empty
 */
public record Loss(Hidden hides, int node, String subject, long from, long to) {
  /** In place of a node: some peer that has no agent. */
  public static final int PEER = 0;

  static Loss of(Hidden hides, long from, long to) {
    return ofSubject(hides, "", from, to);
  }

  static Loss ofNode(Hidden hides, int node, long from, long to) {
    return new Loss(hides, node, "", from, to);
  }

  static Loss ofSubject(Hidden hides, String subject, long from, long to) {
    return new Loss(hides, NodeLosses.ANY, subject, from, to);
  }

  public boolean isOfKnownNode() {
    return node != PEER && node != NodeLosses.ANY;
  }

  Loss widenedBy(long skew) {
    long end = Math.min(to, Long.MAX_VALUE - skew) + skew;
    return new Loss(hides, node, subject, Math.max(0, from - skew), end);
  }
}

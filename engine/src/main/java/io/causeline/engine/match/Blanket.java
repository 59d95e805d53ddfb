package io.causeline.engine.match;

import java.util.List;

/**
 * Triggers that one copy of a partition never saw or has forgotten. Another copy may have them, so
 * this becomes a gap only if this copy acts while their verdicts still matter.
 *
 * @param rules empty for all
 * @param node empty for all
 * @param mattersUntil once the ledger has passed this time, someone else has dealt with them
 */
record Blanket(
    long from, long to, List<String> rules, String node, String reason, long mattersUntil) {

  Blanket(long from, long to, List<String> rules, String node, String reason) {
    this(from, to, rules, node, reason, Long.MAX_VALUE);
  }

  /** Covers both, and every rule and node in between. */
  Blanket spanning(Blanket later) {
    return new Blanket(
        Math.min(from, later.from), Math.max(to, later.to), List.of(), "", later.reason);
  }
}

package io.causeline.ledger.layout;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.Meter;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.Json;
import io.causeline.report.RuleCounts;

/** Adds to the stored head of formats 1 and 2 the fields that they lack. */
public final class OldHead {
  /** What a report of format 1 is taken to use of the disk. */
  public static final long UNPACKED_REPORT_BYTES = 1_500;

  private OldHead() {}

  public static void complete(ObjectNode head) {
    if (!head.has("reportBytes")) {
      head.put("reportBytes", head.path("reports").asLong() * UNPACKED_REPORT_BYTES);
    }
    if (!head.has("forgottenNodes") && head.at("/retention/nodeSeconds").asLong() != 0) {
      // Format 2 kept no trace of the nodes that it deleted.
      head.putPOJO("forgottenNodes", new ForgottenNodes(0, head.path("time").asLong()));
    }
    if (!head.has("meters")) {
      ObjectNode meters = head.putObject("meters");
      for (var rule : head.path("counts").properties()) {
        RuleCounts old = Json.MAPPER.convertValue(rule.getValue(), RuleCounts.class);
        meters.putPOJO(rule.getKey(), Meter.NONE.plus(old));
        rule.setValue(head.pojoNode(withoutNegatives(old)));
      }
    }
  }

  /** Those formats could move unchecked triggers to the held ones twice. */
  private static RuleCounts withoutNegatives(RuleCounts old) {
    return new RuleCounts(
        old.triggers(),
        Math.max(0, old.held() + Math.min(0, old.unchecked())),
        Math.max(0, old.violated()),
        Math.max(0, old.unchecked()),
        old.matched(),
        old.errors(),
        Math.max(0, old.assumed()),
        Math.max(0, old.suspected()));
  }
}

package io.causeline.monitor.intake;

import io.causeline.ledger.View;
import io.causeline.report.Outage;
import io.causeline.wire.protocol.AgentMessage;
import java.util.List;

/**
 * A rollback of all disks passes for an outage, and takes the newer nodes off the roster. A JVM
 * that still runs joins anew, and says what it missed. For a dead one, its intake must do so.
 */
final class RolledBackRuns {
  private RolledBackRuns() {}

  static boolean mayBeOne(AgentMessage.Hello hello, String run, View view) {
    return hello.cluster() == view.lineageId()
        && (hello.bringsRemains() || hello.planAppliedAt() == 0)
        && !view.nodeByRun().containsKey(run)
        && !view.storage().outages().isEmpty();
  }

  /** Any outage may have been the rollback, also one that the ledger no longer keeps. */
  static long unheardSince(View view) {
    List<Outage> outages = view.storage().outages();
    return outages.size() < Outage.KEPT_ONCE
        ? outages.get(outages.size() - 1).from()
        : view.lineage().lostThrough();
  }
}

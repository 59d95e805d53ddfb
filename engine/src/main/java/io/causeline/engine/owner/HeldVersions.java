package io.causeline.engine.owner;

import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.report.HeldTrigger;
import io.causeline.report.NodeState;
import io.causeline.report.ServiceVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells the ledger now and then on which versions each clause has had triggers that held. */
final class HeldVersions {
  /** A deletion of reports voids what was said before it, so all is said again this often. */
  private static final long AGAIN_MICROS = 300_000_000;

  private record Said(long check, ServiceVersion deploy) {}

  private final Plan plan;
  private final Set<Said> said = new HashSet<>();
  private final Map<Integer, ServiceVersion> byNode = new HashMap<>();
  private List<NodeState> roster = List.of();
  private long takenAt;
  private long forgottenAt;

  HeldVersions(Plan plan) {
    this.plan = plan;
  }

  List<HeldTrigger> take(List<Partition> all, Situation situation) {
    if (situation.now() - takenAt < Timing.RETRY) {
      return List.of();
    }
    takenAt = situation.now();
    if (takenAt - forgottenAt > AGAIN_MICROS) {
      forgottenAt = takenAt;
      said.clear();
    }
    follow(situation.roster());
    List<HeldTrigger> news = new ArrayList<>();
    for (Partition partition : byNode.isEmpty() ? List.<Partition>of() : all) {
      partition.pass.scope.output.held.drain((at, node, time) -> add(at, node, time, news));
    }
    return news;
  }

  private void add(int checkIndex, int node, long time, List<HeldTrigger> news) {
    Check check = plan.checksEver().get(checkIndex);
    ServiceVersion deploy = byNode.get(node);
    if (deploy != null && said.add(new Said(check.code, deploy))) {
      news.add(new HeldTrigger(check.rule.name(), check.installed.fingerprint(), deploy, time));
    }
  }

  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  private void follow(List<NodeState> latest) {
    if (latest != roster) {
      roster = latest;
      byNode.clear();
      for (NodeState node : latest) {
        ServiceVersion deploy = ServiceVersion.of(node.service(), node.version());
        if (deploy != null) {
          byNode.put(node.id(), deploy);
        }
      }
    }
  }
}

package io.causeline.engine.trial;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.report.UnheardJvms;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times in which a JVM ran, or may have, of which no record tells. In a cluster the ledger
 * states their gaps, and not the engine.
 */
record UnheardTimes(List<Outage> ofCluster, UnheardJvms jvms) {
  List<Outage> all() {
    return Stream.concat(ofCluster.stream(), jvms.peers().stream()).toList();
  }

  /** For that JVM's own triggers. The trial's engine doubts those that it could have decided. */
  Stream<Gap> gaps(List<String> rules) {
    return all().stream().filter(it -> !it.endsPeer()).map(time -> gapOf(time, rules));
  }

  private Gap gapOf(Outage time, List<String> rules) {
    if (jvms.peers().contains(time)) {
      return gapOf(time, rules, "a peer with no agent may have run on unseen")
          .causedBy(Cause.PEER_WITHOUT_AGENT);
    }
    return jvms.refused().contains(time)
        ? gapOf(time, rules, "a JVM ran whose agent was refused").causedBy(Cause.CANNOT_RECORD)
        : gapOf(time, rules, "a JVM may have run and ended while no monitor heard it")
            .causedBy(Cause.OUTAGE);
  }

  private static Gap gapOf(Outage time, List<String> rules, String reason) {
    return new Gap(
        time.gapId(),
        rules,
        Times.instant(time.from()),
        Times.instant(time.to()),
        reason,
        null,
        null,
        null,
        List.of());
  }
}

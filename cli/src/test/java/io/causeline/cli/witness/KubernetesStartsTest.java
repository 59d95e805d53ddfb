package io.causeline.cli.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.Status;
import io.causeline.wire.Origin;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.utils.KubernetesSerialization;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KubernetesStartsTest {
  private static final String RUNS = "state: {running: {startedAt: '2027-01-01T10:00:10Z'}}";
  private static final String FIRST_RUN =
      "{terminated: {startedAt: '2027-01-01T10:00:02Z', finishedAt: '2027-01-01T10:00:05Z'}}";

  private final KubernetesStarts starts =
      new KubernetesStarts("ours", Duration.ofSeconds(60), () -> at(20), machine -> "boot-1");
  private final List<Status.Node> nodes = new ArrayList<>();

  @Test
  void aContainerIsDueOnceItHasHadItsTimeWithTheMonitorsUp() {
    note("ours", RUNS);
    assertThat(due(0)).isEmpty();
    starts.noteOutage();
    assertThat(due(100)).isEmpty();
    note("ours", RUNS);
    assertThat(due(159)).isEmpty();

    assertThat(due(160)).as("since its pod was placed").containsExactly(at(0));
  }

  @Test
  void oneThatHasJoinedOrIsAnotherClustersIsNeverDue() {
    note("theirs", "state: " + FIRST_RUN);
    note("ours", RUNS);
    join(12);

    assertThat(due(0)).isEmpty();
    assertThat(due(1_000)).isEmpty();
  }

  @Test
  void aRunThatEndedUnheardIsDueAtOnceThoughItsSuccessorHasJoined() {
    note("ours", RUNS + ", restartCount: 1, lastState: " + FIRST_RUN);
    join(12);

    assertThat(due(0)).containsExactly(at(0));
  }

  @Test
  void aPredecessorsNodeIsNotItsSuccessors() {
    note("ours", RUNS + ", restartCount: 1, lastState: " + FIRST_RUN);
    join(3);

    assertThat(due(0)).isEmpty();
    assertThat(due(60)).containsExactly(at(10));
  }

  @Test
  void aFastClockOfItsMachineDoesNotMoveItsStart() {
    note("ours", "restartCount: 7, state: {running: {startedAt: '2027-01-01T10:00:50Z'}}");
    due(0);

    assertThat(due(60)).containsExactly(at(20));
  }

  @Test
  void oneThatStillRunsIsDueAgainOnceARestoreHasTakenItsNode() {
    note("ours", RUNS);
    String origin = new Origin("uid-1/app", "boot-1", at(12)).text();
    nodes.add(new Status.Node(1, "shop", "silent", at(12), null, null, null, origin, null, null));
    assertThat(due(100)).isEmpty();

    nodes.clear();

    assertThat(due(200)).isEmpty();
    assertThat(due(260)).containsExactly(at(0));
  }

  private static Instant at(int second) {
    return Instant.parse("2027-01-01T10:00:00Z").plusSeconds(second);
  }

  private void join(int second) {
    String origin = new Origin("uid-1/app", "boot-1", at(second)).text();
    nodes.add(
        new Status.Node(1, "shop", "exited", at(second), null, null, null, origin, null, null));
  }

  private List<Instant> due(int second) {
    return starts.due(nodes, Duration.ofSeconds(second).toNanos()).stream()
        .map(KubernetesStarts.Unjoined::since)
        .toList();
  }

  private void note(String cluster, String status) {
    String pod =
        """
        metadata: {name: shop, uid: uid-1, creationTimestamp: '2027-01-01T09:00:00Z'}
        spec: {containers: [{name: app, env: [{name: CAUSELINE_WATCHED_BY, value: %s}]}]}
        status:
          conditions: [{type: PodScheduled, lastTransitionTime: '2027-01-01T10:00:00Z'}]
          containerStatuses: [{name: app, %s}]
        """
            .formatted(cluster, status);
    starts.note(BarePods.strip(new KubernetesSerialization().unmarshal(pod, Pod.class)));
  }
}

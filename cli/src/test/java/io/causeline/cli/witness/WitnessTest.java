package io.causeline.cli.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.Status;
import io.causeline.wire.Origin;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.utils.KubernetesSerialization;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessTest {
  private static final KubernetesSerialization YAML = new KubernetesSerialization();
  private static final Origin ORIGIN =
      new Origin("uid-1/app", "boot-1", Instant.parse("2027-01-01T10:00:00.300Z"));
  private static final String ENDED = "{terminated: {finishedAt: '2027-01-01T11:00:00Z'}}";
  private static final String OUT_OF_SERVICE = "node.kubernetes.io/out-of-service";

  private final KubernetesEnds ends = new KubernetesEnds();
  private final Witness witness = new Witness(ends, Duration.ofSeconds(30));
  private Origin.SeenEnd stored = Origin.SeenEnd.NONE;

  @Test
  void anEndIsToldToTheMonitorsOnceAndBeforeItsNodeFallsSilent() {
    notePod("uid-1", "name: app, state: " + ENDED);
    assertThat(witness.news(listed("live"))).containsEntry(1, Origin.SeenEnd.CONTAINER);
    stored = Origin.SeenEnd.CONTAINER;
    assertThat(witness.news(listed("live"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"CONTAINER", "MACHINE"})
  void aNewWitnessGoesOnFromAnEndThatAnotherSaw(Origin.SeenEnd end) {
    stored = end;
    assertDueAfter(30);
  }

  @Test
  void itTakesBackTheEndOfAMachineThatRuns() {
    stored = Origin.SeenEnd.MACHINE;
    Node node = node("machine-1", "boot-1", "True", "none");
    ends.note(node, node);

    assertThat(witness.news(listed("silent"))).containsEntry(1, Origin.SeenEnd.NONE);
    assertNeverDue();
  }

  @Test
  void aContainerIsGoneOnceItsSuccessorHasHadItsTime() {
    notePod("uid-1", "name: app, state: {waiting: {}}, lastState: " + ENDED);
    assertThat(isDue("silent", 0)).isFalse();
    assertThat(isDue("silent", 100)).isFalse();
    notePod("uid-1", "name: app, state: {running: {}}, lastState: " + ENDED);
    assertThat(isDue("silent", 129)).isFalse();
    assertThat(isDue("silent", 130)).isTrue();
  }

  @Test
  void anOutageOfTheMonitorsBeginsThatTimeAgain() {
    notePod("uid-1", "name: app, state: {running: {}}, lastState: " + ENDED);
    assertThat(isDue("silent", 0)).isFalse();
    witness.noteOutage();
    assertThat(isDue("silent", 100)).isFalse();
    assertThat(isDue("silent", 130)).isTrue();
  }

  @Test
  void noOtherContainersEndCounts() {
    notePod("uid-2", "name: app, state: " + ENDED);
    notePod("uid-1", "name: proxy, state: " + ENDED);
    assertNeverDue();
    notePod("uid-1", "name: app, state: {terminated: {finishedAt: '2027-01-01T10:00:00Z'}}");
    assertNeverDue();
  }

  @Test
  void anEndThatTheKubeletOnlyGuessesDoesNot() {
    notePod(
        "uid-1", "name: app, state: " + ENDED.replace("}}", ", reason: ContainerStatusUnknown}}"));
    assertNeverDue();
  }

  @Test
  void aMachineThatIsShutDownEndsItsSilentNodes() {
    Node node = node("machine-1", "boot-1", "Unknown", OUT_OF_SERVICE);
    ends.note(node, node);
    assertThat(isDue("live", 0)).isFalse();
    assertDueAfter(30);
  }

  @Test
  void aTaintEndsNothingWhileAnotherNodeHasTheSameKernel() {
    Node sibling = node("machine-2", "boot-1", "True", "none");
    sibling.getMetadata().setName("sibling");
    ends.note(sibling, sibling);
    Node node = node("machine-1", "boot-1", "Unknown", OUT_OF_SERVICE);
    ends.note(node, node);

    assertNeverDue();
  }

  @Test
  void oneThatIsOnlyUnreachableOrHasAnOldTaintDoesNot() {
    for (Node node :
        List.of(
            node("machine-1", "boot-1", "False", OUT_OF_SERVICE),
            node("machine-1", "boot-1", "True", OUT_OF_SERVICE),
            node("machine-1", "boot-1", "Unknown", "node.kubernetes.io/unreachable"))) {
      ends.note(node, node);
    }
    assertNeverDue();
  }

  @Test
  void aNewBootCountsOnlyOnTheSameMachine() {
    Node before = node("machine-1", "boot-1", "Unknown", "other");
    ends.note(before, node("machine-2", "boot-2", "True", "other"));
    assertNeverDue();
    ends.note(before, node("machine-1", "boot-2", "True", "other"));
    assertDueAfter(30);
  }

  @Test
  void aPodThatOutlivesARebootIsWaitedFor() {
    notePod("uid-1", "name: app, state: {running: {startedAt: '2027-01-01T09:59:58Z'}}");
    ends.note(node("m", "boot-1", "Unknown", "other"), node("m", "boot-2", "True", "other"));
    assertThat(List.of(isDue("silent", 0), isDue("silent", 50))).containsOnly(false);
    notePod("uid-1", "name: app, state: {waiting: {}}");
    assertThat(isDue("silent", 100)).isFalse();
    notePod("uid-1", "name: app, state: {running: {startedAt: '2027-01-01T11:02:00Z'}}");
    assertThat(isDue("silent", 129)).isFalse();
    assertThat(isDue("silent", 130)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "Always,    null,   137, Running, null, 329",
    "Always,    null,   0,   Running, null, 329",
    "OnFailure, null,   137, Running, null, 329",
    "Never,     Always, 137, Running, null, 329",
    "OnFailure, null,   0,   Running, null, 30",
    "Never,     null,   137, Running, null, 30",
    "Always,    null,   137, Failed,  null, 30",
    "Always,    null,   137, Running, soon, 30"
  })
  void aTerminatedContainerIsWaitedForIfItWillBeRestarted(
      String policy, String ownPolicy, int exitCode, String phase, String deletion, int seconds) {
    String text =
        """
        metadata: {uid: uid-1, deletionTimestamp: %s}
        spec: {restartPolicy: %s, containers: [{name: app, restartPolicy: %s}]}
        status:
          phase: %s
          containerStatuses:
          - {name: app, state: {terminated: {exitCode: %d, finishedAt: '2027-01-01T11:00:00Z'}}}
        """
            .formatted(deletion, policy, ownPolicy, phase, exitCode);
    ends.note(BarePods.strip(YAML.unmarshal(text, Pod.class)), false);
    assertDueAfter(seconds);
  }

  private void assertDueAfter(int seconds) {
    assertThat(IntStream.range(0, 3_600).filter(second -> isDue("silent", second)).findFirst())
        .hasValue(seconds);
  }

  private void assertNeverDue() {
    assertThat(List.of(isDue("silent", 0), isDue("silent", 3_600))).containsOnly(false);
  }

  private boolean isDue(String state, long second) {
    return !witness.due(listed(state), Duration.ofSeconds(second).toNanos()).isEmpty();
  }

  private List<Status.Node> listed(String state) {
    String origin = ORIGIN.with(stored).text();
    return List.of(
        new Status.Node(1, "web-0", state, Instant.EPOCH, null, null, null, origin, null, null));
  }

  private void notePod(String uid, String status) {
    String text =
        "metadata: {uid: %s}\nstatus: {phase: Running, containerStatuses: [{%s}]}"
            .formatted(uid, status);
    ends.note(BarePods.strip(YAML.unmarshal(text, Pod.class)), false);
  }

  private static Node node(String machine, String boot, String ready, String taint) {
    String text =
        """
        metadata: {name: worker}
        spec: {taints: [{key: %s}]}
        status:
          nodeInfo: {systemUUID: %s, bootID: %s}
          conditions: [{type: Ready, status: '%s'}]
        """
            .formatted(taint, machine, boot, ready);
    return YAML.unmarshal(text, Node.class);
  }
}

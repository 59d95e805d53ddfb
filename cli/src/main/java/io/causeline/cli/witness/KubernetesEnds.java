package io.causeline.cli.witness;

import io.causeline.wire.Origin;
import io.causeline.wire.Origin.SeenEnd;
import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.ContainerState;
import io.fabric8.kubernetes.api.model.ContainerStateTerminated;
import io.fabric8.kubernetes.api.model.ContainerStatus;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.NodeSystemInfo;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodSpec;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ends of containers and machines that Kubernetes has shown. They are remembered, since the
 * objects may soon be deleted. A deletion itself proves nothing. Any thread may call it.
 */
final class KubernetesEnds {
  private static final int REMEMBERED_MAX = 50_000;

  /** Whoever sets one of these vouches that the machine is off. */
  private static final Set<String> SHUTDOWN_TAINTS =
      Set.of("node.kubernetes.io/out-of-service", "node.cloudprovider.kubernetes.io/shutdown");

  /** The kubelet makes such a state up for a container that it cannot find. */
  private static final String GUESSED = "ContainerStatusUnknown";

  /** What is known of one JVM. */
  enum Fate {
    MAY_RUN,
    /** Its container or its machine has ended. */
    ENDED,
    /** The same, and the kubelet has yet to start the next container with that pod's volumes. */
    TO_BE_RESTARTED
  }

  /** When each container last ended. */
  private final Map<String, Instant> lastEnds = new LinkedHashMap<>();

  // These two have only the containers of pods that go on.
  private final Set<String> awaitingStart = new HashSet<>();
  private final Map<String, Instant> restartableRunningSince = new HashMap<>();

  /** The names of the nodes, by the boots that have ended. */
  private final Map<String, String> endedBoots = new LinkedHashMap<>();

  /** By name, the boots of the nodes that are not shut down. Several nodes can share a kernel. */
  private final Map<String, String> runningBoots = new LinkedHashMap<>();

  /** A machine's end is taken back if that boot turns out to run. */
  synchronized SeenEnd endOf(Origin origin) {
    Instant end = lastEnds.get(origin.container());
    // An earlier end is that of a predecessor. Its time is rounded down.
    if (origin.seenEnd() == SeenEnd.CONTAINER || (end != null && end.isAfter(origin.aliveAt()))) {
      return SeenEnd.CONTAINER;
    }
    boolean bootEnded =
        origin.seenEnd() == SeenEnd.MACHINE || endedBoots.containsKey(origin.boot());
    return bootEnded && !runningBoots.containsValue(origin.boot()) ? SeenEnd.MACHINE : SeenEnd.NONE;
  }

  synchronized Fate of(Origin origin) {
    String container = origin.container();
    SeenEnd end = endOf(origin);
    if (end == SeenEnd.NONE) {
      return Fate.MAY_RUN;
    }
    // Until a machine's kubelet is back, its containers still show as running.
    Instant start = restartableRunningSince.get(container);
    boolean showsOldRun =
        end == SeenEnd.MACHINE && start != null && !start.isAfter(origin.aliveAt());
    return showsOldRun || awaitingStart.contains(container) ? Fate.TO_BE_RESTARTED : Fate.ENDED;
  }

  synchronized void note(Pod pod, boolean deleted) {
    for (ContainerStatus status : statusesOf(pod)) {
      String container = pod.getMetadata().getUid() + "/" + status.getName();
      Stream.of(status.getState(), status.getLastState())
          .filter(Objects::nonNull)
          .map(ContainerState::getTerminated)
          .filter(KubernetesEnds::wasSeen)
          .findFirst()
          .ifPresent(end -> remember(lastEnds, container, Instant.parse(end.getFinishedAt())));
      awaitingStart.remove(container);
      restartableRunningSince.remove(container);
      if (!deleted && goesOn(pod) && status.getState() != null) {
        noteNextStart(container, status.getState(), restartPolicy(pod, status.getName()));
      }
    }
  }

  static List<ContainerStatus> statusesOf(Pod pod) {
    return pod.getStatus() == null
        ? List.of()
        : Stream.concat(
                pod.getStatus().getInitContainerStatuses().stream(),
                pod.getStatus().getContainerStatuses().stream())
            .toList();
  }

  static Stream<Container> containersOf(Pod pod) {
    PodSpec spec = Objects.requireNonNullElseGet(pod.getSpec(), PodSpec::new);
    return Stream.concat(spec.getInitContainers().stream(), spec.getContainers().stream());
  }

  /** Null unless that machine is known to run. */
  synchronized @Nullable String bootOf(@Nullable String machine) {
    return runningBoots.get(machine);
  }

  private void noteNextStart(String container, ContainerState state, String policy) {
    ContainerStateTerminated end = state.getTerminated();
    // A kubelet may show the end, and not the wait, for the whole of its back-off.
    if (state.getWaiting() != null || (end != null && restarts(policy, end))) {
      awaitingStart.add(container);
    }
    String start = state.getRunning() == null ? null : state.getRunning().getStartedAt();
    if (start != null && !policy.equals("Never")) {
      restartableRunningSince.put(container, Instant.parse(start));
    }
  }

  private static boolean restarts(String policy, ContainerStateTerminated end) {
    boolean failed = !Objects.equals(end.getExitCode(), 0);
    return policy.equals("Always") || (policy.equals("OnFailure") && failed);
  }

  /** A pod that has a container to restart is running, unless another has yet to start. */
  private static boolean goesOn(Pod pod) {
    String phase = pod.getStatus().getPhase();
    boolean starting =
        !"Succeeded".equals(phase)
            && !"Failed".equals(phase)
            && pod.getStatus().getContainerStatuses().stream()
                .anyMatch(it -> it.getState() != null && it.getState().getWaiting() != null);
    return !pod.isMarkedForDeletion() && ("Running".equals(phase) || starting);
  }

  /** A container's own comes first. One with rules may be restarted whatever its policy. */
  private static String restartPolicy(Pod pod, String name) {
    PodSpec spec = Objects.requireNonNullElseGet(pod.getSpec(), PodSpec::new);
    return containersOf(pod)
        .filter(container -> container.getName().equals(name))
        .findFirst()
        .map(it -> it.getRestartPolicyRules().isEmpty() ? it.getRestartPolicy() : "Always")
        .orElse(Objects.requireNonNullElse(spec.getRestartPolicy(), "Always"));
  }

  static boolean wasSeen(@Nullable ContainerStateTerminated end) {
    return end != null && end.getFinishedAt() != null && !GUESSED.equals(end.getReason());
  }

  /** Takes a node, and the same as it was before. */
  synchronized void note(Node before, Node node) {
    NodeSystemInfo was = machineOf(before);
    NodeSystemInfo is = machineOf(node);
    if (is != null && isShutDown(node)) {
      remember(endedBoots, is.getBootID(), node.getMetadata().getName());
      runningBoots.remove(node.getMetadata().getName());
    } else if (is != null) {
      remember(runningBoots, node.getMetadata().getName(), is.getBootID());
    }
    // Another machine may have taken the name of one that runs on.
    if (was != null
        && is != null
        && !was.getBootID().equals(is.getBootID())
        && !was.getSystemUUID().isEmpty()
        && was.getSystemUUID().equals(is.getSystemUUID())) {
      remember(endedBoots, was.getBootID(), node.getMetadata().getName());
    }
    if (is != null && isReady(node)) {
      endedBoots.remove(is.getBootID());
    }
  }

  private static <T> void remember(Map<String, T> map, String key, T value) {
    map.remove(key);
    map.put(key, value);
    if (map.size() > REMEMBERED_MAX) {
      map.remove(map.keySet().iterator().next());
    }
  }

  private static @Nullable NodeSystemInfo machineOf(Node node) {
    return node.getStatus() == null ? null : node.getStatus().getNodeInfo();
  }

  /** A taint may be left over from before the machine was started again. */
  private static boolean isShutDown(Node node) {
    return !isReady(node)
        && node.getSpec().getTaints().stream()
            .anyMatch(it -> SHUTDOWN_TAINTS.contains(it.getKey()));
  }

  private static boolean isReady(Node node) {
    return node.getStatus().getConditions().stream()
        .anyMatch(it -> it.getType().equals("Ready") && it.getStatus().equals("True"));
  }
}

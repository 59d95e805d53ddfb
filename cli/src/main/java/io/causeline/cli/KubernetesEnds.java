package io.causeline.cli;

import io.causeline.wire.Origin;
import io.fabric8.kubernetes.api.model.ContainerState;
import io.fabric8.kubernetes.api.model.ContainerStateTerminated;
import io.fabric8.kubernetes.api.model.ContainerStatus;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.NodeSystemInfo;
import io.fabric8.kubernetes.api.model.Pod;
import java.time.Instant;
import java.util.LinkedHashMap;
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
    CONTAINER_ENDED,
    /** It has ended, and the kubelet waits before it starts the next. */
    CONTAINER_TO_BE_RESTARTED,
    MACHINE_ENDED
  }

  private record LastEnd(Instant at, boolean awaitsRestart) {}

  private final Map<String, LastEnd> byContainer = new LinkedHashMap<>();

  /** The names of the nodes, by the boots that have ended. */
  private final Map<String, String> endedBoots = new LinkedHashMap<>();

  synchronized Fate of(Origin origin) {
    if (endedBoots.containsKey(origin.boot())) {
      return Fate.MACHINE_ENDED;
    }
    LastEnd end = byContainer.get(origin.container());
    // An earlier end is that of a predecessor. Its time is rounded down.
    if (end == null || !end.at.isAfter(origin.aliveAt())) {
      return Fate.MAY_RUN;
    }
    return end.awaitsRestart ? Fate.CONTAINER_TO_BE_RESTARTED : Fate.CONTAINER_ENDED;
  }

  synchronized void note(Pod pod, boolean deleted) {
    if (pod.getStatus() == null) {
      return;
    }
    for (ContainerStatus status :
        Stream.concat(
                pod.getStatus().getInitContainerStatuses().stream(),
                pod.getStatus().getContainerStatuses().stream())
            .toList()) {
      boolean waits =
          !deleted && status.getState() != null && status.getState().getWaiting() != null;
      String container = pod.getMetadata().getUid() + "/" + status.getName();
      Stream.of(status.getState(), status.getLastState())
          .filter(Objects::nonNull)
          .map(ContainerState::getTerminated)
          .filter(KubernetesEnds::wasSeen)
          .findFirst()
          .map(end -> new LastEnd(Instant.parse(end.getFinishedAt()), waits))
          .ifPresent(end -> remember(byContainer, container, end));
    }
  }

  private static boolean wasSeen(@Nullable ContainerStateTerminated end) {
    return end != null && end.getFinishedAt() != null && !GUESSED.equals(end.getReason());
  }

  /** Takes a node, and the same as it was before. */
  synchronized void note(Node before, Node node) {
    NodeSystemInfo was = machineOf(before);
    NodeSystemInfo is = machineOf(node);
    if (is != null && isShutDown(node)) {
      remember(endedBoots, is.getBootID(), node.getMetadata().getName());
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

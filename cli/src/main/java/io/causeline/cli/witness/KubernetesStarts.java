package io.causeline.cli.witness;

import io.causeline.api.Status;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import io.fabric8.kubernetes.api.model.ContainerState;
import io.fabric8.kubernetes.api.model.ContainerStateTerminated;
import io.fabric8.kubernetes.api.model.ContainerStatus;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodCondition;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The containers that should have an agent, from their start until they or their nodes have ended,
 * since a restore can take a node away. Only Kubernetes knows of one whose agent never reaches a
 * monitor. Any thread may call it.
 */
final class KubernetesStarts {
  /** The chart's patch sets this variable in a container, to the name of its cluster. */
  static final String MARK = "CAUSELINE_WATCHED_BY";

  /** Kubernetes rounds times down to the second. */
  private static final long ROUNDING_MILLIS = 1_000;

  /** A run with no node, which began no earlier than {@code since} by this machine's clock. */
  record Unjoined(String pod, ContainerRun run, Instant since) {}

  /** A node of the monitors'. */
  private record Known(Origin origin, boolean hasEnded) {}

  private static final class Start {
    final String pod;
    final @Nullable String machine;
    final long millis;
    final Instant since;
    long endMillis = ContainerRun.RUNS;
    @Nullable Long awaitedSinceNanos;

    /** The monitors have been told of it since they were last seen to have its node. */
    boolean told;

    Start(Pod pod, long millis, Instant since) {
      this.pod = pod.getMetadata().getName();
      machine = pod.getSpec().getNodeName();
      this.millis = millis;
      this.since = since;
    }
  }

  private final @Nullable String cluster;
  private final Duration joinWait;
  private final InstantSource clock;
  private final UnaryOperator<@Nullable String> bootOfMachine;
  private final Map<String, List<Start>> byContainer = new HashMap<>();

  /** With no {@code cluster}, a mark of any counts. */
  KubernetesStarts(
      @Nullable String cluster,
      Duration joinWait,
      InstantSource clock,
      UnaryOperator<@Nullable String> bootOfMachine) {
    this.cluster = cluster;
    this.joinWait = joinWait;
    this.clock = clock;
    this.bootOfMachine = bootOfMachine;
  }

  synchronized void note(Pod pod) {
    for (ContainerStatus status : KubernetesEnds.statusesOf(pod)) {
      if (isMarked(pod, status.getName())) {
        note(pod, status.getName(), status.getLastState(), scheduledAt(pod, status, 1));
        note(pod, status.getName(), status.getState(), scheduledAt(pod, status, 0));
      }
    }
  }

  private boolean isMarked(Pod pod, String name) {
    return KubernetesEnds.containersOf(pod)
        .filter(container -> container.getName().equals(name))
        .flatMap(container -> container.getEnv().stream())
        .anyMatch(
            it -> it.getName().equals(MARK) && (cluster == null || cluster.equals(it.getValue())));
  }

  /** For a container's first run. It is by the API server's clock, where a start is by its own. */
  private static @Nullable String scheduledAt(Pod pod, ContainerStatus status, int restartsAfter) {
    if (Objects.requireNonNullElse(status.getRestartCount(), 0) > restartsAfter) {
      return null;
    }
    return pod.getStatus().getConditions().stream()
        .filter(condition -> "PodScheduled".equals(condition.getType()))
        .map(PodCondition::getLastTransitionTime)
        .filter(Objects::nonNull)
        .findAny()
        .orElse(pod.getMetadata().getCreationTimestamp());
  }

  private void note(
      Pod pod, String name, @Nullable ContainerState state, @Nullable String notBefore) {
    ContainerStateTerminated end = state == null ? null : state.getTerminated();
    String text =
        state != null && state.getRunning() != null
            ? state.getRunning().getStartedAt()
            : end == null ? null : end.getStartedAt();
    // The kubelet gives the epoch for a container that it could not start.
    if (text == null || Instant.parse(text).toEpochMilli() <= 0) {
      return;
    }
    Instant startedAt = Instant.parse(text);
    long millis = startedAt.toEpochMilli();
    List<Start> starts =
        byContainer.computeIfAbsent(
            pod.getMetadata().getUid() + "/" + name, any -> new ArrayList<>());
    Start start = starts.stream().filter(it -> it.millis == millis).findAny().orElse(null);
    if (start == null) {
      // The machine's clock may be fast, so the earliest of all that is known counts.
      Instant earliest = notBefore == null ? startedAt : Instant.parse(notBefore);
      start =
          new Start(pod, millis, Collections.min(List.of(startedAt, earliest, clock.instant())));
      starts.add(start);
    }
    if (KubernetesEnds.wasSeen(end)) {
      long ended = Instant.parse(Objects.requireNonNull(end).getFinishedAt()).toEpochMilli();
      start.endMillis = Math.min(start.endMillis, Math.max(millis, ended) + ROUNDING_MILLIS);
    }
    for (Start earlier : starts) {
      if (earlier.millis < millis) {
        earlier.endMillis = Math.min(earlier.endMillis, millis);
      }
    }
  }

  /** Those that have ended with no node, or have had their time to join. */
  synchronized List<Unjoined> due(List<Status.Node> nodes, long nanos) {
    Map<String, List<Known>> known = new HashMap<>();
    for (Status.Node node : nodes) {
      Origin origin = node.origin() == null ? null : Origin.parse(node.origin());
      if (origin != null) {
        boolean hasEnded = node.state().equals("exited") || node.state().equals("gone");
        known
            .computeIfAbsent(origin.container(), any -> new ArrayList<>())
            .add(new Known(origin, hasEnded));
      }
    }
    List<Unjoined> due = new ArrayList<>();
    byContainer.forEach(
        (container, starts) -> {
          for (Start start : List.copyOf(starts)) {
            ContainerRun run = runOf(container, start);
            boolean runs = start.endMillis == ContainerRun.RUNS;
            List<Known> own =
                known.getOrDefault(container, List.of()).stream()
                    .filter(it -> run.has(it.origin))
                    .toList();
            if (own.isEmpty() && !start.told) {
              long since = Objects.requireNonNullElse(start.awaitedSinceNanos, nanos);
              start.awaitedSinceNanos = since;
              if (!runs || nanos - since >= joinWait.toNanos()) {
                due.add(new Unjoined(start.pod, run, start.since));
              }
            } else if (runs && own.stream().anyMatch(it -> !it.hasEnded)) {
              start.told = false;
              start.awaitedSinceNanos = null;
            } else {
              starts.remove(start);
            }
          }
        });
    byContainer.values().removeIf(List::isEmpty);
    return due;
  }

  /** The monitors have been told of the run that has this origin. */
  synchronized void noteTold(Origin origin) {
    for (Start start : byContainer.getOrDefault(origin.container(), List.of())) {
      start.told |= runOf(origin.container(), start).has(origin);
    }
  }

  /** No agent can join while the monitors are away, so each gets its whole time afterwards. */
  synchronized void noteOutage() {
    byContainer.values().forEach(starts -> starts.forEach(it -> it.awaitedSinceNanos = null));
  }

  private ContainerRun runOf(String container, Start start) {
    String boot = Objects.requireNonNullElse(bootOfMachine.apply(start.machine), "");
    return new ContainerRun(
        container, boot.isEmpty() ? "unknown" : boot, start.millis, start.endMillis);
  }
}

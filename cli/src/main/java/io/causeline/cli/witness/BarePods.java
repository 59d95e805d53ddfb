package io.causeline.cli.witness;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.ContainerBuilder;
import io.fabric8.kubernetes.api.model.ListOptions;
import io.fabric8.kubernetes.api.model.ListOptionsBuilder;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodList;
import io.fabric8.kubernetes.api.model.PodSpec;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Cuts pods down to what a witness reads. A whole one takes about 50 kB of heap. */
final class BarePods {
  private static final long PAGE = 500;

  private BarePods() {}

  /** Only one page of them is whole at a time. */
  static PodList list(Function<ListOptions, PodList> server) {
    PodList all = new PodList();
    String next = null;
    do {
      PodList page =
          server.apply(new ListOptionsBuilder().withLimit(PAGE).withContinue(next).build());
      page.getItems().forEach(pod -> all.getItems().add(strip(pod)));
      all.setMetadata(page.getMetadata());
      next = page.getMetadata().getContinue();
    } while (next != null && !next.isEmpty());
    return all;
  }

  /** Changes the pod itself, and returns it. */
  static Pod strip(Pod pod) {
    pod.getMetadata().setManagedFields(List.of());
    pod.getMetadata().setAnnotations(Map.of());
    pod.getMetadata().setLabels(Map.of());
    if (pod.getSpec() != null) {
      PodSpec bare = new PodSpec();
      bare.setRestartPolicy(pod.getSpec().getRestartPolicy());
      bare.setNodeName(pod.getSpec().getNodeName());
      bare.setInitContainers(bare(pod.getSpec().getInitContainers()));
      bare.setContainers(bare(pod.getSpec().getContainers()));
      pod.setSpec(bare);
    }
    return pod;
  }

  private static List<Container> bare(List<Container> containers) {
    return containers.stream()
        .map(
            it ->
                new ContainerBuilder()
                    .withName(it.getName())
                    .withEnv(
                        it.getEnv().stream()
                            .filter(variable -> variable.getName().equals(KubernetesStarts.MARK))
                            .toList())
                    .withRestartPolicy(it.getRestartPolicy())
                    .withRestartPolicyRules(it.getRestartPolicyRules())
                    .build())
        .toList();
  }
}

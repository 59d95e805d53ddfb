package io.causeline.cli.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.ListOptions;
import io.fabric8.kubernetes.api.model.PodList;
import io.fabric8.kubernetes.client.utils.KubernetesSerialization;
import org.junit.jupiter.api.Test;

class BarePodsTest {
  private static final KubernetesSerialization YAML = new KubernetesSerialization();

  @Test
  void podsComeInPagesAndKeepOnlyWhatTellsOfTheirEnd() {
    PodList all = BarePods.list(BarePodsTest::page);

    assertThat(all.getItems()).map(pod -> pod.getMetadata().getUid()).containsExactly("a", "b");
    assertThat(all.getMetadata().getResourceVersion()).isEqualTo("5");
    assertThat(YAML.asJson(all)).contains("Never", "OnFailure", "Restart").doesNotContain("bulk");
  }

  private static PodList page(ListOptions asked) {
    assertThat(asked.getLimit()).isPositive();
    boolean isFirst = asked.getContinue() == null;
    String text =
        """
        metadata: {resourceVersion: '5', continue: '%s'}
        items:
        - metadata: {uid: %s, annotations: {a: bulk}, managedFields: [{manager: bulk}]}
          spec:
            restartPolicy: Never
            containers:
            - {name: app, args: [bulk], restartPolicy: OnFailure, restartPolicyRules: [{action: Restart}]}
        """
            .formatted(isFirst ? "more" : "", isFirst ? "a" : "b");
    return YAML.unmarshal(text, PodList.class);
  }
}

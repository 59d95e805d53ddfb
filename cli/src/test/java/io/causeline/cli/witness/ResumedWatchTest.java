package io.causeline.cli.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabric8.kubernetes.api.model.KubernetesResourceList;
import io.fabric8.kubernetes.api.model.ListOptions;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodBuilder;
import io.fabric8.kubernetes.api.model.PodListBuilder;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.Watch;
import io.fabric8.kubernetes.client.Watcher;
import io.fabric8.kubernetes.client.Watcher.Action;
import io.fabric8.kubernetes.client.WatcherException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResumedWatchTest {
  private final List<String> heard = new ArrayList<>();
  private final List<String> begunAt = new ArrayList<>();
  private final List<Watcher<Pod>> connections = new ArrayList<>();
  private List<Pod> pods = List.of(pod("a", "1"));
  private boolean reachable = true;

  private final ResumedWatch<Pod> watch =
      new ResumedWatch<>(
          this::list,
          this::connect,
          (before, pod, deleted) -> heard.add((deleted ? "-" : "") + pod.getMetadata().getUid()));

  @Test
  void aSilentConnectionIsReplacedByOneThatGoesOnWhereItStopped() {
    keepUpAt(0);
    connections.get(0).eventReceived(Action.ADDED, pod("b", "7"));
    keepUpAt(5);
    assertThat(begunAt).containsExactly("5");

    keepUpAt(30);
    connections.get(1).eventReceived(Action.DELETED, pod("b", "9"));
    connections.get(0).eventReceived(Action.MODIFIED, pod("b", "8"));

    assertThat(begunAt).containsExactly("5", "7");
    assertThat(heard).containsExactly("a", "b", "-b");
  }

  @Test
  void aFailureIsThrownAndTriedAgainAtOnce() {
    keepUpAt(0);
    reachable = false;
    assertThatThrownBy(() -> keepUpAt(30)).isInstanceOf(KubernetesClientException.class);
    reachable = true;
    keepUpAt(31);
    assertThat(begunAt).containsExactly("5", "5");
  }

  @Test
  void aWatchThatIsTooOldToResumeListsAgain() {
    keepUpAt(0);
    pods = List.of(pod("c", "4"));
    connections
        .get(0)
        .onClose(new WatcherException("", new KubernetesClientException("", 410, null)));
    keepUpAt(1);
    assertThat(heard).containsExactly("a", "c", "-a");
  }

  private void keepUpAt(int second) {
    watch.keepUp(Duration.ofSeconds(second).toNanos());
  }

  private KubernetesResourceList<Pod> list() {
    return new PodListBuilder()
        .withItems(pods)
        .withNewMetadata()
        .withResourceVersion("5")
        .endMetadata()
        .build();
  }

  private Watch connect(ListOptions options, Watcher<Pod> watcher) {
    if (!reachable) {
      throw new KubernetesClientException("no route");
    }
    begunAt.add(options.getResourceVersion());
    connections.add(watcher);
    return () -> {};
  }

  private static Pod pod(String uid, String version) {
    return new PodBuilder()
        .withNewMetadata()
        .withName(uid)
        .withUid(uid)
        .withResourceVersion(version)
        .endMetadata()
        .build();
  }
}

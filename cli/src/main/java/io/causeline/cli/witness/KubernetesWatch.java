package io.causeline.cli.witness;

import io.causeline.api.Refusal;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.ConfigBuilder;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.KubernetesClientException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists and watches pods and nodes. It takes no setting from the environment. */
final class KubernetesWatch implements AutoCloseable {
  private final Config config;
  private final List<ResumedWatch<?>> watches = new ArrayList<>();
  private @Nullable KubernetesClient client;

  KubernetesWatch(URI server, Path account) {
    Path token = account.resolve("token");
    Path authority = account.resolve("ca.crt");
    if (!Files.isReadable(token) || !Files.isReadable(authority)) {
      throw Refusal.badInput(account + " must have the files token and ca.crt");
    }
    config =
        new ConfigBuilder(Config.empty())
            .withMasterUrl(server.toString())
            .withCaCertFile(authority.toString())
            .withOauthTokenProvider(() -> read(token))
            .withRequestRetryBackoffLimit(3)
            .build();
  }

  /** The kubelet renews the token. */
  private static String read(Path token) {
    try {
      return Files.readString(token).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void start(List<String> namespaces, KubernetesEnds ends, KubernetesStarts starts) {
    watches.add(
        new ResumedWatch<Node>(
            () -> client().nodes().list(),
            (options, watcher) -> client().nodes().watch(options, watcher),
            (before, node, deleted) -> ends.note(before, node)));
    for (String namespace : namespaces) {
      watches.add(
          new ResumedWatch<Pod>(
              () -> BarePods.list(client().pods().inNamespace(namespace)::list),
              (options, watcher) -> client().pods().inNamespace(namespace).watch(options, watcher),
              (before, pod, deleted) -> {
                ends.note(BarePods.strip(pod), deleted);
                starts.note(pod);
              }));
    }
    Map<ResumedWatch<?>, KubernetesClientException> failures = connect();
    if (failures.containsKey(watches.get(0)) || failures.size() == namespaces.size()) {
      throw refusalOf(failures.values());
    }
  }

  /**
   * Call it every few seconds. One watch's failure does not stop the others, since a namespace may
   * have been deleted, and the witness's rights in it too.
   */
  void keepUp() {
    var failures = connect();
    if (!failures.isEmpty()) {
      throw refusalOf(failures.values());
    }
  }

  private Map<ResumedWatch<?>, KubernetesClientException> connect() {
    Map<ResumedWatch<?>, KubernetesClientException> failures = new LinkedHashMap<>();
    for (ResumedWatch<?> watch : watches) {
      try {
        watch.keepUp(System.nanoTime());
      } catch (KubernetesClientException e) {
        failures.put(watch, e);
        if (e.getStatus() == null) {
          // The server has not answered. The next call reads ca.crt again.
          close();
          throw refusalOf(List.of(e));
        }
      }
    }
    return failures;
  }

  private Refusal refusalOf(Collection<KubernetesClientException> failures) {
    String causes =
        failures.stream()
            .map(e -> e.getStatus() == null ? "" + e.getCause() : e.getStatus().getMessage())
            .distinct()
            .collect(Collectors.joining("; "));
    return Refusal.unavailable("cannot watch " + config.getMasterUrl() + ": " + causes);
  }

  private KubernetesClient client() {
    if (client == null) {
      client = new KubernetesClientBuilder().withConfig(config).build();
    }
    return client;
  }

  @Override
  public void close() {
    watches.forEach(ResumedWatch::disconnect);
    if (client != null) {
      client.close();
      client = null;
    }
  }
}

package io.causeline.cli;

import io.causeline.api.Refusal;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.ConfigBuilder;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.informers.ResourceEventHandler;
import io.fabric8.kubernetes.client.informers.SharedIndexInformer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Lists and watches pods and nodes. It takes no setting from the environment. */
final class KubernetesWatch implements AutoCloseable {
  private final KubernetesClient client;
  private final List<SharedIndexInformer<?>> informers = new ArrayList<>();

  KubernetesWatch(URI server, Path account) {
    Path token = account.resolve("token");
    Path authority = account.resolve("ca.crt");
    if (!Files.isReadable(token) || !Files.isReadable(authority)) {
      throw Refusal.badInput(account + " must have the files token and ca.crt");
    }
    Config config =
        new ConfigBuilder(Config.empty())
            .withMasterUrl(server.toString())
            .withCaCertFile(authority.toString())
            .withOauthTokenProvider(() -> read(token))
            .withRequestRetryBackoffLimit(3)
            .build();
    client = new KubernetesClientBuilder().withConfig(config).build();
  }

  /** The kubelet renews the token. */
  private static String read(Path token) {
    try {
      return Files.readString(token).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void start(List<String> namespaces, KubernetesEnds ends) {
    try {
      informers.add(client.nodes().inform(new Nodes(ends)));
      for (String namespace : namespaces) {
        informers.add(client.pods().inNamespace(namespace).inform(new Pods(ends)));
      }
    } catch (KubernetesClientException e) {
      String cause = e.getStatus() == null ? "" + e.getCause() : e.getStatus().getMessage();
      throw Refusal.unavailable("cannot watch " + client.getMasterUrl() + ": " + cause);
    }
  }

  /** A broken connection is made again, and does not count. */
  boolean isRunning() {
    return informers.stream().noneMatch(it -> it.stopped().toCompletableFuture().isDone());
  }

  @Override
  public void close() {
    client.close();
  }

  private record Pods(KubernetesEnds ends) implements ResourceEventHandler<Pod> {
    @Override
    public void onAdd(Pod pod) {
      ends.note(pod, false);
    }

    @Override
    public void onUpdate(Pod before, Pod pod) {
      ends.note(pod, false);
    }

    @Override
    public void onDelete(Pod pod, boolean lastStateUnknown) {
      ends.note(pod, true);
    }
  }

  private record Nodes(KubernetesEnds ends) implements ResourceEventHandler<Node> {
    @Override
    public void onAdd(Node node) {
      ends.note(node, node);
    }

    @Override
    public void onUpdate(Node before, Node node) {
      ends.note(before, node);
    }

    @Override
    public void onDelete(Node node, boolean lastStateUnknown) {}
  }
}

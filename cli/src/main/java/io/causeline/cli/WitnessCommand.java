package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.Status;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "witness",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Declare a silent node gone once Kubernetes shows that its container or machine has ended."
            + " It runs until it is stopped.")
final class WitnessCommand implements Callable<Integer> {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--kubernetes",
      paramLabel = "URL",
      required = true,
      description = "The API server.")
  URI server;

  @Option(
      names = "--account",
      paramLabel = "FOLDER",
      required = true,
      description = "A service account's folder, with its token and ca.crt.")
  Path account;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      split = ",",
      required = true,
      description = "The namespaces of the application's pods.")
  List<String> namespaces;

  @Option(
      names = "--wait-seconds",
      paramLabel = "N",
      description = "How long a container's successor gets to ship its last records.")
  int waitSeconds = 30;

  private @Nullable ApiClient monitors;

  /** It leaves out the time within calls, in which the monitors may have been paused. */
  private long waitedNanos;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (waitSeconds < 0 || !"https".equals(server.getScheme())) {
      throw Refusal.badInput("--kubernetes must be an https URL, and --wait-seconds at least 0");
    }
    monitors = cluster.client();
    var ends = new KubernetesEnds();
    var witness = new Witness(ends, Duration.ofSeconds(waitSeconds));
    try (var watch = new KubernetesWatch(server, account)) {
      watch.start(namespaces, ends);
      Out.line("Watching " + server);
      while (true) {
        // Whatever fails is tried again by the next look. Ends that are known need no API server.
        try {
          declareEnded(witness);
        } catch (Refusal | IOException failure) {
          warn(failure);
        }
        Thread.sleep(LOOK_EVERY.toMillis());
        try {
          watch.keepUp();
        } catch (Refusal failure) {
          warn(failure);
        }
      }
    }
  }

  /** A client that fails is dropped, since the credentials may have been renewed. */
  void declareEnded(Witness witness) throws IOException {
    if (monitors == null) {
      witness.noteOutage();
    }
    ApiClient client = monitors != null ? monitors : cluster.client();
    monitors = null;
    Status status = client.status();
    if (status.problem() != null) {
      throw Refusal.unavailable(status.problem());
    }
    witness.news(status.nodes()).forEach(client::noteEnd);
    waitedNanos += LOOK_EVERY.toNanos();
    for (Status.Node node : witness.due(status.nodes(), waitedNanos)) {
      client.runGone(node.id());
      Out.line("Node " + node.name() + " (" + node.id() + ") is gone");
    }
    monitors = client;
  }

  private static void warn(Exception failure) {
    System.err.println("causeline: " + failure.getMessage());
  }
}

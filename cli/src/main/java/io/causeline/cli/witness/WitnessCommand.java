package io.causeline.cli.witness;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.Status;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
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
        "Tell the monitors of containers whose agents do not join, and declare a silent node gone"
            + " once Kubernetes shows that its container or machine has ended. It runs until it is"
            + " stopped.")
public final class WitnessCommand implements Callable<Integer> {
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

  @Option(
      names = "--join-seconds",
      paramLabel = "N",
      description = "How long a container may run before its agent joins, with no gap.")
  int joinSeconds = 60;

  @Option(
      names = "--watched-by",
      paramLabel = "NAME",
      description =
          "Expect agents only where $"
              + KubernetesStarts.MARK
              + " is this. Default: wherever it is set.")
  @Nullable String watchedBy;

  private @Nullable ApiClient monitors;

  /** It leaves out the time within calls, in which the monitors may have been paused. */
  private long waitedNanos;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Math.min(waitSeconds, joinSeconds) < 0 || !"https".equals(server.getScheme())) {
      throw Refusal.badInput("--kubernetes must be an https URL, and seconds at least 0");
    }
    monitors = cluster.client();
    var ends = new KubernetesEnds();
    var witness = new Witness(ends, Duration.ofSeconds(waitSeconds));
    var starts =
        new KubernetesStarts(
            watchedBy, Duration.ofSeconds(joinSeconds), InstantSource.system(), ends::bootOf);
    try (var watch = new KubernetesWatch(server, account)) {
      watch.start(namespaces, ends, starts);
      Out.line("Watching " + server);
      while (true) {
        // Whatever fails is tried again by the next look. Ends that are known need no API server.
        try {
          testify(witness, starts);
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
  void testify(Witness witness, KubernetesStarts starts) throws IOException {
    if (monitors == null) {
      witness.noteOutage();
      starts.noteOutage();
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
    for (KubernetesStarts.Unjoined it : starts.due(status.nodes(), waitedNanos)) {
      client.expectNode(it.pod(), it.run(), Duration.between(it.since(), Instant.now()).abs());
      starts.noteTold(it.run().origin());
      Out.line("No agent is known in the container " + it.run().container() + " of " + it.pod());
    }
    monitors = client;
  }

  private static void warn(Exception failure) {
    System.err.println("causeline: " + failure.getMessage());
  }
}

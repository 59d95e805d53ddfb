package io.causeline.cli.operate;

import com.sun.management.OperatingSystemMXBean;
import io.causeline.api.ApiClient;
import io.causeline.api.ApiConfig;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import io.causeline.cli.rules.CheckedRules;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Size;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.NamedSet;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.rules.RuleException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start a local cluster in the background, or restart its monitors that are down.")
public final class UpCommand implements Callable<Integer> {
  private static final long HEAP_MIB_LEAST = 256;
  private static final long HEAP_MIB_USUAL_MOST = 2048;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "Its folder.")
  Path dir;

  @Option(names = "--monitors", paramLabel = "N", description = "How many monitors. Default: 5.")
  @Nullable Integer monitors;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Its first port; each monitor takes 4. Default: any free ones.")
  @Nullable Integer port;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "Rules to install in place of the present ones.")
  @Nullable Path rules;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Size.class,
      description =
          "Each monitor's heap, such as 512m or 4g. Default: a third of the machine's memory in all, and at most 2g each.")
  @Nullable Long heapBytes;

  @Option(names = "--tls", description = "Make credentials in D/credentials and require them.")
  boolean tls;

  @Option(names = "--webhook", paramLabel = "URL", description = "Post reports and gaps here.")
  @Nullable List<URI> webhooks;

  @Option(names = "--no-webhook", description = "Remove the webhooks that the folder remembers.")
  boolean noWebhook;

  @Override
  public Integer call() throws IOException, InterruptedException, RuleException {
    if (noWebhook && webhooks != null) {
      throw Refusal.badInput("give either --webhook or --no-webhook");
    }
    CheckedRules checked = rules == null ? null : CheckedRules.read(rules);
    try (FileChannel unused = LocalCluster.lock(dir)) {
      boolean exists = LocalCluster.existsIn(dir);
      LocalCluster cluster = LocalCluster.save(dir, exists ? changedLayout() : newLayout());
      // Only a folder with no monitor's data may be cleared for another try.
      boolean staysPut = exists || port != null || cluster.hasData();
      if (!exists && cluster.hasData()) {
        // The monitors' folders may be empty volumes. Any data in them wins over this.
        cluster.allowFounding();
      }
      int started = staysPut ? cluster.start(List.of()) : cluster.startOnAnyPorts(List.of());
      ApiClient client = cluster.client();
      if (checked != null) {
        checked.install(client, NamedSet.DEFAULT, false);
      }
      Out.line(
          Text.count(cluster.members(client).size(), "monitor")
              + " ready ("
              + started
              + " started)");
      Out.line(
          "Web page: "
              + (cluster.layout().tls() ? "run causeline web --dir " + dir : client.webAddress()));
    }
    return Exit.OK;
  }

  private LocalCluster.Layout newLayout() {
    int count = Objects.requireNonNullElse(monitors, 5);
    int ports = count * MonitorAddress.PORTS;
    if (count < 1 || count > Ports.BLOCK / MonitorAddress.PORTS) {
      throw Refusal.badInput("--monitors must be from 1 to " + Ports.BLOCK / MonitorAddress.PORTS);
    }
    int first = Ports.choose(port, ports);
    return new LocalCluster.Layout(
        LocalCluster.FORMAT,
        count,
        first,
        heapMibOr(usualHeapMib(count)),
        tls,
        webhooks(List.of()));
  }

  private LocalCluster.Layout changedLayout() throws IOException {
    LocalCluster cluster = LocalCluster.open(dir);
    LocalCluster.Layout old = cluster.layout();
    if ((monitors != null && monitors != old.monitors())
        || (port != null && port != old.port())
        || (tls && !old.tls())) {
      throw Refusal.badInput(
          "%s holds a cluster of %d from port %d, %s TLS; for another, use a new folder"
              .formatted(dir, old.monitors(), old.port(), old.tls() ? "with" : "without"));
    }
    var changed =
        new LocalCluster.Layout(
            old.format(),
            old.monitors(),
            old.port(),
            heapMibOr(old.heapMib()),
            old.tls(),
            webhooks(old.webhooks()));
    if (!changed.equals(old) && cluster.isRunning()) {
      throw Refusal.badInput(
          "to change --memory or the webhooks, first run: causeline down --dir " + dir);
    }
    return changed;
  }

  private List<URI> webhooks(List<URI> otherwise) {
    if (noWebhook) {
      return List.of();
    }
    return webhooks == null ? otherwise : webhooks.stream().map(ApiConfig::webhook).toList();
  }

  private long heapMibOr(long otherwise) {
    return heapBytes == null ? otherwise : heapMib(heapBytes);
  }

  public static long heapMib(long bytes) {
    long mib = bytes >> 20;
    if (mib < HEAP_MIB_LEAST) {
      throw Refusal.badInput("--memory must be at least " + HEAP_MIB_LEAST + "m");
    }
    return mib;
  }

  /** The rest is for the monitors' mapped files, and for the application that they watch. */
  private static long usualHeapMib(int count) {
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.max(HEAP_MIB_LEAST, Math.min(HEAP_MIB_USUAL_MOST, machineMib / 3 / count));
  }
}

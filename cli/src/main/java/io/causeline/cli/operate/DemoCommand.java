package io.causeline.cli.operate;

import io.causeline.api.ApiClient;
import io.causeline.api.Change;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.AgentFlag;
import io.causeline.cli.cluster.Home;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import io.causeline.cli.cluster.Processes;
import io.causeline.cli.cluster.ScratchCluster;
import io.causeline.cli.reports.ReportText;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.workload.RuleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Watch a three-JVM Pekko application with planted bugs, and print its violations.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int HEAP_MIB = 512;

  /** A report every second or two: enough to see them come, few enough to read. */
  private static final List<String> LOAD =
      List.of("--rate", "300", "--bug-rate", "0.1", "--warm-up", "1");

  /** Eight JVMs start at once, maybe on two cores, and have little work: start-up matters most. */
  private static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1");

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long the application works. Default: 600.")
  int seconds = 600;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of the 23 ports that it takes. Default: any free ones.")
  @Nullable Integer firstPort;

  private final List<Process> application = new CopyOnWriteArrayList<>();
  private final Set<String> printed = new HashSet<>();
  private final Object lifecycle = new Object();
  private volatile boolean stopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1) {
      throw Refusal.badInput("--seconds must be at least 1");
    }
    int monitorPorts = ScratchCluster.MONITORS * MonitorAddress.PORTS;
    int port = Ports.choose(firstPort, monitorPorts + NODES);
    LocalCluster cluster = ScratchCluster.create("demo", port, HEAP_MIB, false, this::startNoMore);
    Path dir = cluster.dir();

    Out.line("Starting " + ScratchCluster.MONITORS + " monitors...");
    if (firstPort == null) {
      cluster.startOnAnyPorts(QUICK_START);
    } else {
      cluster.start(QUICK_START);
    }
    ApiClient client = cluster.client();
    client.applyRules("paid-release.rules", RuleFile.PAID_RELEASE.text());
    Out.paragraph("\n" + RuleFile.PAID_RELEASE.text().strip());
    Out.line("Starting an unmodified Pekko application on " + NODES + " JVMs...");
    startApplication(cluster.agentFlag(), port + monitorPorts, dir);
    Out.line("Web page: " + client.webAddress());
    Out.paragraph("Ctrl-C stops everything. Until then, other commands take --dir " + dir);

    printUntilApplicationEnds(client);
    if (stopping) {
      return Exit.OK;
    }
    for (int index = 0; index < NODES; index++) {
      if (application.get(index).exitValue() != 0) {
        throw Refusal.unavailable("the application failed. " + Processes.tail(log(dir, index)));
      }
    }
    Out.lines(StatusText.of(client.status()));
    return Exit.OK;
  }

  private void startApplication(AgentFlag agent, int port, Path dir) throws IOException {
    String members =
        IntStream.range(0, NODES)
            .mapToObj(index -> "127.0.0.1:" + (port + index))
            .collect(Collectors.joining(","));
    for (int index = 0; index < NODES; index++) {
      List<String> command =
          new ArrayList<>(List.of(Home.java(), "-Xmx" + HEAP_MIB + "m", "-XX:+UseSerialGC"));
      command.addAll(QUICK_START);
      command.add(agent.with("name", "dispatch-" + index).toString());
      command.addAll(List.of("-jar", Home.dispatchJar().toString(), "--members", members));
      command.addAll(List.of("--index", "" + index, "--seconds", "" + seconds));
      command.addAll(LOAD);
      synchronized (lifecycle) {
        if (!stopping) {
          application.add(Processes.logged(command, log(dir, index)).start());
        }
      }
    }
  }

  private static Path log(Path dir, int index) {
    return dir.resolve("dispatch-" + index + ".log");
  }

  private void printUntilApplicationEnds(ApiClient client) throws InterruptedException {
    long position = 0;
    boolean running = true;
    while (running && !stopping) {
      running = application.stream().anyMatch(Process::isAlive);
      try {
        position = client.readChanges(position, this::print);
      } catch (Refusal outage) {
        if (!stopping) {
          Out.lines(String.valueOf(outage.getMessage()));
        }
      }
      Thread.sleep(200);
    }
  }

  private void print(Change change) {
    if (change.report() != null && printed.add(change.report().id())) {
      Out.paragraph(ReportText.of(change.report()));
    } else if (change.gap() != null && printed.add(change.gap().id())) {
      Out.paragraph(ReportText.of(change.gap()));
    }
  }

  private void startNoMore() {
    synchronized (lifecycle) {
      stopping = true;
    }
  }
}

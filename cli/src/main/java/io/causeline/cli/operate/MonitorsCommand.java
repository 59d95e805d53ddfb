package io.causeline.cli.operate;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.Changes;
import io.causeline.monitor.net.MonitorAddress;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "monitors",
    description = "Change the cluster's members.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = GivenUpCommand.class)
public final class MonitorsCommand {
  private static final long INIT_PAUSE_MILLIS = 500;

  @Command(
      description =
          "Found a new cluster, once its first five monitors are up. One that exists is left alone.")
  int init(@Mixin ChangeOptions cluster) throws IOException, InterruptedException {
    ApiClient client = cluster.client();
    for (String told = ""; !client.allowFounding(); Thread.sleep(INIT_PAUSE_MILLIS)) {
      String problem = problemOf(client);
      if (!problem.equals(told) && !problem.contains("monitors init")) {
        Out.lines("Waiting: " + problem);
      }
      told = problem;
    }
    Out.line("The cluster exists");
    return Exit.OK;
  }

  private static String problemOf(ApiClient client) {
    try {
      return Objects.requireNonNullElse(client.status().problem(), "the cluster is starting");
    } catch (Refusal noAnswer) {
      return String.valueOf(noAnswer.getMessage());
    }
  }

  @Command(description = "Admit a monitor. It shares the work, and votes if fewer than five do.")
  int add(
      @Mixin ChangeOptions cluster,
      @Parameters(paramLabel = "HOST:PORT", description = "Its --address.") MonitorAddress monitor)
      throws IOException {
    cluster.client().addMonitor(monitor.toString());
    Out.line("Admitted " + monitor);
    return Exit.OK;
  }

  @Command(description = "Take a monitor out. Several that run leave one at a time.")
  int remove(
      @Mixin ChangeOptions cluster,
      @Parameters(paramLabel = "HOST:PORT", description = "Its --address.") MonitorAddress monitor)
      throws IOException {
    ApiClient client = cluster.client();
    for (boolean told = false; ; told = true) {
      try {
        client.removeMonitor(monitor.toString());
        Out.line("Removed " + monitor);
        return Exit.OK;
      } catch (Refusal refusal) {
        if (!String.valueOf(refusal.getMessage()).contains(Changes.MUST_STAY)) {
          throw refusal;
        }
        if (!told) {
          Out.line("Waiting: " + monitor + Changes.MUST_STAY);
        }
      }
    }
  }

  @Command(description = "Give one monitor's place to another, in one step.")
  int replace(
      @Mixin ChangeOptions cluster,
      @Parameters(
              index = "0",
              paramLabel = "OLD",
              description = "The monitor that leaves, live or dead.")
          MonitorAddress old,
      @Parameters(index = "1", paramLabel = "NEW", description = "The --address of its successor.")
          MonitorAddress replacement)
      throws IOException {
    cluster.client().replaceMonitor(old.toString(), replacement.toString());
    Out.line(replacement + " takes the place of " + old + " once it has caught up");
    return Exit.OK;
  }

  @Command(
      description =
          "Stop waiting for monitors whose disks are lost for good. Reports that only they held are lost.")
  int recover(
      @Mixin ChangeOptions cluster,
      @Option(
              names = "--without",
              paramLabel = "HOST:PORT",
              split = ",",
              description = "The lost monitors.")
          @Nullable List<MonitorAddress> without)
      throws IOException {
    List<MonitorAddress> lost = Objects.requireNonNullElse(without, List.of());
    List<URI> told =
        cluster
            .client()
            .recoverWithout(
                lost.stream().map(Object::toString).toList(),
                KeptRevocations.in(cluster.ownCredentials()));
    if (told.isEmpty()) {
      throw Refusal.unavailable("no monitor answers");
    }
    Out.line("Told " + Text.count(told.size(), "monitor") + " to go on from what is left");
    return Exit.OK;
  }
}

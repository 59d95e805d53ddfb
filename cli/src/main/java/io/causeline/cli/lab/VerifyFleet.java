package io.causeline.cli.lab;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.Status;
import io.causeline.cli.terminal.Text;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.simulator.FleetCollector;
import io.causeline.simulator.Simulation;
import io.causeline.truth.TimeServer;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code verify} first leads a run of simulators on many machines. */
final class VerifyFleet {
  private static final int BACKLOG = 4_096;

  @Option(
      names = "--simulators",
      paramLabel = "N",
      description = "First lead a run of N machines with 'sim --collector', and gather their logs.")
  int simulators;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7490",
      description =
          "With --simulators: UDP for the time and TCP for logs, with no login. Default: ${DEFAULT-VALUE}.")
  MonitorAddress listen;

  /** Keeps the time, watches the reports and stores the logs, until the run has ended. */
  void collect(ApiClient client, Path truth) throws IOException, InterruptedException {
    if (!Truth.files(Files.createDirectories(truth)).isEmpty()) {
      throw Refusal.badInput(
          truth + " holds the logs of an earlier run; give each run a new folder");
    }
    awaitMonitors(client);
    var address = new InetSocketAddress(listen.host(), listen.port());
    try (var time = new TimeServer(address, TruthClock.local(truth));
        var server = new ServerSocket(time.port(), BACKLOG, address.getAddress());
        Watcher unused = Watcher.start(client, truth)) {
      System.err.println("Waiting for " + Text.count(simulators, "simulator") + " at " + listen);
      FleetCollector.collect(
          server, simulators, truth, line -> System.err.println(Text.safe(line)));
    }
  }

  /** A monitor that another cannot hear would spoil the run as surely as a simulator's bad link. */
  private static void awaitMonitors(ApiClient client) throws InterruptedException {
    long giveUp = System.nanoTime() + Simulation.START_LIMIT.toNanos();
    String told = "";
    for (String trouble = trouble(client); trouble != null; trouble = trouble(client)) {
      if (System.nanoTime() - giveUp > 0) {
        throw Refusal.unavailable(trouble);
      } else if (!trouble.equals(told)) {
        told = trouble;
        System.err.println("Waiting for the monitors: " + Text.safe(trouble));
      }
      Thread.sleep(1_000);
    }
  }

  private static @Nullable String trouble(ApiClient client) {
    try {
      Status status = client.status();
      List<String> down =
          status.monitors().stream()
              .filter(monitor -> !monitor.up())
              .map(Status.Monitor::name)
              .toList();
      return down.isEmpty() ? status.problem() : status.monitor() + " does not hear " + down;
    } catch (Refusal unavailable) {
      return String.valueOf(unavailable.getMessage());
    }
  }
}

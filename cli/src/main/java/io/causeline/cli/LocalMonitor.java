package io.causeline.cli;

import io.causeline.monitor.MonitorAddress;
import io.causeline.wire.Release;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One monitor of a local cluster, run as a background process. */
record LocalMonitor(Path dir, MonitorAddress address) {
  private static final String THIS_RELEASE = "-Dcauseline.release=" + Release.NAME;

  Path pidFile() {
    return dir.resolve("pid");
  }

  private Path logFile() {
    return dir.resolve("monitor.log");
  }

  /** Found by its mark, since a pid file can be wiped, or name another process after a reboot. */
  Optional<ProcessHandle> process() {
    return ProcessHandle.allProcesses()
        .filter(it -> has(it, mark()))
        .filter(it -> it.info().user().equals(ProcessHandle.current().info().user()))
        .findAny();
  }

  Optional<ProcessHandle> processOfAnotherRelease() {
    return process().filter(it -> !has(it, THIS_RELEASE));
  }

  private static boolean has(ProcessHandle process, String argument) {
    return process.info().arguments().map(List::of).orElse(List.of()).contains(argument);
  }

  private String mark() {
    return "-Dcauseline.monitor=" + dir;
  }

  Process start(List<String> jvmOptions, List<String> clusterArguments, String webhooks)
      throws IOException {
    Files.createDirectories(dir);
    List<String> arguments =
        new ArrayList<>(List.of("monitor", "--dir=" + dir, "--address=" + address));
    arguments.addAll(clusterArguments);
    List<String> options =
        new ArrayList<>(List.of(mark(), THIS_RELEASE, "@" + Home.file("monitor.options")));
    options.add("-XX:CompilerDirectivesFile=" + Home.file("monitor.directives"));
    options.addAll(jvmOptions);
    List<String> command = new ArrayList<>(List.of("nohup"));
    command.addAll(Home.causeline(options, arguments));
    ProcessBuilder builder = Processes.logged(command, logFile());
    builder.environment().remove("CAUSELINE_CREDENTIALS");
    builder.environment().remove(MonitorCommand.WEBHOOKS);
    if (!webhooks.isEmpty()) {
      builder.environment().put(MonitorCommand.WEBHOOKS, webhooks);
    }
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process;
  }

  String lastWords() throws IOException {
    return "monitor " + address + " stopped. " + Processes.tail(logFile());
  }

  void requireFreePorts() {
    Ports.requireFree(InetAddress.getLoopbackAddress(), address.port(), MonitorAddress.PORTS);
  }
}

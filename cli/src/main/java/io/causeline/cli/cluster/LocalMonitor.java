package io.causeline.cli.cluster;

import io.causeline.monitor.net.MonitorAddress;
import io.causeline.wire.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One monitor of a local cluster, run as a background process. */
record LocalMonitor(Path dir, MonitorAddress address) {
  private static final String MARK = "-Dcauseline.monitor=";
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
        .filter(it -> folderOf(it).filter(dir::equals).isPresent())
        .filter(it -> it.info().user().equals(ProcessHandle.current().info().user()))
        .findAny();
  }

  /** Its process, if that is of another release, or still knows its folder by an earlier name. */
  Optional<ProcessHandle> outdatedProcess() {
    return process().filter(it -> !has(it, THIS_RELEASE) || !has(it, MARK + dir));
  }

  /** Where a cluster is now whose monitors were started in this folder, and still write to it. */
  static Optional<Path> movedAwayFrom(Path cluster) {
    return ProcessHandle.allProcesses()
        .filter(
            it ->
                markOf(it).filter(marked -> marked.resolveSibling("").equals(cluster)).isPresent())
        .flatMap(it -> folderOf(it).stream())
        .map(now -> now.resolveSibling(""))
        .filter(now -> !now.equals(cluster))
        .findAny();
  }

  private static boolean has(ProcessHandle process, String argument) {
    return arguments(process).contains(argument);
  }

  private static List<String> arguments(ProcessHandle process) {
    return process.info().arguments().map(List::of).orElse(List.of());
  }

  private static Optional<Path> folderOf(ProcessHandle process) {
    return markOf(process).map(marked -> afterRenames(marked, process));
  }

  private static Optional<Path> markOf(ProcessHandle process) {
    return arguments(process).stream()
        .filter(argument -> argument.startsWith(MARK))
        .findFirst()
        .map(mark -> Path.of(mark.substring(MARK.length())));
  }

  /** If the cluster's folder has been renamed, the monitor's open log shows where it is now. */
  private static Path afterRenames(Path marked, ProcessHandle process) {
    try {
      Path log = Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/fd/1"));
      Path now = log.resolveSibling("").resolveSibling(marked.getFileName());
      return log.startsWith(now) && LocalCluster.existsIn(now.resolveSibling("")) ? now : marked;
    } catch (IOException endedOrAnotherUsers) {
      return marked;
    }
  }

  Process start(List<String> jvmOptions, List<String> clusterArguments, String webhooks)
      throws IOException {
    Files.createDirectories(dir);
    List<String> arguments =
        new ArrayList<>(List.of("monitor", "--dir=" + dir, "--address=" + address));
    arguments.addAll(clusterArguments);
    List<String> options =
        new ArrayList<>(List.of(MARK + dir, THIS_RELEASE, "@" + Home.file("monitor.options")));
    options.add("-XX:CompilerDirectivesFile=" + Home.file("monitor.directives"));
    if (Files.exists(Home.file(WarmUpCommand.OPTIONS_FILE))) {
      options.add("@" + Home.file(WarmUpCommand.OPTIONS_FILE));
    }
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

  /** Whether it has ever held its ports. */
  boolean hasListened() {
    try {
      String log = new String(Files.readAllBytes(logFile()), StandardCharsets.UTF_8);
      return log.contains(MonitorCommand.runningLine(address));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String lastWords() throws IOException {
    return "monitor " + address + " stopped. " + Processes.tail(logFile());
  }

  void requireFreePorts() {
    Ports.requireFree(InetAddress.getLoopbackAddress(), address.port(), MonitorAddress.PORTS);
  }
}

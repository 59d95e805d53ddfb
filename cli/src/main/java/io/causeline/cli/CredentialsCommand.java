package io.causeline.cli;

import io.causeline.api.Refusal;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description =
        "Make a cluster's credentials: a folder for monitors, agents, readers and admins.")
final class CredentialsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "Where they go. Those already there are kept.")
  Path root;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      split = ",",
      description =
          "The monitors' host names or addresses, for tools such as curl that check them.")
  List<String> hosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    for (String host : hosts) {
      if (!host.matches("[\\w.:*-]+")) {
        throw Refusal.badInput("--host: '" + host + "' is not a host name or an address");
      }
    }
    List<Access> made = Authority.issueMissing(root, hosts);
    Table table = new Table("folder", "", "for");
    for (Access role : Access.values()) {
      table.row(root.resolve(role.unit()), made.contains(role) ? "made" : "kept", purpose(role));
    }
    table.row(root.resolve("authority"), "", "issuing these again; keep it off the cluster");
    Out.lines(table.toString());
    if (!hosts.isEmpty() && !made.contains(Access.MONITOR)) {
      Out.line(
          "--host changed nothing. To use it, first remove " + root.resolve(Access.MONITOR.unit()));
    }
    return Exit.OK;
  }

  private static String purpose(Access role) {
    return switch (role) {
      case MONITOR -> "every monitor";
      case AGENT -> "every application node; it can only send records";
      case READER -> "people and tools that read reports, gaps and metrics";
      case ADMIN -> "people and tools that also change rules and the cluster";
    };
  }
}

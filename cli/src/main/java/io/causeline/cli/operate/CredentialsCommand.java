package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.Authority;
import io.causeline.cli.cluster.Secrets;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description =
        "Make a cluster's credentials: a folder for monitors, agents, readers, admins and the witness.")
public final class CredentialsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "Where they go. Those already there are kept.")
  Path root;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      split = ",",
      description =
          "The monitors' host names or addresses, for tools such as curl that check them.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--new-hash-key",
      description = "Give the agents a new hash key, which every later renewal keeps.")
  boolean newHashKey;

  @ArgGroup(exclusive = false)
  @Nullable PersonOptions person;

  @Override
  public Integer call() throws IOException {
    if (person != null) {
      if (newHashKey || !hosts.isEmpty()) {
        throw Refusal.badInput("--person goes with neither --host nor --new-hash-key");
      }
      Out.lines(person.issue(root));
      return Exit.OK;
    }
    for (String host : hosts) {
      if (!host.matches("[\\w.:*-]+")) {
        throw Refusal.badInput("--host: '" + host + "' is not a host name or an address");
      }
    }
    Out.lines(issue());
    return Exit.OK;
  }

  /** Returns what to tell the operator. */
  String issue() throws IOException {
    Path agentsKey = root.resolve(Access.AGENT.unit()).resolve(Credentials.HASH_KEY_FILE);
    Path keptKey = root.resolve("authority").resolve(Credentials.HASH_KEY_FILE);
    boolean lacksKey = Files.exists(keptKey) && !Files.exists(agentsKey);
    List<Access> made = Authority.issueMissing(root, hosts);
    Table table = new Table("folder", "", "for");
    for (Access role : Access.values()) {
      table.row(root.resolve(role.unit()), made.contains(role) ? "made" : "kept", purpose(role));
    }
    table.row(root.resolve("authority"), "", "issuing these again; keep it off the cluster");
    List<String> lines = new ArrayList<>(table.toString().lines().toList());
    if (!hosts.isEmpty() && !made.contains(Access.MONITOR)) {
      lines.add(
          "--host changed nothing. To use it, first remove " + root.resolve(Access.MONITOR.unit()));
    }
    if (newHashKey) {
      Authority.storeHashKey(Secrets.newHashKey(), keptKey, agentsKey);
      lines.add(agentsKey + " has a new key. Restart the application's nodes with it.");
    } else if (lacksKey && made.contains(Access.AGENT)) {
      lines.add("The agents' hash key was missing, and is now the one in " + keptKey + ".");
      lines.add("If you had replaced it, copy yours from an application's node to " + agentsKey);
    }
    return String.join("\n", lines) + "\n";
  }

  private static String purpose(Access role) {
    return switch (role) {
      case MONITOR -> "every monitor";
      case AGENT -> "every application node; it can only send records";
      case READER -> "tools that read reports, gaps and metrics";
      case ADMIN ->
          "tools that also change rules and the cluster. People get their own with --person";
      case WITNESS -> "causeline witness; it can only read the status, and announce and end nodes";
    };
  }
}

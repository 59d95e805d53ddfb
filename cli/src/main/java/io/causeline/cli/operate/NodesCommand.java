package io.causeline.cli.operate;

import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "nodes",
    description = "Manage application nodes.",
    synopsisSubcommandLabel = "COMMAND")
public final class NodesCommand {

  @Command(description = "Declare that a silent node has stopped for good, which closes its gap.")
  int gone(
      @Mixin ChangeOptions cluster,
      @Parameters(paramLabel = "NAME", description = "The node, as status names it.") String name)
      throws IOException {
    cluster.client().nodeGone(name);
    Out.line("Node " + name + " is gone");
    return Exit.OK;
  }

  @Command(
      name = "all-back",
      description = "Declare that every JVM that ran through a restore has joined again, or ended.")
  int allBack(@Mixin ChangeOptions cluster) throws IOException {
    cluster.client().allNodesAreBack();
    Out.line("The list of nodes is complete");
    return Exit.OK;
  }
}

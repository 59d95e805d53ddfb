package io.causeline.cli.operate;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "agent-flag", description = "Print the JVM argument that attaches an application.")
public final class AgentFlagCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--name", paramLabel = "NODE", description = "The node's name in reports.")
  @Nullable String name;

  @Override
  public Integer call() throws IOException {
    Out.line(cluster.agentFlag().with("name", name).toString());
    return Exit.OK;
  }
}

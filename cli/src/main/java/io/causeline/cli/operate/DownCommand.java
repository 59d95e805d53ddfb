package io.causeline.cli.operate;

import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a local cluster. Its reports stay in its folder.")
public final class DownCommand implements Callable<Integer> {
  @Option(names = "--dir", paramLabel = "D", required = true, description = "Its folder.")
  Path dir;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster.open(dir).stop();
    Out.line("Stopped");
    return Exit.OK;
  }
}

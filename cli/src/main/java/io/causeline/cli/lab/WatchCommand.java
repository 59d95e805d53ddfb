package io.causeline.cli.lab;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description = "Note when each report and gap is first seen, for 'verify' to judge delays by.")
public final class WatchCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--truth", paramLabel = "T", required = true, description = "The log's folder.")
  Path truth;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to watch. Default: until stopped by a signal.")
  long seconds = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Watcher watcher = Watcher.start(cluster.client(), truth);
    Thread onSignal = new Thread(() -> close(watcher));
    Runtime.getRuntime().addShutdownHook(onSignal);
    Out.line("Watching");
    TimeUnit.SECONDS.sleep(seconds);
    Runtime.getRuntime().removeShutdownHook(onSignal);
    watcher.close();
    return Exit.OK;
  }

  private static void close(Watcher watcher) {
    try {
      watcher.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

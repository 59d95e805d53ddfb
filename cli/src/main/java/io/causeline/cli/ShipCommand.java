package io.causeline.cli;

import io.causeline.monitor.MonitorAddress;
import io.causeline.verifier.Shipping;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "ship", description = "Send this machine's ground-truth logs to 'collect'.")
final class ShipCommand implements Callable<Integer> {
  @Option(names = "--truth", paramLabel = "T", required = true, description = "The logs' folder.")
  Path truth;

  @Option(names = "--to", paramLabel = "HOST:PORT", required = true, description = "The collector.")
  MonitorAddress collector;

  @Override
  public Integer call() throws IOException {
    int files = Shipping.send(truth, new InetSocketAddress(collector.host(), collector.port()));
    Out.line("Shipped " + files + " files");
    return Exit.OK;
  }
}

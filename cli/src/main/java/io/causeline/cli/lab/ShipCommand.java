package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.verifier.Shipping;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "ship", description = "Send this machine's ground-truth logs to 'collect'.")
public final class ShipCommand implements Callable<Integer> {
  @Option(names = "--truth", paramLabel = "T", required = true, description = "The logs' folder.")
  Path truth;

  @Option(names = "--to", paramLabel = "HOST:PORT", required = true, description = "The collector.")
  MonitorAddress collector;

  @Override
  public Integer call() throws IOException {
    try {
      int files = Shipping.send(truth, new InetSocketAddress(collector.host(), collector.port()));
      Out.line("Shipped " + Text.count(files, "file"));
    } catch (ConnectException e) {
      throw Refusal.unavailable("no 'collect' answers at " + collector + ": " + e.getMessage());
    }
    return Exit.OK;
  }
}

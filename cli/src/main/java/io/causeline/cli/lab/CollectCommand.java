package io.causeline.cli.lab;

import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.truth.TimeServer;
import io.causeline.truth.TruthClock;
import io.causeline.verifier.Shipping;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "collect",
    description = "Keep time for a test run on many machines, and gather their ground-truth logs.")
public final class CollectCommand implements Callable<Integer> {
  private static final int SENDERS_AT_ONCE = 32;
  private static final int BACKLOG = 4_096;

  @Option(names = "--truth", paramLabel = "T", required = true, description = "Where logs go.")
  Path truth;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7490",
      description = "UDP for the time and TCP for logs, with no login. Default: ${DEFAULT-VALUE}.")
  MonitorAddress listen;

  @Option(
      names = "--machines",
      paramLabel = "N",
      description = "Exit once N machines have shipped. Default: run until stopped.")
  int machines = Integer.MAX_VALUE;

  private final Set<Set<String>> shipments = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var address = new InetSocketAddress(listen.host(), listen.port());
    var awaited = new CountDownLatch(Math.max(0, machines));
    ExecutorService threads = Executors.newFixedThreadPool(SENDERS_AT_ONCE);
    try (var time = new TimeServer(address, TruthClock.local(truth));
        var server = new ServerSocket(time.port(), BACKLOG, address.getAddress())) {
      Out.line("Collecting. Run nodes with " + TruthClock.SERVER_VARIABLE + "=" + listen);
      for (int i = 0; i < SENDERS_AT_ONCE; i++) {
        threads.execute(() -> serve(server, awaited));
      }
      awaited.await();
    } finally {
      threads.shutdown();
    }
    return Exit.OK;
  }

  private void serve(ServerSocket server, CountDownLatch awaited) {
    while (!server.isClosed()) {
      try (Socket sender = server.accept()) {
        List<String> names = Shipping.receive(sender, truth);
        Out.line("Stored " + names.size() + " files from " + sender.getRemoteSocketAddress());
        if (shipments.add(Set.copyOf(names))) {
          awaited.countDown();
        }
      } catch (IOException e) {
        if (!server.isClosed()) {
          System.err.println("A shipment failed: " + Text.safe(String.valueOf(e.getMessage())));
        }
      }
    }
  }
}

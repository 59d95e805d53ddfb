package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causeline.engine.host.HeapPool;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.TestCredentials;
import io.causeline.monitor.peer.Counters;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints how busy one link with TLS keeps its two threads, in rounds, at several rates. Run only
 * when named. A monitor sends and receives about 200 MB a second at 3 million messages a second.
 */
class PeerBench {
  private static final int PORT = Integer.getInteger("port", 20_001);
  private static final String SENDER = "127.0.0.1:1";
  private static final String RECEIVER = "127.0.0.1:" + (PORT - 1);
  private static final int MILLIS = 4_000;

  private final AtomicLong received = new AtomicLong();

  @Test
  void measure(@TempDir Path folder) throws Exception {
    TestCredentials.issue(folder);
    var tls = new RenewedCredentials(folder.resolve("monitor"));
    var counters = new Counters();
    try (var transport = new Sockets(tls, 1, Runnable::run, counters)) {
      var far = new PeerNetwork(transport, SENDER, 2, Runnable::run, heap(), counters);
      far.follow(List.of(SENDER), peer -> true, peer -> {});
      far.listen("127.0.0.1", PORT, (peer, type, body) -> received.addAndGet(body.length));
      var near = new PeerNetwork(transport, SENDER, 2, Runnable::run, heap(), counters);
      near.follow(List.of(RECEIVER), peer -> true, peer -> {});
      await().until(() -> near.send(RECEIVER, 1, new byte[0], SendTiming.AHEAD));
      transport.readInRounds(true, 0);
      for (int megabytes : new int[] {200, 20, 200, 400, 800}) {
        run(near, megabytes);
      }
    }
  }

  private void run(PeerNetwork near, int megabytes) throws InterruptedException {
    byte[] batch = new byte[45_000];
    received.set(0);
    long writing = nanosOf("causeline-network-out");
    long reading = nanosOf("causeline-network-in");
    long began = System.nanoTime();
    long sent = 0;
    long waitingMax = 0;
    for (long millis = 0; millis < MILLIS; millis = (System.nanoTime() - began) / 1_000_000) {
      while (sent < millis * megabytes * 1_000
          && near.send(RECEIVER, 1, batch, SendTiming.GATHERED)) {
        sent += batch.length;
      }
      waitingMax = Math.max(waitingMax, sent - received.get());
      Thread.sleep(100);
    }
    long all = sent;
    await().untilAsserted(() -> assertThat(received).hasValue(all));
    System.out.printf(
        "%d MB a second: sent %d, at most %d ms under way; writer %d%% busy, reader %d%%%n",
        megabytes,
        sent / MILLIS / 1_000,
        waitingMax / megabytes / 1_000,
        (nanosOf("causeline-network-out") - writing) / MILLIS / 10_000,
        (nanosOf("causeline-network-in") - reading) / MILLIS / 10_000);
  }

  private static long nanosOf(String name) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Stream.of(threads.dumpAllThreads(false, false, 0))
        .filter(thread -> thread.getThreadName().startsWith(name))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }

  private static HeapPool.Share heap() {
    return HeapPool.unlimited().share(HeapPool.Use.FRAMES_FOR_PEERS, 1 << 30);
  }
}

package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Engine;
import io.causeline.engine.EngineConfig;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.RuleSet;
import io.causeline.ledger.View;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckerTest {
  private static final long NOW = 100_000_000;

  @Test
  void anEngineThatThrewAnErrorIsNotUsedAgain(@TempDir Path folder) throws IOException {
    Counters counters = new Counters(() -> {});
    AtomicInteger engines = new AtomicInteger();
    Checker checker =
        new Checker(
            surroundings(counters),
            new DiskCheckpoints(folder, Runnable::run, counters),
            () -> {
              EngineConfig config = new EngineConfig(1 << 20);
              if (engines.incrementAndGet() == 1) {
                config.threads = 2;
                config.executor =
                    work -> {
                      throw new StackOverflowError();
                    };
              }
              return new Engine(config);
            });

    for (int tick = 0; tick < 3; tick++) {
      checker.tick();
    }

    assertThat(engines).hasValue(2);
    assertThat(counters.snapshot()).containsEntry("engineRestartsTotal", 1L);
  }

  private static Surroundings surroundings(Counters counters) throws IOException {
    View view =
        Samples.view(
            1, NOW, RuleSet.NONE, List.of(), List.of(), Collections.nCopies(Keys.PARTITIONS, NOW));
    var ledger =
        (Ledger)
            Proxy.newProxyInstance(
                Ledger.class.getClassLoader(),
                new Class<?>[] {Ledger.class},
                (proxy, method, arguments) ->
                    method.getName().equals("submit")
                        ? CompletableFuture.completedFuture(null)
                        : view);
    ClusterClock clock = new ClusterClock(() -> NOW);
    clock.startAt(NOW);
    Peers peers = new Peers("only", List.of("only"), () -> NOW);
    peers.tick();
    BatchLog log = new BatchLog(new SimDisk(), new BatchLog.Limits(1 << 16, 1 << 20, 1 << 20));
    return new Surroundings(
        () -> NOW,
        clock,
        ledger,
        new Outages(ledger, clock),
        new Rulebook(Runnable::run, counters),
        log,
        peers,
        (peer, message) -> {},
        counters);
  }
}

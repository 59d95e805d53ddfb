package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.WorkGuard;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A rule's report waits for no more of another rule's searches, however many those are. */
class RuleSharesTest {
  private record Grant(long bay) {}

  private record Close(long bay) {}

  private static final String COSTLY =
      """
      rule costly {
        when Yard sends Grant(bay: b)
        must not be preceded by Gate sends Close(bay: b) within 1m
      }
      """;

  /** It runs only while a key is visited again, as in each round of a search. */
  private static final class Stopwatch implements WorkGuard, WorkGuard.Hand {
    final Set<Long> visited = new HashSet<>();
    long micros;
    boolean runs;

    @Override
    public Hand hand() {
      return this;
    }

    @Override
    public void begin(Kind kind, long subject, long slice) {
      runs = kind == Kind.KEY && !visited.add(subject);
    }

    @Override
    public void end(boolean failed) {
      runs = false;
    }

    long read() {
      micros += runs ? 1_000 : 0;
      return micros;
    }
  }

  @Test
  void aReportBesideManySearchesTakesAsLongAsBesideFew() throws RuleException {
    assertThat(microsToReportBeside(400)).isLessThan(2 * microsToReportBeside(20));
  }

  private static long microsToReportBeside(int searches) throws RuleException {
    var stopwatch = new Stopwatch();
    var config = new EngineConfig(256 << 20);
    config.guard = stopwatch;
    config.stopwatch = stopwatch::read;
    long[] reportedAt = {0};
    config.reportGetsChain =
        (rule, id) -> {
          reportedAt[0] = stopwatch.micros;
          return true;
        };
    var scene = new Scene(config, COSTLY + PAID);
    long[] keys =
        LongStream.iterate(0, it -> it + 1)
            .filter(it -> Keys.partition("costly", List.of(it)) == 0)
            .limit(searches + 1L)
            .toArray();
    long shipment = keys[searches];
    Entity dock = scene.east.start("Dock", 1);
    Entity yard = scene.west.start("Yard", 1);
    for (int at = 0; at < searches; at++) {
      scene.east.start("Gate", at).wakes().sends(new Close(keys[at]));
    }
    scene.pass(ofSeconds(8));
    stopwatch.visited.clear();
    long begunAt = stopwatch.micros;
    LongStream.of(keys).limit(searches).forEach(bay -> yard.wakes().sends(new Grant(bay)));
    dock.wakes().sends(new Release(shipment));
    scene.pass(ofMillis(500));

    assertThat(shipments(scene.reports())).containsExactly(shipment);
    assertThat(scene.counts("costly").held()).isEqualTo(searches);
    assertThat(reportedAt[0]).isGreaterThan(begunAt);
    return reportedAt[0] - begunAt;
  }
}

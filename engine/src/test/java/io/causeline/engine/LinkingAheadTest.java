package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Phase;
import io.causeline.engine.host.WorkGuard;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Slices;
import org.junit.jupiter.api.Test;

/** In a long backlog of large slices, few are linked before their turn. */
class LinkingAheadTest implements WorkGuard, WorkGuard.Hand {
  private long watchedFrom = Long.MAX_VALUE;
  private long linked;
  private long mostAhead;

  @Override
  public Hand hand() {
    return this;
  }

  @Override
  public void begin(Kind kind, long subject, long slice) {
    if (kind == Kind.KEY && slice >= watchedFrom && slice < watchedFrom + 30) {
      mostAhead = Math.max(mostAhead, linked - slice);
    }
  }

  @Test
  void linkingStaysNearJudging() throws RuleException {
    var config = new EngineConfig(1 << 20);
    config.guard = this;
    config.onPhase = (phase, slice) -> linked = Math.max(linked, phase == Phase.LINKED ? slice : 0);
    Scene scene = new Scene(config, Freight.PAID);
    scene.pass(ofSeconds(1));
    watchedFrom = Slices.of(Times.micros(scene.now())) + 30;
    scene.judgesNothing = true;
    int flows = 0;
    for (int slice = 0; slice < 160; slice++) {
      for (int left = 100; left > 0; left--, flows++) {
        var ack = scene.west.start("Payment", flows).wakes().sends(new Ack(flows));
        scene.east.start("Dock", flows).receives(ack).sends(new Release(flows));
      }
      scene.pass(ofMillis(100));
    }
    scene.judgesNothing = false;
    scene.pass(ofSeconds(1));

    assertThat(scene.counts("paid").held()).isEqualTo(flows);
    assertThat(mostAhead).isBetween(1L, config.slicesAhead / 2L);
  }
}

package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import java.nio.LongBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a search nor a takeover has a slice linked again. */
class LinkedOnceTest {
  private static final int BUSY_SLICES = 100;

  private int linked;
  private int pages;

  private Scene scene(long sliceBytes, boolean offHeap) throws RuleException {
    EngineConfig config = new EngineConfig(sliceBytes);
    config.executor =
        task -> {
          linked++;
          task.run();
        };
    config.indexMemory = longs -> offHeap && ++pages > 0 ? LongBuffer.allocate(longs) : null;
    return new Scene(config, Freight.PAID);
  }

  @ParameterizedTest(name = "with room off the heap: {0}")
  @ValueSource(booleans = {true, false})
  void aSearchFindsTheIndexesThatTheHeapHadNoRoomFor(boolean offHeap) throws RuleException {
    Scene scene = scene(1 << 20, offHeap);
    Entity heard = scene.west.start("Clerk", 0);
    heard.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    for (int slice = 1; slice <= BUSY_SLICES; slice++) {
      heard = scene.west.start("Clerk", slice).receives(heard.wakes().sends("word"));
      fillSlice(scene, slice);
    }
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.east.start("Dock", 2).receives(heard.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.counts("paid").violated()).isEqualTo(1);
    assertThat(linked == BUSY_SLICES).as("%d were linked", linked).isEqualTo(offHeap);
  }

  @Test
  void afterATakeoverASearchHasOnlyTheSlicesThatConcernItLinkedAgain() throws RuleException {
    Scene scene = scene(64 << 20, false);
    Entity clerk = scene.west.start("Clerk", 0);
    clerk.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    Entity told = scene.east.start("Dock", 1);
    Entity untold = scene.east.start("Dock", 2);
    for (int slice = 1; slice <= BUSY_SLICES; slice++) {
      if (slice == BUSY_SLICES - 3) {
        told.receives(clerk.wakes().sends("word"));
      }
      told.wakes().sends("tick");
      untold.wakes().sends("tick");
      fillSlice(scene, slice);
    }
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.restartMonitors();
    linked = 0;
    told.wakes().sends(new Release(7));
    untold.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.counts("paid").violated()).isEqualTo(1);
    assertThat(linked).isLessThan(BUSY_SLICES / 10);
  }

  @Test
  void theRoomOfExpiredIndexesIsUsedAgain() throws RuleException {
    Scene scene = scene(1 << 18, true);
    int[] taken = new int[2];
    for (int burst = 0; burst < 2; burst++) {
      for (int slice = 0; slice < 30; slice++) {
        fillSlice(scene, 100 * burst + slice);
      }
      scene.pass(ofSeconds(150));
      taken[burst] = pages;
    }

    assertThat(taken[1]).isEqualTo(taken[0]).isPositive();
  }

  private static void fillSlice(Scene scene, int number) {
    Entity ping = scene.east.start("Ping", number);
    Entity pong = scene.west.start("Pong", number);
    Sent ball = ping.wakes().sends("ball");
    for (int round = 0; round < 2_500; round++) {
      ball = ping.receives(pong.receives(ball).sends("ball")).sends("ball");
    }
    scene.pass(ofMillis(100));
  }
}

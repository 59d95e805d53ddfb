package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.PlainJudgeTest.A;
import io.causeline.engine.PlainJudgeTest.B;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No key is judged while a monitor reads checkpoints, so all its threads read them. */
class RestoringTogetherTest {
  private static final int KEYS = 20_000;

  @Test
  void threadsRestoreEveryOpenMatch() throws RuleException {
    var helpers = new AtomicInteger();
    var config = new EngineConfig(64 << 20);
    config.threads = 4;
    config.recordsWorthAThread = Integer.MAX_VALUE;
    config.executor =
        task -> {
          helpers.incrementAndGet();
          new Thread(task).start();
        };
    var scene =
        new Scene(
            config,
            "rule r { when any sends A(k: x) must be followed by any sends B(k: x) within 9s }");
    Entity dock = scene.east.start("Dock", 1);
    sendForKeys(scene, KEYS, key -> dock.wakes().sends(new A(key, 1)));
    scene.checkpoint(true);

    helpers.set(0);
    scene.restartMonitors();
    assertThat(helpers).hasPositiveValue();

    sendForKeys(scene, KEYS - 1, key -> dock.wakes().sends(new B(key, 1)));
    scene.pass(ofSeconds(9));
    assertThat(scene.counts("r").held()).isEqualTo(KEYS - 1);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  private static void sendForKeys(Scene scene, int keys, IntConsumer send) {
    for (int first = 0; first < keys; first += 1_000) {
      IntStream.range(first, Math.min(keys, first + 1_000)).forEach(send);
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(1));
  }
}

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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A first receive reaches its send's key, whether or not its slice's owner has told it. */
class UntoldReceiveTest {
  /** So few receives of earlier sends are not worth an exchange, and 100 are. */
  @ParameterizedTest(name = "{0} acks, on their way for {1} ms")
  @CsvSource({"3, 300", "3, 7000", "100, 300", "100, 7000", "100, 7600"})
  void anAckCountsAfterItsRecordsHaveGone(int acks, int millis) throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.archiving = EngineConfig.Archiving.NONE;
    config.searchMicros = 30_000_000;
    Scene scene = new Scene(config, Freight.PAID);
    scene.pass(ofSeconds(1));
    List<Entity> docks =
        IntStream.range(0, acks).mapToObj(it -> scene.east.start("Dock", it)).toList();
    List<Sent> sent =
        IntStream.range(0, acks)
            .mapToObj(it -> scene.west.start("Payment", it).wakes().sends(new Ack(it)))
            .toList();
    scene.pass(ofMillis(millis));
    IntStream.range(0, acks).forEach(it -> docks.get(it).receives(sent.get(it)));
    IntStream.range(0, 60).forEach(second -> scene.pass(ofSeconds(1)));
    IntStream.range(0, acks).forEach(it -> docks.get(it).wakes().sends(new Release(it)));
    scene.pass(ofSeconds(2));

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("paid").held()).isEqualTo(acks);
  }
}

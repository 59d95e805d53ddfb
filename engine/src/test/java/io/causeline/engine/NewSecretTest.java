package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids get a secret at the upgrade to 0.8.0, and another at each restore. */
class NewSecretTest {
  @ParameterizedTest(name = "the secret is {0} afterwards")
  @ValueSource(longs = {0, 1})
  void anEntityThatWasKilledWithItsAckMayBeTheOneThatReleases(long secret) throws RuleException {
    Scene scene = Scene.withNoSecret(new EngineConfig(256 << 20), PAID);
    scene.pass(ofSeconds(5));
    Entity dock = scene.east.start("Dock", 1);
    Entity payment = scene.east.start("Payment", 7);
    scene.pass(ofSeconds(20));
    dock.receives(payment.wakes().sends(new Ack(7)));
    scene.pass(ofSeconds(20));
    scene.east.isKilledAndShipped(ofSeconds(3), () -> {});
    scene.pass(ofSeconds(20));
    scene.cluster = secret;
    Scene.Node next = scene.join("next");
    scene.pass(ofSeconds(20));
    next.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(20));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("paid").held()).isEqualTo(secret == 0 ? 1 : 0);
    assertThat(scene.isUnderGap(next, "paid", 7, released)).isEqualTo(secret != 0);
  }
}

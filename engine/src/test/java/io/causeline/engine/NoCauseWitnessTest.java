package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** A witness may say "not caused" only if it has seen all causes. */
class NoCauseWitnessTest {
  @Test
  void aCauseMayLieBeyondTheEndOfTheWalk() throws RuleException {
    assertHeldAfterRelays(40, "");
  }

  @Test
  void aCauseThatTheWalkMetIsOneThoughItsWayIsUnknown() throws RuleException {
    assertHeldAfterRelays(12, "through Relay");
  }

  private static void assertHeldAfterRelays(int relays, String way) throws RuleException {
    var scene =
        new Scene(
            """
            rule r {
              when Dock sends Release(shipment: s)
              must be caused by Payment sends Ack(shipment: s) %s within 5s
            }"""
                .formatted(way));
    Sent hop = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    for (int relay = 0; relay < relays; relay++) {
      hop = scene.east.start("Relay", relay).receives(hop).sends("hop");
    }
    scene.west.start("Dock", 1).receives(hop).sends(new Release(7));
    scene.pass(ofSeconds(3));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").held()).isEqualTo(1);
  }
}

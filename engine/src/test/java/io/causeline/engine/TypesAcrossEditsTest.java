package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** A slice owner numbers its types anew with each version of the rules. */
class TypesAcrossEditsTest {
  @Test
  void aChainAcrossEditsHasEachEventsOwnType() throws RuleException {
    Scene scene = new Scene(PAID);
    Entity from = scene.east.start("Gate", 0).wakes();
    for (int hop = 1; hop <= 4; hop++) {
      Scene.Sent sent = from.sends(new Freight.Confirm(hop));
      scene.pass(ofMillis(400));
      scene.apply(PAID + "# " + hop);
      scene.pass(ofMillis(100));
      from = scene.east.start(hop == 4 ? "Dock" : "Hop" + hop, hop);
      from.receives(sent);
    }
    from.sends(new Release(1));
    scene.pass(ofSeconds(5));

    assertThat(Freight.chain(scene.reports().get(0)))
        .containsSubsequence(
            "Hop1/1 RECEIVE Confirm",
            "Hop2/2 RECEIVE Confirm",
            "Hop3/3 RECEIVE Confirm",
            "Dock/4 RECEIVE Confirm",
            "Dock/4 SEND Release");
  }
}

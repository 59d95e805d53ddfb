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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step on the way between two events reads a future that was completed long ago. */
class OldResultTest {
  private static final String RULES =
      """
      rule paid { when Dock sends Release(shipment: s) must be caused by any sends Ack(shipment: s) within 1m }
      rule read { when Clerk receives Release(shipment: s) must be caused by any sends Ack(shipment: s) within 1m }
      """;

  private final Scene scene;
  private final Entity clerk;
  private final Sent result;

  OldResultTest() throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.witnessesWorthAsking = 1;
    scene = new Scene(config, RULES);
    scene.pass(ofSeconds(1));
    clerk = scene.east.start("Clerk", 1);
    result = clerk.wakes().sends(new Ack(1));
    ageRecords();
  }

  @ParameterizedTest(name = "another's future: {0}, {1} ms into the step")
  @CsvSource({"false, 0", "true, 0", "false, 100", "true, 100"})
  void itCostsNoQuestion(boolean isAnothers, int millis) {
    clerk.receives(scene.west.start("Bank", 1).wakes().sends(new Ack(7)));
    scene.pass(ofMillis(millis));
    read(result, isAnothers);
    release();

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @ParameterizedTest(name = "another's future: {0}")
  @ValueSource(booleans = {false, true})
  void aSendBeforeTheReadIsNoCause(boolean isAnothers) {
    clerk.wakes().sends(new Ack(7));
    read(result, isAnothers);
    release();

    assertThat(scene.counts("paid").violated()).isEqualTo(1);
  }

  @ParameterizedTest(name = "another's future: {0}")
  @ValueSource(booleans = {false, true})
  void theStepDoesNotCauseTheReadItself(boolean isAnothers) {
    Sent release = scene.east.start("Yard", 1).wakes().sends(new Release(7));
    ageRecords();
    clerk.receives(scene.west.start("Bank", 1).wakes().sends(new Ack(7)));
    read(release, isAnothers);
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("read").violated()).isEqualTo(1);
  }

  @Test
  void aThreadThatReadsOneCostsNoQuestion() throws RuleException {
    Scene other = afterThreadReadsOne("preceded", true);

    assertThat(other.counts("paid").held()).isEqualTo(1);
    assertThat(other.engine.questions()).isZero();
  }

  @ParameterizedTest(name = "{0} by, and the thread has heard of it: {1}")
  @CsvSource({"preceded, false", "caused, true"})
  void whatAThreadDidBeforeItIsNoCause(String relation, boolean heard) throws RuleException {
    assertThat(afterThreadReadsOne(relation, heard).counts("paid").violated()).isEqualTo(1);
  }

  private static Scene afterThreadReadsOne(String relation, boolean heard) throws RuleException {
    var other =
        new Scene(
            "rule paid { when Dock sends Release(shipment: s) must be "
                + relation
                + " by Bank sends Ack(shipment: s) within 1m }");
    other.pass(ofSeconds(1));
    Entity giver = other.east.start("Clerk", 1);
    Sent old = giver.wakes().sends("set-up");
    for (int step = 0; step < 2_000; step++) {
      giver.wakes();
    }
    other.pass(ofSeconds(2));
    Sent ack = other.east.start("Bank", 1).wakes().sends(new Ack(7));
    Sent go = other.east.thread("pool").waitsFor(heard ? ack : old).joins(old).sends("go");
    other.west.start("Dock", 1).receives(go).sends(new Release(7));
    other.pass(ofSeconds(2));
    return other;
  }

  private void ageRecords() {
    for (int step = 0; step < 2_000; step++) {
      clerk.wakes();
    }
    scene.pass(ofSeconds(2));
  }

  private void read(Sent sent, boolean isAnothers) {
    clerk.records(
        (recorder, context) -> {
          if (isAnothers) {
            recorder.waited(context, sent.message(), sent.id(), sent.bits());
          } else {
            recorder.join(context, sent.message(), sent.id(), sent.bits());
          }
        });
  }

  private void release() {
    Sent go = clerk.sends("go");
    scene.west.start("Dock", 1).receives(go).sends(new Release(7));
    scene.pass(ofSeconds(2));
  }
}

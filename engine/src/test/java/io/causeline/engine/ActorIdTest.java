package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Gap;
import io.causeline.rules.RuleException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An id that has expired, is absent or is hashed anew is neither equal to another nor different.
 */
class ActorIdTest {
  private static final String HASHED = "show customer\nhash actor Customer\nhash field customer\n";

  record Pay(long shipment, long customer) {}

  private static String paid(String not, String modifier) {
    return "rule r { when Dock sends Release(shipment: s) must %s be preceded by".formatted(not)
        + " any sends Ack(shipment: s) %s within 5m }".formatted(modifier);
  }

  private static void assertUnchecked(Scene scene) {
    scene.pass(ofSeconds(5));
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").triggers()).isEqualTo(1);
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not"})
  void anExpiredPathIsNotAnotherActors(String not) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.archiveBytes = 0;
    assertUnchecked(releaseAfter(config, not, ofSeconds(200)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not"})
  void anIdIsKnownForAsLongAsAnyRecordOfItsActor(String not) throws RuleException {
    Scene scene = releaseAfter(new EngineConfig(256 << 20), not, ofSeconds(200));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("r").held()).isEqualTo(not.isEmpty() ? 1 : 0);
    assertThat(scene.reports()).hasSize(not.isEmpty() ? 0 : 1);
    assertThat(scene.gaps()).isEmpty();
  }

  private static Scene releaseAfter(EngineConfig config, String not, Duration wait)
      throws RuleException {
    Scene scene = new Scene(config, paid(not, "through Shipment(s), Clerk"));
    Entity shipment = scene.west.start("Shipment", 7);
    Entity payment = scene.east.start("Payment", 7);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofMinutes(5));

    Sent onward = payment.wakes().sends(new Ack(7));
    for (int clerk = 1; clerk < 60; clerk++) {
      onward = scene.east.start("Clerk", clerk).receives(onward).sends("on");
    }
    dock.receives(shipment.receives(onward).sends("go"));
    scene.pass(wait);
    dock.wakes().sends(new Release(7));
    return scene;
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not"})
  void entitiesWithNoIdAreNotOneActor(String not) throws RuleException {
    Scene scene = new Scene(HASHED + paid(not, ""));
    scene.west.losesItsHashKey();
    Entity alice = scene.west.start("Customer", 100);
    Entity bob = scene.west.start("Customer", 200);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    alice.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
    dock.receives(bob.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("r").held()).isEqualTo(not.isEmpty() ? 0 : 1);
    assertThat(scene.reports()).hasSize(not.isEmpty() ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not"})
  void anEntityWithNoIdMayHaveLivedBefore(String not) throws RuleException {
    Scene scene = new Scene(HASHED + paid(not, ""));
    scene.west.losesItsHashKey();
    Entity customer = scene.west.start("Customer", 100);
    customer.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7))).stops();
    scene.pass(ofSeconds(1));
    releaseOnCustomersWord(scene);

    assertUnchecked(scene);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not"})
  void anEntityMayHaveLivedBeforeItsKindWasHashed(String not) throws RuleException {
    Scene scene = new Scene(paid(not, ""));
    Entity customer = scene.west.start("Customer", 100);
    customer.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7))).stops();
    beginToHash(scene, paid(not, ""));
    releaseOnCustomersWord(scene);

    assertUnchecked(scene);
  }

  @Test
  void anEntityThatIsHashedWhileItLivesIsNotAnotherActor() throws RuleException {
    String rule = paid("", "through Clerk");
    Scene scene = new Scene(rule);
    Entity dock = scene.east.start("Dock", 1);
    Entity customer = scene.west.start("Customer", 100);
    customer.wakes().sends(new Ack(7));
    beginToHash(scene, rule);
    dock.receives(customer.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("r").open()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 200})
  void aRaceForksInAnEntityThatWasHashedBetweenItsHalves(long second) throws RuleException {
    Scene scene = new Scene(paid("", ""));
    Entity customer = scene.west.start("Customer", 100);
    Entity dock = scene.east.start("Dock", 1);
    Entity releasing = second == 100 ? customer : scene.west.start("Customer", second);
    scene.east.start("Payment", 7).receives(customer.wakes().sends("pay")).sends(new Ack(7));
    beginToHash(scene, paid("", ""));
    dock.receives(releasing.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports().get(0).events())
        .filteredOn(event -> event.standing() != null && event.standing().fork() != null)
        .hasSize(second == 100 ? 1 : 0);
  }

  @Test
  void aRaceAfterAChangeOfHashingIsReported() throws RuleException {
    Scene scene = new Scene(paid("", ""));
    scene.west.start("Customer", 100).stops();
    beginToHash(scene, paid("", ""));
    scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    releaseOnCustomersWord(scene);
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"preceded", "caused"})
  void anAbsentIdIsNotAnotherActors(String relation) throws RuleException {
    Scene scene =
        new Scene(
            HASHED
                + "rule r { when Dock sends Pay(shipment: s, customer: c) must be "
                + relation
                + " by Payment(s) sends Ack(shipment: s) through Customer(c) within 1m }");
    scene.west.losesItsHashKey();
    Entity customer = scene.west.start("Customer", 100);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofMillis(200));
    Sent go =
        customer.receives(scene.east.start("Payment", 7).wakes().sends(new Ack(7))).sends("go");
    dock.receives(go).sends(new Pay(7, 100));

    assertUnchecked(scene);
    assertThat(scene.gaps())
        .extracting(Gap::reason)
        .allMatch(reason -> reason.contains("actor's id"));
  }

  @Test
  void stepsOfAnActorWithNoIdMayEndAWindow() throws RuleException {
    Scene scene =
        new Scene(
            HASHED
                + "rule r { when Dock sends Pay(shipment: s, customer: c)"
                + " must be followed by Customer(c) sends Confirm(shipment: s) within 2 steps }");
    scene.west.losesItsHashKey();
    Entity customer = scene.west.start("Customer", 100);
    Sent pay = scene.east.start("Dock", 1).wakes().sends(new Pay(7, 100));
    scene.pass(ofSeconds(2));
    customer.receives(pay).wakes().wakes().wakes();

    assertUnchecked(scene);
  }

  private static void beginToHash(Scene scene, String rule) throws RuleException {
    scene.pass(ofSeconds(2));
    scene.apply(HASHED + rule);
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(2));
  }

  private static void releaseOnCustomersWord(Scene scene) {
    Entity dock = scene.east.start("Dock", 1);
    dock.receives(scene.west.start("Customer", 100).wakes().sends("go")).sends(new Release(7));
  }
}

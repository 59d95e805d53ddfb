package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.StoryQuery;
import io.causeline.rules.RuleException;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that were made to share a code are still two values. */
class CraftedKeysTest {
  private static final String ONE = "k/a7cc6d1414aecc66" + (char) (0x13c0 ^ 0xc6bd ^ 'a');
  private static final String OTHER = "k/c3b0b5b7221898afa";

  record Pay(Object order, Object part) {}

  record Ship(Object order, Object part) {}

  private static Scene payAndShip(String rule, Pay pay, Ship ship) throws RuleException {
    var scene = new Scene("rule r { " + rule + " }");
    scene.pass(ofSeconds(3));
    scene.east.start("Dock", 1).receives(scene.fromOutside(pay)).sends(ship);
    scene.pass(ofSeconds(3));
    assertThat(scene.gaps()).isEmpty();
    return scene;
  }

  private static int reportsOfUnpaid(String key, Pay pay, Ship ship) throws RuleException {
    String rule = "when any sends Ship(%s) must be preceded by any receives Pay(%<s) within 2s";
    return payAndShip(rule.formatted(key), pay, ship).reports().size();
  }

  @Test
  void anEventOfOneTextDoesNotCountForTheOther() throws RuleException {
    assertThat(Keys.code(ONE)).isEqualTo(Keys.code(OTHER));

    assertThat(reportsOfUnpaid("order: o", new Pay(ONE, 0), new Ship(OTHER, 0))).isOne();
    assertThat(reportsOfUnpaid("order: o", new Pay(ONE, 0), new Ship(ONE, 0))).isZero();
  }

  @Test
  void norDoesOneOfAnotherPairOfNumbers() throws RuleException {
    long part = withCode(31 * (hashOf(1) - hashOf(2)) + Keys.code(5));
    assertThat(Keys.combine(hashOf(2), Keys.code(part)))
        .isEqualTo(Keys.combine(hashOf(1), Keys.code(5)));

    assertThat(reportsOfUnpaid("order: o, part: p", new Pay(1, 5), new Ship(2, part))).isOne();
    assertThat(reportsOfUnpaid("order: o, part: p", new Pay(2, part), new Ship(2, part))).isZero();
  }

  @Test
  void theyAreUnequalWithinAMessageAndToALiteral() throws RuleException {
    String differ = "never any sends Ship(order: o, part: p) where o != p";
    String notLiteral = "never any sends Ship(order: o) where o != \"" + OTHER + "\"";
    Pay pay = new Pay(0, 0);

    assertThat(payAndShip(differ, pay, new Ship(ONE, OTHER)).reports()).hasSize(1);
    assertThat(payAndShip(differ, pay, new Ship(ONE, ONE)).reports()).isEmpty();
    assertThat(payAndShip(notLiteral, pay, new Ship(ONE, 0)).reports()).hasSize(1);
    assertThat(payAndShip(notLiteral, pay, new Ship(OTHER, 0)).reports()).isEmpty();
  }

  private static Scene running(String rule) throws RuleException {
    var scene = new Scene("rule r { " + rule + " }");
    scene.pass(ofSeconds(6));
    return scene;
  }

  private static int reportsAfter(Scene scene) {
    scene.pass(ofSeconds(5));
    assertThat(scene.gaps()).isEmpty();
    return scene.reports().size();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntityIsNoIncarnationOfTheOther(boolean crafted) throws RuleException {
    Scene scene =
        running(
            "when any sends Ship(order: o) must be preceded by any sends Pay(order: o) within 2s");
    Scene.Entity first = scene.east.start("Cart", ONE, 0).wakes();
    first.sends(new Pay(1, 0));
    first.stops();
    scene.east.start("Cart", crafted ? OTHER : ONE, 0).wakes().sends(new Ship(1, 0));

    assertThat(reportsAfter(scene)).isEqualTo(crafted ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAPathGoThroughItByTheOthersName(boolean crafted) throws RuleException {
    Scene scene =
        running(
            "when Dock sends Ship(order: o) must be preceded by Bank sends Pay(order: o)"
                + " through Cart(o) within 2s");
    Scene.Sent pay = scene.east.start("Bank", 1).wakes().sends(new Pay(ONE, 0));
    Scene.Sent passed =
        scene.east.start("Cart", crafted ? OTHER : ONE, 0).receives(pay).sends("on");
    scene.east.start("Dock", 1).receives(passed).sends(new Ship(ONE, 0));

    assertThat(reportsAfter(scene)).isEqualTo(crafted ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoTheOthersStepsCloseItsWindow(boolean crafted) throws RuleException {
    Scene scene =
        running(
            "when Bank sends Pay(order: o)"
                + " must be followed by Cart(o) sends Ship(order: o) within 2 steps");
    Scene.Sent pay = scene.east.start("Bank", 1).wakes().sends(new Pay(ONE, 0));
    scene.east.start("Cart", crafted ? OTHER : ONE, 0).receives(pay).wakes().wakes().wakes();

    assertThat(reportsAfter(scene)).isEqualTo(crafted ? 0 : 1);
  }

  @Test
  void twoSuchElementsOfOneMessageAreTwoViolations() throws RuleException {
    Scene scene =
        running(
            "when any sends Ship(order[]: o) must be preceded by any sends Pay(order: o) within 2s");
    scene.east.start("Dock", 1).wakes().sends(new Ship(List.of(ONE, OTHER), 0));

    assertThat(reportsAfter(scene)).isEqualTo(2);
  }

  @Test
  void theStoryOfOneHasNothingOfTheOther() throws RuleException {
    Scene scene =
        running(
            "when any sends Pay(order: o) must be preceded by any sends Ship(order: o) within 2s");
    scene.east.start("Dock", 1).wakes().sends(new Ship(ONE, 0));
    scene.east.start("Cart", ONE, 0).wakes().sends(new Ship(0, 0));
    scene.pass(ofSeconds(12));

    assertThat(eventsInStory(scene, ONE)).isPositive();
    assertThat(eventsInStory(scene, OTHER)).isZero();
  }

  private static int eventsInStory(Scene scene, String key) {
    return scene
        .engine
        .story(
            StoryQuery.ofKey(key, "5m"),
            CapturePlan.EMPTY,
            all -> new SceneSources(scene, all, size -> {}, 0))
        .events()
        .size();
  }

  private static long hashOf(long order) {
    return Keys.combine(0, Keys.code(order));
  }

  /** Undoes {@link Keys#code(long)}, step by step. */
  private static long withCode(long code) {
    long bits = unshifted(code, 31) * 0x319642B2D24D8EC3L;
    bits = unshifted(bits, 27) * 0x96DE1B173F119089L;
    return unshifted(bits, 30) - 0x9E3779B97F4A7C15L;
  }

  private static long unshifted(long bits, int shift) {
    return bits ^ bits >>> shift ^ bits >>> 2 * shift;
  }
}

package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.RuleCounts;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays random flows past each {@link Hideout}. Rules that say the same must get the same verdicts,
 * and a trial must decide nothing that the installed rule did not.
 */
class EquivalentRulesTest {
  private static final int FLOWS = 24;
  private static final String RELEASE = "Dock sends Release(shipment: s)";
  private static final String ACK = "Dock sends Ack(shipment: s)";
  private static final String CONFIRM = "Dock sends Confirm(shipment: s)";
  private static final String UNLESS = " within 9s unless " + CONFIRM + " between";

  /** Each pair has the same violations, and the same triggers in doubt. */
  private static final List<List<String>> SAME =
      List.of(
          List.of(
              "never " + ACK + " then " + RELEASE + " within 9s",
              "when " + RELEASE + " must not be preceded by " + ACK + " within 9s"),
          List.of(
              "when " + RELEASE + " must be followed by " + ACK + " within 3s",
              "when "
                  + RELEASE
                  + " must be followed by 1 of "
                  + ACK
                  + " or "
                  + ACK
                  + " within 3s"));

  /** What follows {@code must} and {@code must not}, of which each holds where the other fails. */
  private static final List<String> OPPOSED =
      List.of(
          "be preceded by " + ACK + " within 9s",
          "be preceded by " + ACK + UNLESS,
          "be caused by " + ACK + " within 9s",
          "be followed by " + ACK + " within 3s",
          "be followed by " + ACK + UNLESS.replace("9s", "3s"),
          "cause " + ACK + " within 3s");

  static Stream<Arguments> cases() {
    // A write that stays open would have to be named by a rule.
    return Stream.of(Hideout.values())
        .filter(it -> it != Hideout.OPEN_WRITE)
        .flatMap(it -> Stream.of(Arguments.of(it, 1, false), Arguments.of(it, 2, true)));
  }

  @ParameterizedTest(name = "{0}, seed {1}, scoped: {2}")
  @MethodSource("cases")
  void theyAgree(Hideout hideout, int seed, boolean isScoped) throws RuleException {
    List<String> rules = new ArrayList<>(SAME.stream().flatMap(List::stream).toList());
    for (String clause : OPPOSED) {
      rules.add("when " + RELEASE + " must " + clause);
      rules.add("when " + RELEASE + " must not " + clause);
    }
    var file = new StringBuilder(isScoped ? "applies to service \"docks\" " : "");
    file.append(hideout.declaration());
    for (int at = 0; at < rules.size(); at++) {
      file.append("\nrule r%d { %s }".formatted(at, rules.get(at)));
    }
    var studies = new SceneStudies(new EngineConfig(256 << 20), file.toString());
    Scene scene = studies.scene;
    scene.east.deployAs("docks", "1");
    scene.west.deployAs("billing", "1");
    scene.pass(ofSeconds(12));
    hideout.prepare(scene);
    play(scene, hideout, new Random(seed));
    scene.pass(ofSeconds(25));

    List<Tried.OfRule> tried = studies.tryRules(file.toString(), "1h");
    for (int at = 0; at < rules.size(); at += 2) {
      RuleCounts one = scene.counts("r" + at);
      RuleCounts other = scene.counts("r" + (at + 1));
      assertThat(other.unchecked()).as(rules.get(at)).isEqualTo(one.unchecked());
      if (at < 2 * SAME.size()) {
        assertThat(violated(scene, at + 1)).as(rules.get(at)).isEqualTo(violated(scene, at));
      } else {
        assertThat(other.held()).as(rules.get(at)).isEqualTo(one.violated());
        assertThat(other.violated()).as(rules.get(at)).isEqualTo(one.held());
      }
    }
    for (int at = 0; at < rules.size(); at++) {
      assertThat(tried.get(at).counts().held()).isLessThanOrEqualTo(scene.counts("r" + at).held());
      assertThat(violated(scene, at))
          .containsAll(
              tried.get(at).violations().stream().map(it -> it.bindings().get("s")).toList());
    }
    assertThat(scene.reports()).isNotEmpty();
  }

  private static Set<Object> violated(Scene scene, int rule) {
    return Set.copyOf(
        Freight.shipments(
            scene.reports().stream().filter(it -> it.rule().equals("r" + rule)).toList()));
  }

  /** Each flow has one release among other sends, and each step may pass the hideout. */
  private static void play(Scene scene, Hideout hideout, Random random) {
    int turn = 0;
    for (int flow = 0; flow < FLOWS; flow++) {
      List<Object> messages =
          new ArrayList<>(List.of(new Release(flow), new Ack(flow), new Confirm(flow), "other"));
      Collections.shuffle(messages, random);
      List<Entity> docks =
          List.of(scene.east.start("Dock", 2L * flow), scene.east.start("Dock", 2L * flow + 1));
      Sent last = scene.fromOutside("begin");
      for (Object message : messages) {
        Entity dock = docks.get(random.nextInt(2));
        dock.receives(random.nextBoolean() ? last : scene.fromOutside("wake"));
        if (random.nextBoolean()) {
          hideout.enter(dock, 1_000 + turn++);
        }
        last = dock.sends(message);
        if (random.nextBoolean()) {
          hideout.leave(dock, turn++);
        }
        scene.pass(ofMillis(100));
      }
    }
  }
}

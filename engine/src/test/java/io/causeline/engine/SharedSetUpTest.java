package io.causeline.engine;

import static io.causeline.wire.RecordKind.CONFIRMED;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.TENTATIVE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** Every chain goes back to the application's start. */
class SharedSetUpTest {
  @Test
  void slowStepsOfTheSetUpAreFetchedOnce() throws RuleException {
    var play = new SlowDock("never Dock sends Release(shipment: s)");
    Scene scene = play.scene;
    for (int step = 0; step < 10; step++) {
      play.shop.receives(STEP, "Started", play.dock.sends("Started"));
      long slow = play.dock.receives(TENTATIVE, "Start", play.shop.sends("Start"));
      scene.pass(ofMillis(200));
      play.dock.tells(CONFIRMED, slow, play.dock.role);
    }
    scene.pass(ofSeconds(20));

    long first = questionsOfARelease(play);
    long second = questionsOfARelease(play);

    assertThat(scene.reports()).hasSize(2).allMatch(Report::complete);
    assertThat(scene.reports().get(1).events()).hasSizeGreaterThan(40);
    assertThat(first).isGreaterThan(10);
    assertThat(second).isLessThan(4);
  }

  private static long questionsOfARelease(SlowDock play) {
    long before = play.scene.engine.questions();
    play.dock.sends("Release");
    play.scene.pass(ofSeconds(1));
    return play.scene.engine.questions() - before;
  }
}

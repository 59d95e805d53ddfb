package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.Standing;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A match that a path joins to its trigger says why the clause is broken all the same. */
class ShortfallTest {
  record Vote(long shipment, String office) {}

  private static List<String> explanations(Scene scene) {
    scene.pass(ofSeconds(12));
    assertThat(scene.reports()).hasSize(1);
    return scene.reports().get(0).events().stream()
        .flatMap(event -> Stream.ofNullable(event.standing()))
        .map(Standing::text)
        .toList();
  }

  private static Scene releaseMust(String clause) throws RuleException {
    return new Scene(
        "rule r { when Dock sends Release(shipment: s) must " + clause + " within 5s }");
  }

  @Test
  void aPathThatIsNoCause() throws RuleException {
    Scene scene = releaseMust("cause Payment(s) sends Ack(shipment: s)");
    Entity payment = scene.west.start("Payment", 7);
    payment.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    payment.wakes().sends(new Ack(7));

    assertThat(explanations(scene))
        .singleElement()
        .asString()
        .contains("the Release is not among the causes of the Ack");
  }

  @Test
  void aPathThroughAnotherActor() throws RuleException {
    Scene scene = releaseMust("be preceded by Payment sends Ack(shipment: s) through Truck");
    Entity hub =
        scene
            .west
            .start("Hub", 1)
            .receives(scene.west.start("Payment", 7).wakes().sends(new Ack(7)));
    Scene.Sent news = hub.sends("news");
    scene.east.start("Dock", 1).receives(news).sends(new Release(7));

    assertThat(explanations(scene))
        .singleElement()
        .asString()
        .contains("no path keeps to the actors");
  }

  @Test
  void anOfficeThatVotedTwice() throws RuleException {
    Scene scene =
        releaseMust("be preceded by 3 distinct o of any sends Vote(shipment: s, office: o)");
    Entity dock = scene.east.start("Dock", 1);
    Entity customs = scene.west.start("Customs", 1);
    for (String office : List.of("north", "south", "north")) {
      dock.receives(customs.wakes().sends(new Vote(7, office)));
    }
    dock.sends(new Release(7));

    assertThat(explanations(scene))
        .satisfiesExactly(
            first ->
                assertThat(first).endsWith("office north, and the clause needs 3 distinct ones."),
            second -> assertThat(second).contains("office south, and"),
            third -> assertThat(third).endsWith("office north again, which counts only once."));
  }
}

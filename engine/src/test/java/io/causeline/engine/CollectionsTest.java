package io.causeline.engine;

import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import io.causeline.wire.Elements;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules that look inside a collection, at its limit of size. */
class CollectionsTest {
  private static final String LISTED =
      """
      rule listed {
        when Dock sends Release(shipment: s)
        must be preceded by Dock receives Manifest(shipments[]: s) within 1m
      }
      """;

  record Manifest(List<Long> shipments) {}

  /** The dock gets shipments 1 to {@code size}, and releases the last and one more. */
  private static Scene run(int size) throws RuleException {
    Scene scene = new Scene(LISTED);
    scene.pass(ofSeconds(1));
    var manifest = new Manifest(LongStream.rangeClosed(1, size).boxed().toList());
    Entity dock = scene.east.start("Dock", 1).receives(scene.fromOutside(manifest));
    scene.pass(ofSeconds(1));
    dock.wakes().sends(new Release(size));
    dock.wakes().sends(new Release(size + 1L));
    scene.pass(ofSeconds(2));
    return scene;
  }

  @Test
  void theLargestCollectionIsDecidedAndEachKeyKeepsOnlyItsOwnElement() throws RuleException {
    Scene scene = run(Elements.COUNT_MAX);

    assertThat(shipments(scene.reports())).containsExactly(Elements.COUNT_MAX + 1L);
    assertThat(scene.counts("listed").held()).isEqualTo(1);
    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.engine.stateBytes()).isLessThan(200L * Elements.COUNT_MAX);
  }

  @Test
  void aLargerOneGivesAGapAndNoVerdict() throws RuleException {
    Scene scene = run(Elements.COUNT_MAX + 1);

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("listed").unchecked()).isEqualTo(2);
    assertThat(scene.counts("listed").errors()).anyMatch(it -> it.contains("over 1,000 elements"));
    assertThat(scene.gaps()).isNotEmpty();
  }

  record Line(Object shipment, int count) {}

  record Order(List<Line> lines) {}

  @ParameterizedTest
  @ValueSource(strings = {"must", "must not"})
  void aCauseMayMatchByAnUnreadableElementThoughAnotherDoesNot(String must) throws RuleException {
    Scene scene =
        new Scene(
            """
            rule ordered {
              when Dock(d) sends Release(shipment: s)
              %s be caused by any sends Order(lines[].shipment: s, lines[].count: n)
                where n > d within 1m
            }
            """
                .formatted(must));
    scene.pass(ofSeconds(1));
    var order = new Order(List.of(new Line(7, 1), new Line(new Object(), 5)));
    scene.east.start("Dock", 1).receives(scene.fromOutside(order)).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("ordered").unchecked()).isEqualTo(1);
  }

  @Test
  void aPatternLooksIntoOneCollection() {
    assertThatThrownBy(() -> new Scene(LISTED.replace("[]: s", "[]: s, trucks[]: t")))
        .hasMessageContaining("only one collection");
  }
}

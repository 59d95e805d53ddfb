package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;

/** A release comes out of a stream, later than an ack that nothing orders before it. */
class StreamSourcesTest {
  private final Scene scene;
  private final Sent early;
  private final Strand stream;

  StreamSourcesTest() throws RuleException {
    scene = new Scene(PAID);
    early = scene.east.start("Truck", 1).wakes().sends("element");
    stream = scene.east.streamStep();
  }

  private void acknowledge() {
    scene.east.start("Payment", 7).wakes().sends(new Ack(7));
  }

  private Strand feed() {
    return stream.takes(early);
  }

  private boolean pagesForAReleaseBy(Strand last) {
    scene.east.start("Dock", 1).receives(last.sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(3));
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.reports().get(0).assumptions()).containsExactly(Report.NO_OUTSIDE_ORDER);
    return scene.reports().get(0).pages();
  }

  @Test
  void aStreamThatOnlyActorsFeedIsNoRoot() {
    acknowledge();
    assertThat(pagesForAReleaseBy(feed())).isTrue();
  }

  @Test
  void aSourceMayHavePolledAfterItsStepBegan() {
    feed().pollsTheOutside();
    acknowledge();
    assertThat(pagesForAReleaseBy(stream)).isFalse();
  }

  @Test
  void aPollThatEndedBeforeTheMatchIsNoRoot() {
    feed().pollsTheOutside();
    feed();
    acknowledge();
    assertThat(pagesForAReleaseBy(feed())).isTrue();
  }

  @Test
  void aRootsElementMayHaveWaitedInABuffer() {
    acknowledge();
    stream.takes(scene.fromOutside("row"));
    assertThat(pagesForAReleaseBy(feed())).isFalse();
  }

  @Test
  void soItMayBehindMoreMessagesThanAreLookedAt() {
    acknowledge();
    stream.takes(scene.fromOutside("row"));
    for (int element = 0; element < 50; element++) {
      feed();
    }
    assertThat(pagesForAReleaseBy(stream)).isFalse();
  }

  @Test
  void theSourceMayBeInAnotherInterpreter() {
    Strand downstream = scene.east.streamStep();
    acknowledge();
    downstream.takes(feed().pollsTheOutside().sends("element"));
    assertThat(pagesForAReleaseBy(downstream)).isFalse();
  }
}

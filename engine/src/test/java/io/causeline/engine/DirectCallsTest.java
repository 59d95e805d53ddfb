package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.recorder.Read;
import io.causeline.rules.RuleException;
import io.causeline.wire.Transport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under {@code unmonitored calls}, only a call that is shown to be direct hides nothing. */
class DirectCallsTest {
  /** An address of 0 is unknown. A later part of a call has no stamp of its own. */
  @ParameterizedTest
  @CsvSource({
    "be preceded by, 77, 77, 77, 1",
    "be caused by, 77, 77, 77, 1",
    "be preceded by, 78, 77, 77, 0",
    "be caused by, 78, 77, 77, 0",
    "be preceded by, 77, 77, 0, 0",
    "be preceded by, 0, 77, 77, 0",
    "be preceded by, 0, 0, 0, 0"
  })
  void aViolationAfterACall(String relation, long called, long own, long ofLaterPart, int reports)
      throws RuleException {
    Scene scene =
        new Scene(
            "unmonitored calls rule r { when Dock sends Release(shipment: s) must "
                + relation
                + " any sends Ack(shipment: s) within 3s }");
    scene.pass(ofSeconds(5));
    Sent call =
        scene
            .west
            .start("Shop", 1)
            .wakes()
            .records(
                (recorder, in) ->
                    recorder.crossings().write(in, Transport.HTTP_REQUEST, "docks", 0, called));
    scene.pass(ofMillis(300));
    Read request = Read.ofCall(Transport.HTTP_REQUEST, null, 0);
    Entity dock = scene.east.start("Dock", 1).wakes();
    dock.records(
        (recorder, in) ->
            recorder
                .crossings()
                .read(in, request.linked(own, call.id()), true, call.id(), call.bits()));
    dock.records(Services.reads(request.linked(ofLaterPart, call.id())));
    dock.sends(new Release(1));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.counts("r").unchecked()).isEqualTo(1 - reports);
  }
}

package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static io.causeline.wire.Transport.HTTP_REQUEST;
import static io.causeline.wire.Transport.HTTP_RESPONSE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.rules.RuleException;
import io.causeline.wire.Stamp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An exit follows the ack, and an entrance precedes the release. The clocks may tell them apart.
 */
class ThirdPartyTest {
  private final Scene scene;
  private final Sent ack;

  ThirdPartyTest() throws RuleException {
    scene = new Scene(PAID);
    scene.east.statesClockError(ofMillis(1));
    scene.pass(ofSeconds(1));
    ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
  }

  private void assertReported(Strand entered, boolean reported) {
    scene.east.start("Dock", 1).receives(entered.sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(3));
    assertThat(scene.reports()).hasSize(reported ? 1 : 0);
    assertThat(scene.suspects()).hasSize(reported ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({
    "before, true, true",
    "before, false, false",
    "after, true, false",
    "never, true, false"
  })
  void aRequestThatWasAnsweredIsNoLaterEntrance(
      String answered, boolean callIsKnown, boolean reported) {
    Strand caller = scene.east.task(ack);
    Sent request = caller.exits(HTTP_REQUEST, 0);
    if (answered.equals("before")) {
      caller.hasAnswerTo(request);
    }
    scene.pass(ofMillis(300));
    Strand server = scene.east.thread("(http)");
    Strand entered = callIsKnown ? server.takesRequest() : server.enters(HTTP_REQUEST, 0);
    if (answered.equals("after")) {
      caller.hasAnswerTo(request);
    }
    assertReported(entered, reported);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, true", "true, 0, false", "false, 1, false"})
  void aResponseToAnEarlierRequestIsNotThisCalls(boolean oneNode, int later, boolean reported) {
    long came = Stamp.clock(ack.bits());
    scene.east.task(ack).exits(HTTP_RESPONSE, came);
    Strand client = (oneNode ? scene.east : scene.west).thread("(http)");
    assertReported(client.enters(HTTP_RESPONSE, came + later), reported);
  }
}

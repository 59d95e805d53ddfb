package io.causeline.agent.trace.remoting;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Isolated("It sets the JVM's recorder")
class PeerTest {
  private static final int HEADER_BYTES = 28;
  private static final Object SYSTEM = new Object();

  private static final class Association implements Holder {
    private @Nullable Object held;

    @Override
    public @Nullable Object causelineHeld() {
      return held;
    }

    @Override
    public void causelineHold(@Nullable Object state) {
      held = state;
    }
  }

  @ParameterizedTest(name = "with {1} monitors, and gone by then: {2}")
  @CsvSource({
    "1, the same, false, false",
    "2, the same, true,  false",
    "3, other,    false, true",
    "4, other,    true,  true",
    "5, no,       false, true"
  })
  void aPeerThatWasHeardOnlyBeforeTheRegistrationIsDeclaredUnlessItIsMonitored(
      long uid, String monitors, boolean goes, boolean declared) {
    Transcript shipped = new Transcript();
    MemoryNode node = new MemoryNode(1, CapturePlan.EMPTY, shipped::add);
    Node.use(node.recorder());
    ByteBuffer frame = ByteBuffer.allocate(100).order(ByteOrder.LITTLE_ENDIAN);
    if (!monitors.equals("no")) {
      int tag = node.recorder().clusterTag() + (monitors.equals("other") ? 2 : 0);
      StampEntry.write(frame.position(HEADER_BYTES), tag, 2, 0, 0);
    }

    node.unregister();
    var association = new Association();
    Peer.heard(association, uid, frame, new OwnCarrier());
    Peer.associated(SYSTEM, association, uid, "pekko://shop@peer:2552");
    if (goes) {
      Peer.quarantined(SYSTEM, uid);
    }
    node.use(CapturePlan.EMPTY, false);
    node.recorder().close();

    assertThat(
            shipped.notices().stream()
                .anyMatch(
                    it -> it instanceof Notice.Loss loss && loss.scope() == Notice.Scope.PEER))
        .isEqualTo(declared);
  }
}

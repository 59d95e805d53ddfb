package io.causeline.agent.trace.remoting;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.trace.OwnCarrier;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class StampEntryTest {
  private static final int HEADER_BYTES = 28;

  @Test
  void aCopyOfAFrameThatHasLostItsByteOrderHasItsStamp() {
    ByteBuffer frame = ByteBuffer.allocate(100).order(ByteOrder.LITTLE_ENDIAN);
    OwnCarrier stamp = new OwnCarrier();
    stamp.causelineCarry(12, 34, null);
    StampEntry.write(frame.position(HEADER_BYTES), 5, 6, stamp.record, stamp.tick);

    ByteBuffer copy = ByteBuffer.wrap(frame.array());
    OwnCarrier read = new OwnCarrier();
    assertThat(StampEntry.read(copy, 5, read)).isEqualTo(6);
    assertThat(read.causelineRecord()).isEqualTo(12);
    assertThat(read.causelineTick()).isEqualTo(34);
    assertThat(copy.order()).isEqualTo(ByteOrder.BIG_ENDIAN);
  }
}

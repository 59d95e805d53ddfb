package io.causeline.bench.agent.app;

import java.nio.ByteBuffer;
import org.apache.pekko.serialization.JSerializer;

/** As cheap as a serializer gets, so that it hides none of the agent's cost. */
public final class HopSerializer extends JSerializer {
  @Override
  public int identifier() {
    return 7301;
  }

  @Override
  public boolean includeManifest() {
    return false;
  }

  @Override
  public byte[] toBinary(Object message) {
    Hop hop = (Hop) message;
    return ByteBuffer.allocate(20)
        .putLong(hop.shipment())
        .putLong(hop.dueAt())
        .putInt(hop.left())
        .array();
  }

  @Override
  public Object fromBinaryJava(byte[] bytes, Class<?> manifest) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return Hop.of(in.getLong(), in.getLong(), in.getInt());
  }
}

package io.causeline.simulator;

import io.causeline.workload.Kind;
import io.causeline.workload.Layout;
import io.causeline.workload.Message;
import java.nio.ByteBuffer;

/**
 * A message on its way to an actor on a node.
 *
 * @param truthId its send in the ground truth
 * @param hops how many messages its chain of causes has, this one included
 * @param visited a bit for each node on that chain; nodes may share a bit, so the count is a floor
 */
record Envelope(
    int node,
    Kind kind,
    long id,
    Message message,
    long truthId,
    long stampId,
    long stampBits,
    int hops,
    long visited) {
  static final int BYTES_MAX = 2 * Integer.BYTES + 1 + 5 * Long.BYTES + Layout.BYTES_MAX;

  /** With its frame, and a message of two fields. */
  static final int BYTES_TYPICAL = 70;

  private static final Kind[] KINDS = Kind.values();

  void encode(ByteBuffer out) {
    out.putInt(node).put((byte) kind.ordinal()).putLong(id);
    Layout.encode(message, out);
    out.putLong(truthId).putLong(stampId).putLong(stampBits).putInt(hops).putLong(visited);
  }

  static Envelope decode(ByteBuffer in) {
    return new Envelope(
        in.getInt(),
        KINDS[in.get()],
        in.getLong(),
        Layout.decode(in),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getInt(),
        in.getLong());
  }
}

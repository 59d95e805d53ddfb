package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.Checkpoint;
import io.causeline.monitor.peer.ChainTip;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One checkpoint in a chain. It is stored as its length and checksum, and then the cluster's id,
 * the chain's id, its offset in the chain, its two times and its bytes. So bytes of another chain,
 * or of another place, are never taken for it.
 *
 * @param tip the chain up to and including this link
 */
record Link(ChainTip tip, long checkedThrough, ByteBuffer content) {
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int FIELD_BYTES = 4 * Long.BYTES + Integer.BYTES;

  static byte[] encode(long cluster, long chain, int offset, Checkpoint checkpoint) {
    int length = FIELD_BYTES + checkpoint.bytes().length;
    ByteBuffer out = ByteBuffer.allocate(PREFIX_BYTES + length).putInt(length).putInt(0);
    out.putLong(cluster).putLong(chain).putInt(offset);
    out.putLong(checkpoint.nextSlice())
        .putLong(checkpoint.checkedThrough())
        .put(checkpoint.bytes());
    return out.putInt(Integer.BYTES, checksum(out.slice(PREFIX_BYTES, length))).array();
  }

  /** The links of the bytes that follow {@code before} in its chain, as far as they are intact. */
  static List<Link> decode(long cluster, ChainTip before, byte[] bytes) {
    List<Link> links = new ArrayList<>();
    ChainTip tip = before;
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.remaining() >= PREFIX_BYTES; ) {
      int length = in.getInt();
      int checksum = in.getInt();
      if (length < FIELD_BYTES
          || length > in.remaining()
          || checksum != checksum(in.slice(in.position(), length))) {
        break;
      }
      ByteBuffer link = in.slice(in.position(), length);
      in.position(in.position() + length);
      boolean ours = link.getLong() == cluster;
      long chain = link.getLong();
      if (!ours || (tip.exists() && chain != tip.id()) || link.getInt() != tip.length()) {
        break;
      }
      tip = new ChainTip(chain, tip.length() + PREFIX_BYTES + length, link.getLong());
      links.add(new Link(tip, link.getLong(), link.slice()));
    }
    return links;
  }

  byte[] bytes() {
    byte[] bytes = new byte[content.remaining()];
    content.get(0, bytes);
    return bytes;
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}

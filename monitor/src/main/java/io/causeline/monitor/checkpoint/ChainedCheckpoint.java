package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.Checkpoint;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Pages;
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
record ChainedCheckpoint(ChainTip tip, long checkedThrough, Pages content) {
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int FIELD_BYTES = 4 * Long.BYTES + Integer.BYTES;

  static Pages encode(long cluster, long chain, int offset, Checkpoint checkpoint) {
    ByteBuffer fields = ByteBuffer.allocate(FIELD_BYTES);
    fields.putLong(cluster).putLong(chain).putInt(offset);
    fields.putLong(checkpoint.nextSlice()).putLong(checkpoint.checkedThrough());
    Pages link = Pages.copyOf(fields.array()).plus(checkpoint.pages());
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    return Pages.copyOf(prefix.putInt(link.length()).putInt(checksum(link)).array()).plus(link);
  }

  /** The links of the bytes that follow {@code before} in its chain, as far as they are intact. */
  static List<ChainedCheckpoint> decode(long cluster, ChainTip before, Pages bytes) {
    List<ChainedCheckpoint> links = new ArrayList<>();
    ChainTip tip = before;
    for (ByteReader in = new ByteReader(bytes); in.remaining() >= PREFIX_BYTES; ) {
      ByteBuffer prefix = ByteBuffer.wrap(in.pages(PREFIX_BYTES).toArray());
      int length = prefix.getInt();
      if (length < FIELD_BYTES || length > in.remaining()) {
        break;
      }
      Pages head = in.pages(FIELD_BYTES);
      Pages content = in.pages(length - FIELD_BYTES);
      ByteBuffer fields = ByteBuffer.wrap(head.toArray());
      boolean ours = prefix.getInt() == checksum(head.plus(content)) && fields.getLong() == cluster;
      long chain = fields.getLong();
      if (!ours || (tip.exists() && chain != tip.id()) || fields.getInt() != tip.length()) {
        break;
      }
      tip = new ChainTip(chain, tip.length() + PREFIX_BYTES + length, fields.getLong());
      links.add(new ChainedCheckpoint(tip, fields.getLong(), content));
    }
    return links;
  }

  private static int checksum(Pages bytes) {
    CRC32C crc = new CRC32C();
    bytes.arrays().forEach(crc::update);
    return (int) crc.getValue();
  }
}

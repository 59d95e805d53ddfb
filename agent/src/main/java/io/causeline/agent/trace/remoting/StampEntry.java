package io.causeline.agent.trace.remoting;

import io.causeline.agent.trace.Carrier;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.Stamp;
import java.nio.ByteBuffer;

/**
 * The stamp as an entry in the metadata of an Artery frame, which a peer with no agent skips.
 *
 * <pre>
 * | key, length (4) | format (1), sending node (3) | cluster tag (4) | record (8) | tick (8) |
 * </pre>
 *
 * The entry goes in after the message is serialized, and only if the frame has room for it. So a
 * message that fits without the agent is always delivered, and none is serialized twice.
 */
public final class StampEntry {
  /** What {@link #read} returns when the frame has no entry from this cluster's agents. */
  public static final int NO_NODE = 0;

  // Artery's frame, version 0. Its first int has the version and the flags.
  private static final int VERSION_MASK = 0xFF;
  private static final int METADATA_FLAG = 1 << Byte.SIZE;
  private static final int FIRST_TAG_AT = 16;
  private static final int METADATA_AT = 28;
  private static final int COMPRESSED_TAG = 0xFF000000;
  private static final int KEY_SHIFT = 26;

  /** The highest key, so that the entry belongs after any instrument's. */
  private static final int KEY = 31;

  private static final int ABSENT = -1;
  private static final int FORMAT = 1;
  private static final int NODE_BITS = 24;
  private static final int BODY_BYTES = 24;
  private static final int HEAD = KEY << KEY_SHIFT | BODY_BYTES;

  private StampEntry() {}

  /** Adds the entry to a frame that ends at the buffer's position, if it fits. */
  @ForceInline
  public static void write(ByteBuffer buffer, int clusterTag, int node, long record, long tick) {
    FrameBytes frame = new FrameBytes(buffer);
    int first = frame.intAt(0);
    boolean hasMetadata = (first & METADATA_FLAG) != 0;
    int metadataBytes = hasMetadata ? frame.intAt(METADATA_AT) : 0;
    int entryAt = METADATA_AT + Integer.BYTES + metadataBytes;
    int restAt = hasMetadata ? entryAt : METADATA_AT;
    int shift = entryAt + Integer.BYTES + BODY_BYTES - restAt;
    if ((first & VERSION_MASK) != 0 || buffer.remaining() < shift) {
      return;
    }
    int end = buffer.position();
    buffer.position(end + shift);
    frame.copy(restAt, restAt + shift, end - restAt);
    frame.putInt(0, first | METADATA_FLAG);
    for (int at = FIRST_TAG_AT; at < METADATA_AT; at += Integer.BYTES) {
      int offset = frame.intAt(at);
      frame.putInt(at, (offset & COMPRESSED_TAG) == 0 ? offset + shift : offset);
    }
    frame.putInt(METADATA_AT, metadataBytes + Integer.BYTES + BODY_BYTES);
    frame.putInt(entryAt, HEAD);
    frame.putInt(entryAt + 4, FORMAT << NODE_BITS | node);
    frame.putInt(entryAt + 8, clusterTag);
    frame.putLong(entryAt + 12, record);
    frame.putLong(entryAt + 20, tick);
  }

  /** Puts the frame's stamp, or else a blank one, on {@code out}. Returns the node that sent it. */
  @ForceInline
  public static int read(ByteBuffer buffer, int clusterTag, Carrier out) {
    FrameBytes frame = new FrameBytes(buffer);
    int at = find(frame);
    if (at == ABSENT || frame.intAt(at + 8) != clusterTag) {
      out.causelineCarry(Stamp.NONE, 0, null);
      return NO_NODE;
    }
    out.causelineCarry(frame.longAt(at + 12), frame.longAt(at + 20), null);
    return frame.intAt(at + 4) & ((1 << NODE_BITS) - 1);
  }

  /** The tag of whichever cluster's agent has stamped the frame, or 0. */
  static int tagOf(ByteBuffer buffer) {
    FrameBytes frame = new FrameBytes(buffer);
    int at = find(frame);
    return at == ABSENT ? 0 : frame.intAt(at + 8);
  }

  @ForceInline
  private static int find(FrameBytes frame) {
    int at = METADATA_AT + Integer.BYTES;
    int end = (frame.intAt(0) & METADATA_FLAG) != 0 ? at + frame.intAt(METADATA_AT) : at;
    while (at < end) {
      int head = frame.intAt(at);
      if (head == HEAD && frame.intAt(at + 4) >>> NODE_BITS == FORMAT) {
        return at;
      }
      at += Integer.BYTES + (head & ((1 << KEY_SHIFT) - 1));
    }
    return ABSENT;
  }
}

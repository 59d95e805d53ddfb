package io.causeline.agent.trace.remoting;

import io.causeline.agent.trace.Carrier;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Stamp;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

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

  // Artery's frame, version 0.
  private static final int VERSION_AT = 0;
  private static final int FLAGS_AT = 1;
  private static final int FIRST_TAG_AT = 16;
  private static final int METADATA_AT = 28;
  private static final int METADATA_FLAG = 1;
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
  @DontInline
  public static void write(ByteBuffer frame, int clusterTag, int node, long record, long tick) {
    boolean hasMetadata = hasMetadata(frame);
    int metadataBytes = hasMetadata ? frame.getInt(METADATA_AT) : 0;
    int entryAt = METADATA_AT + Integer.BYTES + metadataBytes;
    int restAt = hasMetadata ? entryAt : METADATA_AT;
    int shift = entryAt + Integer.BYTES + BODY_BYTES - restAt;
    if (frame.get(VERSION_AT) != 0 || frame.remaining() < shift) {
      return;
    }
    int end = frame.position();
    frame.put(restAt + shift, frame, restAt, end - restAt).position(end + shift);
    frame.put(FLAGS_AT, (byte) (frame.get(FLAGS_AT) | METADATA_FLAG));
    for (int at = FIRST_TAG_AT; at < METADATA_AT; at += Integer.BYTES) {
      int offset = frame.getInt(at);
      if ((offset & COMPRESSED_TAG) == 0) {
        frame.putInt(at, offset + shift);
      }
    }
    frame
        .putInt(METADATA_AT, metadataBytes + Integer.BYTES + BODY_BYTES)
        .putInt(entryAt, HEAD)
        .putInt(entryAt + 4, FORMAT << NODE_BITS | node)
        .putInt(entryAt + 8, clusterTag)
        .putLong(entryAt + 12, record)
        .putLong(entryAt + 20, tick);
  }

  /** Puts the frame's stamp, or else a blank one, on {@code out}. Returns the node that sent it. */
  public static int read(ByteBuffer anyFrame, int clusterTag, Carrier out) {
    ByteBuffer frame = littleEndian(anyFrame);
    int at = find(frame);
    if (at == ABSENT || frame.getInt(at + 8) != clusterTag) {
      out.causelineCarry(Stamp.NONE, 0, null);
      return NO_NODE;
    }
    out.causelineCarry(frame.getLong(at + 12), frame.getLong(at + 20), null);
    return frame.getInt(at + 4) & ((1 << NODE_BITS) - 1);
  }

  /** The tag of whichever cluster's agent has stamped the frame, or 0. */
  static int tagOf(ByteBuffer anyFrame) {
    ByteBuffer frame = littleEndian(anyFrame);
    int at = find(frame);
    return at == ABSENT ? 0 : frame.getInt(at + 8);
  }

  /** Akka 2.6.8 copies a handshake for each lane, and forgets its order. */
  private static ByteBuffer littleEndian(ByteBuffer frame) {
    return frame.order() == ByteOrder.LITTLE_ENDIAN
        ? frame
        : frame.duplicate().order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int find(ByteBuffer frame) {
    int at = METADATA_AT + Integer.BYTES;
    int end = hasMetadata(frame) ? at + frame.getInt(METADATA_AT) : at;
    while (at < end) {
      int head = frame.getInt(at);
      if (head == HEAD && frame.getInt(at + 4) >>> NODE_BITS == FORMAT) {
        return at;
      }
      at += Integer.BYTES + (head & ((1 << KEY_SHIFT) - 1));
    }
    return ABSENT;
  }

  private static boolean hasMetadata(ByteBuffer frame) {
    return (frame.get(FLAGS_AT) & METADATA_FLAG) != 0;
  }
}

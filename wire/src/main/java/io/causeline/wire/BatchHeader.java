package io.causeline.wire;

import java.util.List;

/**
 * The part of a batch that can be read alone. Times are microseconds of cluster time.
 *
 * @param number the node's batches count from 0
 * @param startsEpoch this batch and those after it need no earlier batch to be read
 * @param last the node has exited and recorded nothing more
 * @param latestEarlier no earlier batch has a later clock or watermark, which bounds what a reader
 *     that lacks those batches has missed
 * @param watermark no later batch has a record with this clock or an earlier one
 * @param planVersion every event since the last batch was read under this version or a later one
 */
public record BatchHeader(
    int node,
    long number,
    boolean startsEpoch,
    boolean last,
    long firstSeq,
    int records,
    long latestEarlier,
    long watermark,
    int clockErrorMicros,
    int planVersion,
    List<Notice> notices) {

  public static final int FORMAT_VERSION = 2;

  /** A writer finishes a batch well before this; a reader refuses a larger one. */
  public static final int BATCH_BYTES_MAX = 4 << 20;

  /** The most that a node may take from one epoch's start to the next, while it has records. */
  public static final long EPOCH_MICROS = 2_000_000;

  public static BatchHeader read(byte[] batch) {
    return read(new ByteReader(batch));
  }

  static BatchHeader read(ByteReader in) {
    if (in.remaining() > BATCH_BYTES_MAX) {
      throw new WireException("a batch may have at most " + BATCH_BYTES_MAX + " bytes");
    }
    int version = in.int8();
    if (version != FORMAT_VERSION) {
      throw new WireException("batch format " + version + " is not " + FORMAT_VERSION);
    }
    int flags = in.int8();
    BatchHeader header =
        new BatchHeader(
            in.count(),
            in.varint(),
            (flags & 1) != 0,
            (flags & 2) != 0,
            in.varint(),
            in.count(),
            in.varint(),
            in.varint(),
            in.count(),
            in.count(),
            in.list(Notice::read));
    boolean seqFits = Stamp.seq(header.firstSeq) == header.firstSeq;
    if (header.node < 1
        || header.node > Stamp.NODE_MAX
        || header.number < 0
        || !seqFits
        || header.records > in.remaining()) {
      throw new WireException("a batch's header is out of range");
    }
    return header;
  }

  void write(ByteWriter out) {
    out.int8(FORMAT_VERSION).int8((startsEpoch ? 1 : 0) | (last ? 2 : 0));
    out.varint(node).varint(number).varint(firstSeq).varint(records);
    out.varint(latestEarlier).varint(watermark).varint(clockErrorMicros).varint(planVersion);
    out.varint(notices.size());
    notices.forEach(notice -> Notice.write(notice, out));
  }
}

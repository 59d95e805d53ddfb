package io.causeline.wire;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a batch says about itself. Times are microseconds of cluster time.
 *
 * <p>A batch belongs to the {@link #slice} in which it begins, so slices up to any time hold every
 * record up to that time. Agents cut their batches where slices end, but nothing relies on that: a
 * batch may hold later records, and may vouch for later slices.
 *
 * @param number the node's batches count from 0
 * @param opensSlice no earlier batch of the node belongs to this one's slice
 * @param last the node has exited and recorded nothing more
 * @param abandonsEntities the node has exited with entities that never stopped
 * @param since no record of this batch, or of a later one, has an earlier clock
 * @param watermark no later batch has a record with this clock or an earlier one
 * @param latestEarlier the latest clock of any earlier batch's records and losses, or 0
 * @param latest the latest clock of this batch's records, or 0
 * @param planVersion every event since the last batch was read under this version or a later one
 */
public record BatchHeader(
    int node,
    long number,
    boolean opensSlice,
    boolean last,
    boolean abandonsEntities,
    long firstSeq,
    int records,
    long since,
    long watermark,
    long latestEarlier,
    long latest,
    int clockErrorMicros,
    int planVersion,
    List<Notice> notices) {

  public static final int FORMAT_VERSION = 5;

  /** The same with a {@link Notice.Peer}. Only a batch that has one bears this number. */
  private static final int FORMAT_WITH_PEERS = 6;

  /**
   * Archives hold batches of this format too. Only their records differ: see {@code RowBatches}.
   */
  private static final int FORMAT_VERSION_MIN = 2;

  /** A writer finishes a batch well before this; a reader refuses a larger one. */
  public static final int BATCH_BYTES_MAX = 4 << 20;

  public long slice() {
    return Slices.of(since);
  }

  /** The node has no batch in the slices from this one up to, but without, this batch's own. */
  public long firstSliceCovered() {
    return number == 0 ? 0 : slice();
  }

  /** No later batch of the node belongs to this slice or an earlier one. */
  public long lastSliceCovered() {
    return last ? Long.MAX_VALUE : Slices.endedBy(watermark);
  }

  /** Whether readers of other slices than its own need to know of it. */
  public boolean spansSlices() {
    return firstSliceCovered() < slice() || lastSliceCovered() > slice();
  }

  public BatchHeader withClockError(int micros) {
    return with(watermark, micros, notices);
  }

  public BatchHeader withWatermark(long time) {
    return with(time, clockErrorMicros, notices);
  }

  public BatchHeader withNotices(List<Notice> others) {
    return with(watermark, clockErrorMicros, others);
  }

  public BatchHeader withNotice(Notice more) {
    return with(
        watermark, clockErrorMicros, Stream.concat(notices.stream(), Stream.of(more)).toList());
  }

  /** For an index, which keeps a header for minutes. Only the slice's linker needs the rest. */
  public BatchHeader withLossesOnly() {
    return notices.isEmpty()
        ? this
        : with(
            watermark,
            clockErrorMicros,
            List.copyOf(notices.stream().filter(Notice.Loss.class::isInstance).toList()));
  }

  private BatchHeader with(long watermark, int micros, List<Notice> notices) {
    return new BatchHeader(
        node,
        number,
        opensSlice,
        last,
        abandonsEntities,
        firstSeq,
        records,
        since,
        watermark,
        latestEarlier,
        latest,
        micros,
        planVersion,
        notices);
  }

  public static BatchHeader read(byte[] batch) {
    return read(new ByteReader(batch));
  }

  public static boolean isInRows(byte[] batch) {
    return batch.length > 0 && batch[0] >= FORMAT_VERSION_MIN && batch[0] < FORMAT_VERSION;
  }

  public static BatchHeader read(ByteReader in) {
    if (in.remaining() > BATCH_BYTES_MAX) {
      throw new WireException("a batch may have at most " + BATCH_BYTES_MAX + " bytes");
    }
    int version = in.int8();
    if (version < FORMAT_VERSION_MIN || version > FORMAT_WITH_PEERS) {
      throw new WireException("batch format " + version + " is not " + FORMAT_VERSION);
    }
    int flags = in.int8();
    long since = in.varint();
    BatchHeader header =
        new BatchHeader(
            in.count(),
            in.varint(),
            (flags & 1) != 0,
            (flags & 2) != 0,
            (flags & 4) != 0,
            in.varint(),
            in.count(),
            since,
            since + in.signed(),
            since + in.signed(),
            since + in.signed(),
            in.count(),
            in.count(),
            in.list(Notice::read));
    if (header.node < 1
        || header.node > Stamp.NODE_MAX
        || header.number < 0
        || Stamp.seq(header.firstSeq) != header.firstSeq
        || header.records > in.remaining()
        || !isClock(since)
        || !isClock(header.latestEarlier)
        || !isClock(header.latest)
        || !isClock(header.watermark + 1)) {
      throw new WireException("a batch's header is out of range");
    }
    return header;
  }

  private static boolean isClock(long micros) {
    return Stamp.clock(Stamp.tick(micros, 0)) == micros;
  }

  public void write(ByteWriter out) {
    boolean namesPeers =
        !notices.isEmpty() && notices.stream().anyMatch(Notice.Peer.class::isInstance);
    out.int8(namesPeers ? FORMAT_WITH_PEERS : FORMAT_VERSION);
    out.int8((opensSlice ? 1 : 0) | (last ? 2 : 0) | (abandonsEntities ? 4 : 0));
    out.varint(since).varint(node).varint(number).varint(firstSeq).varint(records);
    out.signed(watermark - since).signed(latestEarlier - since).signed(latest - since);
    out.varint(clockErrorMicros).varint(planVersion).varint(notices.size());
    notices.forEach(notice -> Notice.write(notice, out));
  }
}

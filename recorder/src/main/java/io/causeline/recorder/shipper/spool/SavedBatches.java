package io.causeline.recorder.shipper.spool;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's latest batches, in memory that outlives its sender. The sender may be killed between any
 * two stores, so a batch counts only once one word says so.
 *
 * <pre>
 * | start | end | a circle of entries: length, ring position, checksum, batch |
 * </pre>
 */
public final class SavedBatches {
  // Both count from the first byte ever added.
  private static final int START = 0;
  private static final int END = Long.BYTES;

  private static final int CIRCLE = 2 * Long.BYTES;
  private static final int ENTRY_HEAD = Integer.BYTES + Long.BYTES + Integer.BYTES;

  /**
   * A batch, and the position in the ring that follows its last record.
   *
   * @param isLatest whether no later one was saved, whole or damaged
   */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  public record Entry(byte[] batch, long ringPosition, boolean isLatest) {}

  private final ByteBuffer bytes;
  private final int capacity;

  SavedBatches(ByteBuffer bytes) {
    this.bytes = bytes;
    capacity = bytes.capacity() - CIRCLE;
  }

  public int capacity() {
    return capacity;
  }

  void clear() {
    publish(bytes, START, bytes.getLong(END));
  }

  /** Makes room by dropping the oldest. One that is too large leaves none at all. */
  void add(byte[] batch, long ringPosition) {
    long start = bytes.getLong(START);
    long end = bytes.getLong(END);
    long next = end + ENTRY_HEAD + batch.length;
    while (start < end && next - start > capacity) {
      start += ENTRY_HEAD + headAt(start).getInt();
    }
    publish(bytes, START, start);
    if (next - start <= capacity) {
      ByteBuffer head = ByteBuffer.allocate(ENTRY_HEAD).putInt(batch.length).putLong(ringPosition);
      put(end, head.putInt(Checksum.of(end ^ ringPosition, batch)).array());
      put(end + ENTRY_HEAD, batch);
      publish(bytes, END, next);
    }
  }

  /** Those that are whole, with the oldest first. */
  public List<Entry> all() {
    List<Entry> entries = new ArrayList<>();
    long end = bytes.getLong(END);
    long at = Math.max(0, Math.max(bytes.getLong(START), end - capacity));
    while (at < end) {
      ByteBuffer head = headAt(at);
      int length = head.getInt();
      long position = head.getLong();
      long next = at + ENTRY_HEAD + length;
      byte[] batch = length > 0 && next <= end ? get(at + ENTRY_HEAD, length) : null;
      // The sum covers the entry's place, so that none from an earlier lap passes.
      if (batch != null && head.getInt() == Checksum.of(at ^ position, batch)) {
        entries.add(new Entry(batch, position, next == end));
        at = next;
      } else {
        at++;
      }
    }
    return entries;
  }

  /** Stores a word after all earlier stores, and before all later ones. */
  static void publish(ByteBuffer in, int at, long word) {
    VarHandle.storeStoreFence();
    in.putLong(at, word);
    VarHandle.storeStoreFence();
  }

  private ByteBuffer headAt(long from) {
    return ByteBuffer.wrap(get(from, ENTRY_HEAD));
  }

  private void put(long from, byte[] source) {
    CircularCopy.put(bytes.slice(CIRCLE, capacity), from, source);
  }

  private byte[] get(long from, int length) {
    return CircularCopy.get(bytes.slice(CIRCLE, capacity), from, length);
  }
}

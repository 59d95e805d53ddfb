package io.causeline.recorder.shipping;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's latest batches, in memory that outlives its sender. The sender may be killed between any
 * two stores, so a batch counts only once one word says so.
 *
 * <pre>
 * | start | end | a circle of entries: length, ring position, batch |
 * </pre>
 */
final class SavedBatches {
  // Both count from the first byte ever added.
  private static final int START = 0;
  private static final int END = Long.BYTES;

  private static final int CIRCLE = 2 * Long.BYTES;
  private static final int ENTRY_HEAD = Integer.BYTES + Long.BYTES;

  /** A batch, and the position in the ring that follows its last record. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(byte[] batch, long ringPosition) {}

  private final ByteBuffer bytes;
  private final int capacity;

  SavedBatches(ByteBuffer bytes) {
    this.bytes = bytes;
    capacity = bytes.capacity() - CIRCLE;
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
      put(end, ByteBuffer.allocate(ENTRY_HEAD).putInt(batch.length).putLong(ringPosition).array());
      put(end + ENTRY_HEAD, batch);
      publish(bytes, END, next);
    }
  }

  /** The oldest is first. */
  List<Entry> all() {
    List<Entry> entries = new ArrayList<>();
    for (long at = bytes.getLong(START); at < bytes.getLong(END); ) {
      ByteBuffer head = headAt(at);
      byte[] batch = get(at + ENTRY_HEAD, head.getInt());
      entries.add(new Entry(batch, head.getLong()));
      at += ENTRY_HEAD + batch.length;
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

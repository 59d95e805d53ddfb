package io.causeline.recorder.shipping;

import io.causeline.recorder.fields.Definition;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Segment;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Release;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a sender saves beside its {@link Segment}, so that another can ship the rest if it is killed
 * with its application. See journal/decisions/killed-containers.md.
 *
 * <pre>
 * | heading | the latest assignment and its definitions | tables | tables | batches |
 * </pre>
 */
public final class SavedNode {
  static final int HEADING_BYTES = 1 << 10;

  private static final int LAYOUT = 1;

  /** Only the same release can read a ring. It is 0 while the heading is being written. */
  private static final long FORMAT =
      (long) Release.NAME.hashCode() << 32
          | LAYOUT << 26
          | Segment.RING << 8
          | BatchHeader.FORMAT_VERSION;

  private static final int FORMAT_AT = 0;
  private static final int READINGS_LENGTH_AT = Long.BYTES;

  /** When another sender first found the node dead, by the wall clock in milliseconds; or 0. */
  static final int FOUND_DEAD_AT = 2 * Long.BYTES;

  private static final int WHOSE_AT = 3 * Long.BYTES;

  private static final int READINGS_BYTES_PER_RECORD = 8;

  /** There are two copies, so that one is whole while the other is being written. */
  private static final int TABLES_BYTES_PER_RECORD = 1;

  /** Batches are smaller than slots, so this holds about as many records as the ring. */
  private static final int BATCH_BYTES_PER_RECORD = 14;

  private static final int RECORDS_MIN = 1 << 13;

  /** Whose ring it is, and how large. */
  record Heading(Identity identity, int ringRecords) {}

  /** An assignment, and by their numbers the encoded {@link Definition}s of its readings. */
  record Readings(RecordingOrder assignment, Map<Integer, byte[]> definitions) {}

  final SavedBatches batches;

  private final ByteBuffer bytes;
  private final int ringRecords;
  private final int readingsCapacity;
  private final int tablesCapacity;
  private int assignment;

  public SavedNode(ByteBuffer bytes, int ringRecords) {
    this.bytes = bytes;
    this.ringRecords = ringRecords;
    int records = Math.max(RECORDS_MIN, ringRecords);
    readingsCapacity = records * READINGS_BYTES_PER_RECORD - HEADING_BYTES;
    tablesCapacity = records * TABLES_BYTES_PER_RECORD;
    int batchesAt = HEADING_BYTES + readingsCapacity + 2 * tablesCapacity;
    batches = new SavedBatches(bytes.slice(batchesAt, bytes(ringRecords) - batchesAt));
  }

  /** It is a whole number of pages. */
  public static int bytes(int ringRecords) {
    return Math.max(RECORDS_MIN, ringRecords)
        * (READINGS_BYTES_PER_RECORD + 2 * TABLES_BYTES_PER_RECORD + BATCH_BYTES_PER_RECORD);
  }

  /** Forgets any earlier node. */
  void begin(Identity node) {
    SavedBatches.publish(bytes, FORMAT_AT, 0);
    SavedBatches.publish(bytes, READINGS_LENGTH_AT, 0);
    batches.clear();
    ByteWriter out = new ByteWriter().text(node.name()).int64(node.token()).int64(node.cluster());
    bytes.put(
        WHOSE_AT, out.varint(node.node()).int64(node.keyPrint()).varint(ringRecords).toArray());
    SavedBatches.publish(bytes, FORMAT_AT, FORMAT);
  }

  /** Forgets any earlier assignment. */
  void assign(RecordingOrder latest) {
    assignment = latest.number();
    SavedBatches.publish(bytes, READINGS_LENGTH_AT, 0);
    append(0, new ByteWriter().blob(latest.encode()));
  }

  void define(int ofAssignment, int reading, byte[] definition) {
    int length = (int) bytes.getLong(READINGS_LENGTH_AT);
    if (ofAssignment == assignment && length > 0) {
      append(length, new ByteWriter().varint(reading).blob(definition));
    }
  }

  /** With no room it forgets all, since any record may need the one that is missing. */
  private void append(int length, ByteWriter more) {
    boolean fits = length + more.size() <= readingsCapacity;
    if (fits) {
      bytes.put(HEADING_BYTES + length, more.toArray());
    }
    SavedBatches.publish(bytes, READINGS_LENGTH_AT, fits ? length + more.size() : 0);
  }

  /** Saves a batch, with the {@link RecordCopier#tables} as they stand after it. */
  void add(byte[] batch, long ringPosition, byte[] tables) {
    ByteBuffer copy = copyOfTables(BatchHeader.read(batch).number());
    if (Integer.BYTES + tables.length <= tablesCapacity) {
      copy.putInt(tables.length).put(tables);
    } else {
      copy.putInt(-1);
    }
    batches.add(batch, ringPosition);
  }

  /** Only for the latest of the {@link #batches}. Null if its tables were too large. */
  byte @Nullable [] tablesAfter(long batchNumber) {
    ByteBuffer copy = copyOfTables(batchNumber);
    int length = copy.getInt();
    if (length < 0) {
      return null;
    }
    byte[] tables = new byte[length];
    copy.get(tables);
    return tables;
  }

  private ByteBuffer copyOfTables(long batchNumber) {
    int at = HEADING_BYTES + readingsCapacity + (int) (batchNumber % 2) * tablesCapacity;
    return bytes.slice(at, tablesCapacity);
  }

  /** Reads the first bytes. Null if no node has begun there, or one of another release. */
  static @Nullable Heading heading(byte[] first) {
    if (ByteBuffer.wrap(first).getLong(FORMAT_AT) != FORMAT) {
      return null;
    }
    ByteReader in = new ByteReader(first).reset(first, WHOSE_AT);
    return new Heading(
        new Identity(in.text(), in.int64(), in.int64(), in.count(), in.int64()), in.count());
  }

  @Nullable Readings readings() {
    byte[] saved = new byte[(int) bytes.getLong(READINGS_LENGTH_AT)];
    if (saved.length == 0) {
      return null;
    }
    bytes.get(HEADING_BYTES, saved);
    ByteReader in = new ByteReader(saved);
    Readings readings = new Readings(RecordingOrder.decode(in.blob()), new HashMap<>());
    while (in.remaining() > 0) {
      readings.definitions.put(in.count(), in.blob());
    }
    return readings;
  }
}

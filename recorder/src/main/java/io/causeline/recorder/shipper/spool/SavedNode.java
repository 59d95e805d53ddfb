package io.causeline.recorder.shipper.spool;

import io.causeline.recorder.base.Boot;
import io.causeline.recorder.fields.Definition;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Segment;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Release;
import io.causeline.wire.WireException;
import io.causeline.wire.protocol.AgentMessages;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32;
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
  public static final int HEADING_BYTES = 6 << 10;

  /** It rises with the protocol, since batches that an agent of another recorded are not sent. */
  private static final int LAYOUT = AgentMessages.VERSION;

  /** That of 0.6.0, which has no checksums, and does not say where its spool is. */
  private static final int UNCHECKED_LAYOUT = 1;

  private static final int LAYOUT_SHIFT = 26;

  /** Only the same release can read a ring's slots. It is 0 while the heading is being written. */
  private static final long FORMAT =
      (long) Release.NAME.hashCode() << 32
          | LAYOUT << LAYOUT_SHIFT
          | Segment.RING << 8
          | BatchHeader.FORMAT_VERSION;

  private static final int FORMAT_AT = 0;

  /** The word has their checksum in its high half. */
  private static final int READINGS_LENGTH_AT = Long.BYTES;

  /** When another sender first found the node dead, by the wall clock in milliseconds; or 0. */
  public static final int FOUND_DEAD_AT = 2 * Long.BYTES;

  private static final int WHOSE_AT = 3 * Long.BYTES;

  private static final int PLAN_AT = HEADING_BYTES - PlanDate.BYTES;

  private static final int READINGS_BYTES_PER_RECORD = 8;

  /** There are two copies, so that one is whole while the other is being written. */
  private static final int TABLES_BYTES_PER_RECORD = 1;

  /** Batches are smaller than slots, so this holds about as many records as the ring. */
  private static final int BATCH_BYTES_PER_RECORD = 14;

  private static final int RECORDS_MIN = 1 << 13;

  /** Whose ring it is, and how large. */
  public record Heading(Label label, int ringRecords, long format) {
    public boolean isOfThisRelease() {
      return format == FORMAT;
    }

    public boolean isOfThisProtocol() {
      return layoutOf(format) == LAYOUT;
    }
  }

  /** An assignment, and by their numbers the encoded {@link Definition}s of its readings. */
  public record Readings(RecordingOrder assignment, Map<Integer, byte[]> definitions) {}

  public final SavedBatches batches;

  private final ByteBuffer bytes;
  private final int ringRecords;
  private final int readingsCapacity;
  private final int tablesCapacity;
  private final CRC32 readingsSum = new CRC32();
  private Place spool = Place.NONE;
  private int assignment;

  public SavedNode(ByteBuffer bytes, int ringRecords) {
    this.bytes = bytes;
    this.ringRecords = ringRecords;
    int records = Math.max(RECORDS_MIN, ringRecords);
    readingsCapacity = records * READINGS_BYTES_PER_RECORD - HEADING_BYTES;
    tablesCapacity = records * TABLES_BYTES_PER_RECORD;
    batches = batchesIn(bytes, ringRecords);
  }

  /** Any release of the same protocol can ship these. */
  public static SavedBatches batchesIn(ByteBuffer bytes, int ringRecords) {
    int length = Math.max(RECORDS_MIN, ringRecords) * BATCH_BYTES_PER_RECORD;
    return new SavedBatches(bytes.slice(bytes(ringRecords) - length, length));
  }

  private static int layoutOf(long format) {
    return (int) format >>> LAYOUT_SHIFT;
  }

  /** It is a whole number of pages. */
  public static int bytes(int ringRecords) {
    return Math.max(RECORDS_MIN, ringRecords)
        * (READINGS_BYTES_PER_RECORD + 2 * TABLES_BYTES_PER_RECORD + BATCH_BYTES_PER_RECORD);
  }

  /** For the next node that begins. */
  public void spoolIsAt(Place place) {
    spool = place;
  }

  /** Forgets any earlier node. */
  public void begin(Identity node) {
    SavedBatches.publish(bytes, FORMAT_AT, 0);
    SavedBatches.publish(bytes, READINGS_LENGTH_AT, 0);
    batches.clear();
    byte[] whose =
        new Label(node, Boot.ID, spool).write(new ByteWriter()).varint(ringRecords).toArray();
    bytes.put(WHOSE_AT, new ByteWriter().blob(whose).int64(Checksum.of(LAYOUT, whose)).toArray());
    SavedBatches.publish(bytes, FORMAT_AT, FORMAT);
  }

  /** Call it before anything is recorded under that plan. */
  public void notePlan(PlanDate plan) {
    plan.write(bytes.slice(PLAN_AT, PlanDate.BYTES));
  }

  /** Reads a file's first bytes. */
  public static PlanDate plan(byte[] first) {
    return PlanDate.read(ByteBuffer.wrap(first, PLAN_AT, PlanDate.BYTES));
  }

  /** Forgets any earlier assignment. */
  public void assign(RecordingOrder latest) {
    assignment = latest.number();
    SavedBatches.publish(bytes, READINGS_LENGTH_AT, 0);
    readingsSum.reset();
    append(0, new ByteWriter().blob(latest.encode()));
  }

  public void define(int ofAssignment, int reading, byte[] definition) {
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
      readingsSum.update(more.bytes(), 0, more.size());
    }
    long word = readingsSum.getValue() << Integer.SIZE | (length + more.size());
    SavedBatches.publish(bytes, READINGS_LENGTH_AT, fits ? word : 0);
  }

  /** Saves a batch, with the {@code RecordCopier#tables} as they stand after it. */
  public void add(byte[] batch, long ringPosition, byte[] tables) {
    long number = BatchHeader.read(batch).number();
    ByteBuffer copy = copyOfTables(number);
    if (2 * Integer.BYTES + tables.length <= tablesCapacity) {
      copy.putInt(tables.length).putInt(Checksum.of(number, tables)).put(tables);
    } else {
      copy.putInt(-1);
    }
    batches.add(batch, ringPosition);
  }

  /**
   * Only for the latest of the {@link #batches}. Null if its tables were too large, or are damaged.
   */
  public byte @Nullable [] tablesAfter(long batchNumber) {
    ByteBuffer copy = copyOfTables(batchNumber);
    int length = copy.getInt();
    int checksum = copy.getInt();
    if (length < 0 || length > copy.remaining()) {
      return null;
    }
    byte[] tables = new byte[length];
    copy.get(tables);
    return checksum == Checksum.of(batchNumber, tables) ? tables : null;
  }

  private ByteBuffer copyOfTables(long batchNumber) {
    int at = HEADING_BYTES + readingsCapacity + (int) (batchNumber % 2) * tablesCapacity;
    return bytes.slice(at, tablesCapacity);
  }

  /** Whether a file's first bytes say that no node has begun there. */
  public static boolean isBlank(byte[] first) {
    return ByteBuffer.wrap(first).getLong(FORMAT_AT) == 0;
  }

  /** Reads the first bytes. Null if they are blank or damaged, or have an unknown layout. */
  public static @Nullable Heading heading(byte[] first) {
    long format = ByteBuffer.wrap(first).getLong(FORMAT_AT);
    ByteReader in = new ByteReader(first).reset(first, WHOSE_AT);
    try {
      if (layoutOf(format) == UNCHECKED_LAYOUT) {
        Identity node = Label.readNode(in);
        return new Heading(new Label(node, "", Place.ofUncheckedSpool(node)), in.count(), format);
      }
      byte[] whose = in.blob();
      if (layoutOf(format) > LAYOUT || in.int64() != Checksum.of(layoutOf(format), whose)) {
        return null;
      }
      ByteReader checked = new ByteReader(whose);
      return new Heading(Label.read(checked), checked.count(), format);
    } catch (WireException damagedOrBeingWritten) {
      return null;
    }
  }

  /** Null if they had no room, or are damaged. */
  public @Nullable Readings readings() {
    long word = bytes.getLong(READINGS_LENGTH_AT);
    if ((int) word <= 0 || (int) word > readingsCapacity) {
      return null;
    }
    byte[] saved = new byte[(int) word];
    bytes.get(HEADING_BYTES, saved);
    CRC32 sum = new CRC32();
    sum.update(saved);
    if (sum.getValue() != word >>> Integer.SIZE) {
      return null;
    }
    ByteReader in = new ByteReader(saved);
    Readings readings = new Readings(RecordingOrder.decode(in.blob()), new HashMap<>());
    while (in.remaining() > 0) {
      readings.definitions.put(in.count(), in.blob());
    }
    return readings;
  }
}

package io.causeline.engine.log;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchReader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.WireException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/** Decodes batches into the step log. One thread uses it, for nodes that no other is writing. */
public final class Appender {
  public static final int CLOCK_ERROR_MICROS_MAX = 500_000;

  private static final String CLOCK_PROBLEM =
      "its clock's error was over " + CLOCK_ERROR_MICROS_MAX / 1000 + " ms";

  /** A batch may hold records a little later than its watermark. */
  private static final long AHEAD_OF_WATERMARK = 100_000;

  /** What the appender meets beside records. */
  public interface Trouble {
    /** These times of the node were skipped or could not be read. */
    void hole(NodeLog node, long from, long to, String reason);

    /** An ordering is unknown here, though no event is missing. */
    void brokenLink(long clock);

    /** The node exited with entities that never stopped. */
    void abandonedEntities(long clock);
  }

  /** Records are decoded so many at a time, so that their actors' last ones are fetched at once. */
  private static final int DECODED_AT_ONCE = 64;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** A record as its batch gives it, before what it takes from its actor's last record. */
  private static final class Decoded {
    final Vertex record = new Vertex();
    long sameActorAs;
    boolean givesStep;
    int idOffset;
    int idLength;
    int valuesOffset;
    int valuesLength;
  }

  /** Keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  private final StepLog log;
  private final Records records;
  private final Consumer<Vertex> listener;
  private final Trouble trouble;
  private final Decoded[] decoded = new Decoded[DECODED_AT_ONCE];
  private final int[] earlierPlaces = new int[DECODED_AT_ONCE];
  private final ByteReader idReader = new ByteReader(new byte[0]);

  public Appender(StepLog log, Consumer<Vertex> listener, Trouble trouble) {
    this.log = log;
    this.listener = listener;
    this.trouble = trouble;
    records = log.records;
    Arrays.setAll(decoded, unused -> new Decoded());
  }

  /** The key of an entity, and the address of any actor by one of its kinds. */
  public static long address(String kind, long idCode) {
    return Keys.combine(Keys.code(kind), idCode);
  }

  /** Returns false for a batch that was read before. */
  public boolean append(NodeLog node, BatchHeader header, byte[] batch) {
    if (header.number() < node.nextBatch) {
      return false;
    }
    String problem = node.misdated ? CLOCK_PROBLEM : "they came without the start of their epoch";
    if (header.number() > node.nextBatch || !node.readable) {
      resume(node, header);
    }
    if (header.clockErrorMicros() > CLOCK_ERROR_MICROS_MAX) {
      node.readable = false;
      node.misdated = true;
      problem = CLOCK_PROBLEM;
    } else if (node.readable && node.misdated) {
      // Records whose clock was behind may truly be as late as this batch.
      trouble.hole(
          node, node.watermark + 1, Math.max(node.watermark + 1, header.watermark()), problem);
      node.misdated = false;
    }
    node.nextBatch = header.number() + 1;
    if (node.readable) {
      try {
        readRecords(node, header, batch);
      } catch (WireException unreadable) {
        node.readable = false;
        problem = "they could not be read: " + unreadable.getMessage();
      }
    }
    // A replay can begin after the whole batch.
    if (!node.readable && header.watermark() + AHEAD_OF_WATERMARK > node.watermark) {
      trouble.hole(node, node.watermark + 1, header.watermark() + AHEAD_OF_WATERMARK, problem);
    }
    node.skippedAhead &= header.watermark() < node.watermark;
    node.watermark = Math.max(node.watermark, header.watermark());
    if (node.endSeq > 0) {
      node.planUsedThrough.put(header.planVersion(), Math.max(node.watermark, node.latestClock));
    }
    if (header.last()) {
      node.exited = true;
      node.endedAt = Math.max(node.watermark, node.latestClock);
      if (node.liveEntities != 0) {
        trouble.abandonedEntities(node.endedAt);
      }
    }
    return true;
  }

  private void resume(NodeLog node, BatchHeader header) {
    node.readable = header.startsEpoch();
    if (header.number() == 0) {
      return;
    }
    node.liveEntities = Integer.MAX_VALUE;
    if (node.endSeq == 0 && header.latestEarlier() <= log.horizon()) {
      node.expiredSeq = header.firstSeq();
    } else if (header.latestEarlier() > node.watermark) {
      trouble.hole(
          node,
          node.watermark + 1,
          header.latestEarlier(),
          node.misdated ? CLOCK_PROBLEM : "they were lost or skipped");
    }
    node.watermark = Math.max(node.watermark, header.latestEarlier());
  }

  private void readRecords(NodeLog node, BatchHeader header, byte[] batch) {
    if (header.firstSeq() < node.endSeq) {
      throw new WireException("a batch repeats records");
    }
    if (header.startsEpoch()) {
      node.epochRoles.clear();
      node.epochKindCodes.clear();
      node.epochShapes.clear();
    }
    node.reader.open(batch);
    node.endSeq = header.firstSeq();
    for (int count = decode(node, batch); count > 0; count = decode(node, batch)) {
      warmth += records.touch(earlierPlaces, count);
      for (int at = 0; at < count; at++) {
        write(node, decoded[at], batch);
      }
    }
  }

  private int decode(NodeLog node, byte[] batch) {
    BatchReader reader = node.reader;
    int count = 0;
    for (; count < DECODED_AT_ONCE && reader.next(); count++) {
      Decoded next = decoded[count];
      Vertex record = next.record;
      record.id = reader.record();
      record.clock = reader.clock();
      record.kind = reader.kind();
      record.onStrand = reader.onStrand();
      record.previous = reader.previous();
      record.cause = reader.cause();
      record.causeIndex = reader.causeIndex();
      record.shape = shapeNumber(node, reader);
      record.step = reader.step(0);
      next.givesStep = reader.givesStep();
      next.sameActorAs = reader.sameActorAs();
      next.valuesOffset = reader.valuesOffset();
      next.valuesLength = reader.valuesLength();
      if (next.sameActorAs == Stamp.NONE) {
        define(node, next, batch);
      }
      earlierPlaces[count] = node.place(Math.max(next.sameActorAs, record.previous));
    }
    return count;
  }

  private void write(NodeLog node, Decoded next, byte[] batch) {
    Vertex record = next.record;
    long idHolder = next.sameActorAs == Stamp.NONE ? record.id : inherit(node, next);
    if (record.kind == RecordKind.START || record.kind == RecordKind.STOP) {
      countEntity(node, record);
    }
    Page page = node.pageToWrite(record.id, log.pool);
    records.put(page.place(record.id), record, idHolder, addDetail(page, next, batch));
    page.latestClock = Math.max(page.latestClock, record.clock);
    int before = Stamp.isRecord(record.previous) ? node.place(record.previous) : Records.NOWHERE;
    if (before != Records.NOWHERE) {
      records.setNext(before, record.previous, record.id);
    }
    node.endSeq++;
    node.latestClock = Math.max(node.latestClock, record.clock);
    if (record.cause == Stamp.UNKNOWN || record.previous == Stamp.UNKNOWN) {
      trouble.brokenLink(record.clock);
    }
    listener.accept(record);
  }

  /** Returns the detail's offset. */
  private int addDetail(Page page, Decoded next, byte[] batch) {
    int idLength = next.sameActorAs == Stamp.NONE ? next.idLength : 0;
    int length = idLength + next.valuesLength;
    if (page.detailSize + length + Long.BYTES <= Page.DETAIL_BYTES) {
      byte[] details = records.details(page.firstPlace);
      int offset = Records.detailStart(page.firstPlace) + page.detailSize;
      copy(batch, next.idOffset, details, offset, idLength);
      copy(batch, next.valuesOffset, details, offset + idLength, next.valuesLength);
      page.detailSize += length;
      return offset;
    }
    int grown = page.reserveOverflow(length);
    if (grown != 0) {
      log.pool.grew(grown);
    }
    int offset = page.overflowSize;
    System.arraycopy(batch, idLength == 0 ? 0 : next.idOffset, page.overflow, offset, idLength);
    System.arraycopy(batch, next.valuesOffset, page.overflow, offset + idLength, next.valuesLength);
    page.overflowSize += length;
    return Records.OVERFLOW + offset;
  }

  /** Most details are a few bytes, which one word copies. It may write up to a word too much. */
  private static void copy(byte[] from, int start, byte[] to, int at, int length) {
    if (length <= Long.BYTES && start + Long.BYTES <= from.length) {
      LONGS.set(to, at, (long) LONGS.get(from, start));
    } else if (length > 0) {
      System.arraycopy(from, start, to, at, length);
    }
  }

  private void countEntity(NodeLog node, Vertex record) {
    Role role = log.roles.get(record.role);
    if (role.outlivesIncarnations()) {
      node.liveEntities += record.kind == RecordKind.START ? 1 : -1;
    }
    if (role.nature() == Role.Nature.ENTITY) {
      // An entity starts because a relay needs it, and relays order nothing.
      record.cause = record.kind == RecordKind.START ? Stamp.NONE : record.cause;
    }
  }

  private void define(NodeLog node, Decoded next, byte[] batch) {
    BatchReader reader = node.reader;
    Vertex record = next.record;
    next.idOffset = reader.idOffset();
    next.idLength = reader.idLength();
    Role role = reader.role();
    if (reader.roleIndex() == node.epochRoles.size()) {
      node.epochRoles.add(log.roles.numberOf(role));
      node.epochKindCodes.add(Keys.code(role.kind()));
    }
    long idCode = Values.readCode(idReader.reset(batch, reader.idOffset()));
    boolean hasId = idCode != Keys.UNREADABLE;
    record.role =
        hasId ? node.epochRoles.getInt(reader.roleIndex()) : log.roles.numberOf(role.withoutId());
    record.actor =
        switch (role.nature()) {
          case ENTITY ->
              hasId
                  ? Keys.combine(node.epochKindCodes.getLong(reader.roleIndex()), idCode)
                  : Keys.code(record.id);
          case PERSISTENT -> reader.identity();
          case THREAD -> Keys.code(record.id);
          case PLAIN, OPAQUE -> Keys.code(reader.firstRecord());
        };
  }

  /** Fills in what the actor's last record knows, and returns the record that holds its id. */
  private long inherit(NodeLog node, Decoded next) {
    int same = node.place(next.sameActorAs);
    if (!records.has(same)) {
      throw new WireException("the step log is shorter than an epoch");
    }
    next.record.role = records.role(same);
    next.record.actor = records.actor(same);
    next.record.step += next.givesStep ? 0 : records.step(same);
    return records.idHolder(same, next.sameActorAs);
  }

  private int shapeNumber(NodeLog node, BatchReader reader) {
    int index = reader.shapeIndex();
    if (index == node.epochShapes.size()) {
      Shape shape = reader.shape();
      node.epochShapes.add(shape == null ? 0 : log.shapes.numberOf(shape));
    }
    return index < 0 ? 0 : node.epochShapes.getInt(index);
  }
}

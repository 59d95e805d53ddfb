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
import java.util.function.Consumer;

/** Decodes batches into the step log. One thread uses it, for nodes that no other is writing. */
public final class Appender {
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

  private final StepLog log;
  private final Consumer<Vertex> listener;
  private final Trouble trouble;
  private final Vertex record = new Vertex();
  private final ByteReader idReader = new ByteReader(new byte[0]);

  public Appender(StepLog log, Consumer<Vertex> listener, Trouble trouble) {
    this.log = log;
    this.listener = listener;
    this.trouble = trouble;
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
    if (header.number() > node.nextBatch || !node.readable) {
      resume(node, header);
    }
    node.nextBatch = header.number() + 1;
    String problem = "they came without the start of their epoch";
    if (node.readable) {
      try {
        readRecords(node, header, batch);
      } catch (WireException unreadable) {
        node.readable = false;
        problem = "they could not be read: " + unreadable.getMessage();
      }
    }
    if (!node.readable) {
      trouble.hole(node, node.watermark + 1, header.watermark() + AHEAD_OF_WATERMARK, problem);
    }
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
      trouble.hole(node, node.watermark + 1, header.latestEarlier(), "they were lost or skipped");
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
    BatchReader reader = node.reader;
    reader.open(batch);
    node.endSeq = header.firstSeq();
    while (reader.next()) {
      write(node, reader, batch);
      node.endSeq++;
      node.latestClock = Math.max(node.latestClock, record.clock);
      if (record.cause == Stamp.UNKNOWN || record.previous == Stamp.UNKNOWN) {
        trouble.brokenLink(record.clock);
      }
      listener.accept(record);
    }
  }

  private void write(NodeLog node, BatchReader reader, byte[] batch) {
    record.id = reader.record();
    record.clock = reader.clock();
    record.kind = reader.kind();
    record.onStrand = reader.onStrand();
    record.previous = reader.previous();
    record.cause = reader.cause();
    record.causeIndex = reader.causeIndex();
    record.shape = shapeNumber(node, reader);
    long idHolder =
        reader.sameActorAs() == Stamp.NONE ? define(node, reader, batch) : inherit(node, reader);
    if (record.kind == RecordKind.START || record.kind == RecordKind.STOP) {
      countEntity(node);
    }

    Page page = node.pageToWrite(record.id, log.pool);
    long bytes = page.bytes();
    page.put(record, idHolder);
    if (idHolder == record.id) {
      page.addDetail(batch, reader.idOffset(), reader.idLength());
    }
    page.addDetail(batch, reader.valuesOffset(), reader.valuesLength());
    if (page.bytes() != bytes) {
      log.pool.grew(page.bytes() - bytes);
    }
    Page before = Stamp.isRecord(record.previous) ? node.page(record.previous) : null;
    if (before != null) {
      before.setNext(record.previous, record.id);
    }
  }

  private void countEntity(NodeLog node) {
    if (log.roles.get(record.role).nature() == Role.Nature.ENTITY) {
      node.liveEntities += record.kind == RecordKind.START ? 1 : -1;
      // An entity starts because a relay needs it, and relays order nothing.
      record.cause = record.kind == RecordKind.START ? Stamp.NONE : record.cause;
    }
  }

  private long define(NodeLog node, BatchReader reader, byte[] batch) {
    Role role = reader.role();
    if (reader.roleIndex() == node.epochRoles.size()) {
      node.epochRoles.add(log.roles.numberOf(role));
      node.epochKindCodes.add(Keys.code(role.kind()));
    }
    record.role = node.epochRoles.getInt(reader.roleIndex());
    record.step = reader.step(0);
    record.actor =
        switch (role.nature()) {
          case ENTITY ->
              Keys.combine(
                  node.epochKindCodes.getLong(reader.roleIndex()),
                  Values.readCode(idReader.reset(batch, reader.idOffset())));
          case THREAD -> Keys.code(record.id);
          case PLAIN, OPAQUE -> Keys.code(reader.firstRecord());
        };
    return record.id;
  }

  private long inherit(NodeLog node, BatchReader reader) {
    long same = reader.sameActorAs();
    Page page = node.page(same);
    if (page == null || !page.has(same)) {
      throw new WireException("the step log is shorter than an epoch");
    }
    record.role = page.role(same);
    record.actor = page.actor(same);
    record.step = reader.step(page.step(same));
    return page.idHolder(same);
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

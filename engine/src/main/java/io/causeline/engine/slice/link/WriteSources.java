package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.WriteWitness;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Gathers the {@link WriteWitness}es of one slice. */
final class WriteSources {
  private static final int RECORDS_BACK_MAX = 16;

  private final LongArrayList words = new LongArrayList(0);
  private final IntArrayList kafkaWrites = new IntArrayList(0);

  void add(CrossingRecord crossing, int position) {
    long code = WriteWitness.code(crossing);
    if (crossing.mark == Mark.WRITE && crossing.transport == Transport.KAFKA) {
      kafkaWrites.add(position);
    } else if (crossing.mark == Mark.CONFIRMED && code != WriteWitness.ANY_CODE) {
      add(code, crossing.record.previous, WriteWitness.EVENT);
    } else if (crossing.mark == Mark.PLACED
        && crossing.position != 0
        && crossing.outcome() != WriteOutcome.NEVER) {
      add(code, crossing.record.cause, WriteWitness.LOOK_UP);
    }
  }

  /** Call it once, when all pieces are decoded. */
  long[] words(Records records) {
    kafkaWrites.forEach((int write) -> addSource(records, write));
    return words.toLongArray();
  }

  /**
   * Goes back to an actor or a read. It passes only what any {@code through} that passes those
   * would: first threads and a stream's element, and then the actor's own continuations.
   */
  private void addSource(Records records, int write) {
    int at = write;
    long owner = 0;
    boolean withElement = false;
    for (int left = RECORDS_BACK_MAX; left > 0; left--) {
      RecordType type = records.type(at);
      Role.Nature nature = type.role.nature();
      boolean ofActor = nature != Role.Nature.THREAD && nature != Role.Nature.OPAQUE;
      boolean onStrand = records.onStrand(at);
      if ((owner != 0 && owner != records.actor(at))
          || (type.hidesCauses() && !withElement)
          || (nature == Role.Nature.OPAQUE && CrossingRecord.isUntracedRead(type))) {
        return;
      } else if (ofActor && !onStrand) {
        add(records.id(write), records.id(at), records.actor(at));
        return;
      } else if (!ofActor && CrossingRecord.isRead(type)) {
        add(records.id(write), codeOfRead(records, at), WriteWitness.LOOK_UP);
        return;
      }
      owner = ofActor ? records.actor(at) : 0;
      boolean byCause = onStrand ? type.kind == RecordKind.STRAND : !type.readsResult();
      withElement = byCause && type.isForElement() && records.causeIndex(at) == Stamp.OWN;
      long earlier = byCause ? records.cause(at) : records.previous(at);
      at = Stamp.isRecord(earlier) ? records.table.position(earlier) : PieceTable.ELSEWHERE;
      if (at == PieceTable.ELSEWHERE || !records.has(at)) {
        return;
      }
    }
  }

  static long codeOfRead(Records records, int position) {
    return WriteWitness.code(new CrossingRecord(records.vertex(position, new ByteWriter(64))));
  }

  private void add(long key, long source, long actor) {
    words.add(key);
    words.add(source);
    words.add(actor);
  }
}
